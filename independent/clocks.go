package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// wrongClockSource joins Go's package time in a build for the plan "clocks". It adds the nanoseconds in a shared file
// to the wall clock, and leaves the monotonic clock alone, as setting a machine's time does.
const wrongClockSource = `package time

import (
	"syscall"
	"unsafe"
)

var clockError = func() *int64 {
	path, _ := syscall.Getenv("CLOCK_ERROR_FILE")
	fd, _ := syscall.Open(path, syscall.O_RDONLY, 0)
	if b, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED); err == nil {
		return (*int64)(unsafe.Pointer(&b[0]))
	}
	return new(int64)
}()

func wrongNow() (int64, int32, int64) {
	sec, nsec, mono := runtimeNow()
	wall := sec*1e9 + int64(nsec) + *clockError
	return wall / 1e9, int32(wall % 1e9), mono
}
`

// prepareClocks sets every site's clock right, and returns the flag that builds a program which reads those clocks.
func (l *local) prepareClocks() (flag string, err error) {
	root, err := command(l.ctx, "go", "env", "GOROOT")
	if err != nil {
		return "", err
	}
	original := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go")
	text, err := os.ReadFile(original)
	dir, absErr := filepath.Abs(l.out)
	write := func(name, content string) string {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644))
		return filepath.Join(dir, name)
	}
	overlay, _ := json.Marshal(map[string]map[string]string{"Replace": {
		original: write("time.txt", strings.Replace(string(text), ":= runtimeNow()", ":= wrongNow()", 1)),
		filepath.Join(filepath.Dir(original), "wrong.go"): write("wrong.txt", wrongClockSource),
	}})
	flag = "-overlay=" + write("overlay.json", string(overlay))
	l.setClocks(sites, 0)
	return flag, errors.Join(err, absErr)
}

func (l *local) clockFile(site byte) string { return filepath.Join(l.out, "clock-"+string(site)) }

// setClocks writes in place, because the nodes have the files mapped.
func (l *local) setClocks(sites string, ahead time.Duration) {
	for _, site := range []byte(sites) {
		file, err := os.OpenFile(l.clockFile(site), os.O_CREATE|os.O_WRONLY, 0o644)
		if err == nil {
			err = errors.Join(binary.Write(file, binary.NativeEndian, ahead), file.Close())
		}
		if err != nil {
			l.record.addMishap(fmt.Sprint("could not set a clock: ", err))
		}
	}
}

// clockIsAhead asks a site's validator for its time.
func (l *load) clockIsAhead(site byte, by time.Duration) bool {
	for _, s := range l.streams() {
		var reply struct{ ServerTime json.Number }
		if s.site == site && l.call(s.validator, "ProviderService/Info", struct{}{}, &reply) == nil {
			at, _ := reply.ServerTime.Int64()
			return (time.Until(time.Unix(at, 0)) - by).Abs() < 3*time.Second
		}
	}
	return false
}

// A clockSetter injects the faults of the plan "clocks".
type clockSetter struct {
	cluster *local
	load    *load
	rng     *rand.Rand
	hold    time.Duration
}

func (s clockSetter) steps() []func() error {
	const year = 365 * 24 * time.Hour
	return []func() error{
		s.skewClocks, s.wrongClocks(45*time.Second, -45*time.Second, s.jumpClocks), s.wrongClocks(-10*time.Minute, -time.Hour, nil),
		s.wrongClocks(30*year, -30*year, nil),
		s.wrongClocks(9*year, -year/20, s.restartWrongSites), // a node starts only within its certificate's dates
		s.wrongClocks(10*time.Minute, 10*time.Minute, s.loseRightSites),
	}
}

// wrongClocks makes the clocks of the two sites that lead most wrong, while something else happens.
func (s clockSetter) wrongClocks(first, other time.Duration, meanwhile func(wrong, right string)) func() error {
	return func() error {
		order := s.cluster.byLeaders(shuffled(s.rng, sites))
		defer inTurn(s.cluster.record.harm(order[:1]), s.cluster.record.harm(order[1:2]))()
		defer s.cluster.setClocks(sites, 0)
		s.cluster.setClocks(order[:1], first)
		s.cluster.setClocks(order[1:2], other)
		name := fmt.Sprintf("the clocks of sites %s ahead by %v and %v", order[:2], first, other)
		s.cluster.during(drawn, name, func() {
			if first.Abs() < time.Hour && !s.load.clockIsAhead(order[0], first) { // a clock far out may refuse our certificate
				s.cluster.record.addMishap(name + ", but the validator did not say so, so the fault tested nothing")
			}
			sleep(s.cluster.ctx, time.Duration(soundLimit+2*second))
			if meanwhile != nil {
				meanwhile(order[:2], order[2:])
			}
		})
		return nil
	}
}

// jumpClocks sets the wrong clocks to and fro, by anything from a few milliseconds to a minute.
func (s clockSetter) jumpClocks(wrong, _ string) {
	ctx, cancel := context.WithTimeout(s.cluster.ctx, time.Duration(soundLimit+2*second))
	defer cancel()
	for rng := rand.New(rand.NewPCG(s.rng.Uint64(), 0)); sleep(ctx, between(rng, 10, 500)); {
		s.cluster.setClocks(shuffled(rng, wrong)[:1], between(rng, -60_000, 60_000)>>rng.IntN(14))
	}
}

func (s clockSetter) restartWrongSites(wrong, _ string) {
	s.cluster.killNow(s.cluster.at(wrong))()
	sleep(s.cluster.ctx, s.hold)
}

// loseRightSites leaves the wrong clocks as two of three. The documents then promise only that the money is safe.
func (s clockSetter) loseRightSites(_, right string) {
	defer s.cluster.killNow(s.cluster.at(right[:2]))()
	s.cluster.during(drawn, "sites "+right[:2]+" killed beside two wrong clocks", func() { sleep(s.cluster.ctx, s.hold) })
}

// skewClocks puts all five within the "few seconds" that operators are told to keep, so it excuses no wait.
// None is ahead, since three such clocks may rightly expire a payment early.
func (s clockSetter) skewClocks() error {
	defer s.cluster.setClocks(sites, 0)
	for _, site := range sites {
		s.cluster.setClocks(string(site), -between(s.rng, 0, 3000))
	}
	s.cluster.during(planned, "every clock up to three seconds behind", func() { sleep(s.cluster.ctx, s.hold) })
	return nil
}
