//go:build long || tooling

package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

// recordsOf returns where the records of a stopped replica's newest segment begin.
func recordsOf(n *node) (offsets []int) {
	file, _ := n.host.Disk.FS().Open(n.activeSegment())
	defer file.Close()
	data := make([]byte, n.host.Disk.Size(n.activeSegment()))
	file.ReadAt(data, 0)
	for i := range data {
		if bytes.HasPrefix(data[i:], []byte("KLG")) {
			offsets = append(offsets, i)
		}
	}
	return offsets
}

// damageApart spoils one record at each replica, in its header or after it. All are later than the checkpoints, and no two hold the same entry.
func damageApart(rng *rand.Rand, nodes []*node) {
	for i, turn := range rng.Perm(len(nodes)) {
		records := recordsOf(nodes[i])
		at := len(records) - len(records)*(2+turn)/20
		nodes[i].host.Disk.Corrupt(nodes[i].activeSegment(), records[at]+rng.IntN(records[at+1]-records[at]))
	}
}

func TestEveryReplicaLacksAnotherCommittedEntry(t *testing.T) {
	withDurableAnchors(t)
	for seed := range uint64(6) {
		for _, up := range []int{3, 5} {
			t.Run(fmt.Sprint(seed, up), func(t *testing.T) {
				g, rng := stoppedGroup(t), rand.New(rand.NewPCG(seed, 0))
				damageApart(rng, g.nodes[:up])
				g.drop(func(_, _ *node, m message) bool {
					_, salvaged := m.(*directory.Salvaged)
					return salvaged && seed%2 == 1 && rng.IntN(3) == 0
				})
				g.start(g.nodes[:up]...)
				g.awaitProgress(25 * time.Second)
				g.start(g.nodes[up:]...)
				g.requireIdentitiesKept(15 * time.Second)
				g.restart(g.nodes...)
				g.awaitProgress(5 * time.Second)
			})
		}
	}
}

func TestNothingIsMadeUpForAnEntryThatEveryReplicaLacks(t *testing.T) {
	g := stoppedGroup(t)
	for _, n := range g.nodes {
		records := recordsOf(n)
		for _, offset := range records[len(records)*7/10 : len(records)*8/10] {
			n.host.Disk.Corrupt(n.activeSegment(), offset+5)
		}
	}
	g.start(g.nodes...)
	g.requireStall(20 * time.Second)
}

func TestSalvageMessagesSurviveTheWire(t *testing.T) {
	at := storage.Position{Index: 2, Term: 3}
	for _, m := range []message{
		&directory.SalvageRequest{After: 1, Through: at},
		&directory.Salvaged{Run: storage.Run{After: at, Entries: []storage.Entry{{Term: 3, Data: []byte{1}}}}},
	} {
		if again, err := decode(1, encode(m)); err != nil || !bytes.Equal(encode(again), encode(m)) {
			t.Errorf("%+v came back as %+v, %v", m, again, err)
		}
	}
}
