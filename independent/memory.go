package main

import (
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"unsafe"
)

// A piece is half of a coin's hash, or any other 16 bytes.
type piece [16]byte

// flipCoins flips one bit in about a tenth of the coins that a running shard's replica holds, and counts them.
// It knows no format. It takes for the coins whatever is both in the replica's log and, aligned, in the one
// anonymous mapping outside Go's heap that has most of such pieces.
func flipCoins(rng *rand.Rand, m *member) (flipped int, err error) {
	logged := map[piece]bool{}
	eachFile(m.disk(), "*.wal", func(_ string, b []byte) error {
		for i := max(len(b)-1<<20, 0); i+len(piece{}) <= len(b); i++ {
			if p := piece(b[i:]); looksRandom(p) {
				logged[p] = true
			}
		}
		return nil
	})
	pid := m.process.Load().Pid
	maps, err := os.ReadFile(filepath.Join("/proc", fmt.Sprint(pid), "maps"))
	var table []uintptr
	for line := range strings.Lines(string(maps)) {
		const aboveTheHeap, largest = 0x7e << 40, 1 << 28
		var from, to uint64
		fields := strings.Fields(line)
		if _, err := fmt.Sscanf(fields[0], "%x-%x", &from, &to); err != nil ||
			fields[1] != "rw-p" || len(fields) > 5 || from < aboveTheHeap || to-from > largest {
			continue
		}
		content := make([]byte, to-from)
		if copyMemory(false, pid, uintptr(from), content) != nil {
			continue // it has been unmapped meanwhile
		}
		var found []uintptr
		for i := 0; i < len(content); i += len(piece{}) {
			if p := piece(content[i:]); p != (piece{}) && logged[p] {
				found = append(found, uintptr(from)+uintptr(i))
			}
		}
		if len(found) > len(table) {
			table = found
		}
	}
	for _, address := range table {
		if rng.IntN(20) != 0 { // a hash has two pieces
			continue
		}
		address, b := address+uintptr(rng.IntN(len(piece{}))), []byte{0}
		err = errors.Join(err, copyMemory(false, pid, address, b))
		b[0] ^= 1 << rng.IntN(8)
		err = errors.Join(err, copyMemory(true, pid, address, b))
		flipped++
	}
	if flipped == 0 {
		err = errors.Join(err, fmt.Errorf("no coins were found in the memory of %s", m.name))
	}
	return flipped, err
}

func looksRandom(p piece) bool {
	var seen [256]bool
	repeats := 0
	for _, b := range p {
		if seen[b] {
			repeats++
		}
		seen[b] = true
	}
	return repeats < 2
}

// copyMemory reads or writes the memory of a node that this program started. See process_vm_readv(2).
func copyMemory(write bool, pid int, address uintptr, b []byte) error {
	if runtime.GOOS != "linux" || runtime.GOARCH != "amd64" {
		return errors.ErrUnsupported
	}
	call := uintptr(310)
	if write {
		call++
	}
	near, far := syscall.Iovec{Base: &b[0]}, [2]uintptr{address, uintptr(len(b))}
	near.SetLen(len(b))
	if _, _, errno := syscall.Syscall6(call, uintptr(pid), uintptr(unsafe.Pointer(&near)), 1, uintptr(unsafe.Pointer(&far)), 1, 0); errno != 0 {
		return errno
	}
	return nil
}

// wrongMemory damages the coins of every shard at one site, by its place among those that lead most, while
// some other sites are down. Once it has mended, two others are killed, so that every majority needs it.
func (s *injector) wrongMemory(place, down int) func() error {
	return func() error {
		order := s.ranked()
		site := order[place : place+1]
		others := except(order, site)
		restart := s.cluster.killNow(s.cluster.at(others[4-down:]))
		mended := s.cluster.record.harm(site)
		var err error
		s.last = fmt.Sprintf("bits flipped in the shards' coins at site %s, with %d other sites down", site, down)
		s.cluster.during(drawn, s.last, func() {
			for _, m := range s.cluster.of("shard-", site) {
				flipped, flipErr := flipCoins(s.rng, m)
				log.Printf("  %d bits flipped in %s, which was %s", flipped, m.name, s.cluster.latest.Load().state(m.node))
				err = errors.Join(err, flipErr)
			}
			sleep(s.ctx, s.hold)
			restart()
			// A replica that has stopped itself has broken promise 10. It is started again, so that the plan can go on.
			s.cluster.killNow(slices.DeleteFunc(s.cluster.of("shard-", site), func(m *member) bool { return m.running() != nil }))()
			err = errors.Join(err, s.recover())
			mended()
		})
		if err != nil {
			return err
		}
		return s.crash(s.cluster.at(others[:2]), majorityKept, "sites %s killed, leaving the mended %s", others[:2], site)
	}
}
