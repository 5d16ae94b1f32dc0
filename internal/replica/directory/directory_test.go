package directory

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Most of this package is tested from package replica, in groups of five under faults.

// A vote is a peer's digest at the one check, and the origin of its state. Ours is 0, from site 0.
type vote struct {
	digest uint64
	origin protocol.Site
}

func TestVerdicts(t *testing.T) {
	for name, c := range map[string]struct {
		peers []vote // of sites 1, 2 and so on
		want  verdict
	}{
		"all agree":                       {[]vote{{0, 1}, {0, 2}}, sound},
		"one to one":                      {[]vote{{7, 1}}, disputed},
		"all differ":                      {[]vote{{7, 1}, {8, 2}, {9, 3}}, disputed},
		"two to one for us":               {[]vote{{7, 1}, {0, 2}}, sound},
		"two to one against us":           {[]vote{{7, 1}, {7, 2}}, outvoted},
		"three to one against us":         {[]vote{{7, 1}, {7, 2}, {7, 3}}, wrong},
		"two to two":                      {[]vote{{7, 1}, {7, 2}, {0, 3}}, disputed},
		"one state and its three copies":  {[]vote{{7, 1}, {7, 1}, {7, 1}, {7, 1}}, disputed},
		"our copies do not bear us out":   {[]vote{{0, 0}, {0, 0}, {7, 3}, {7, 4}}, wrong},
		"two right ones and three of one": {[]vote{{7, 1}, {7, 1}, {7, 1}, {0, 4}}, sound},
	} {
		var g digests
		g.add(check{index: 1})
		for i, v := range c.peers {
			g.compare(protocol.Site(i+1), check{1, v.digest}, v.origin)
		}
		if g.verdict != c.want {
			t.Errorf("%s: the verdict is %d, not %d", name, g.verdict, c.want)
		}
	}
}

func TestAVerdictDoesNotWaverWhileTheNextOpinionsComeIn(t *testing.T) {
	var g digests
	for index := range uint64(3 * keptChecks) {
		g.add(check{index: index})
		if g.compare(1, check{index, 7}, 1); index > 0 && g.verdict != sound {
			t.Fatalf("at check %d the wrong peer spoke first, and the verdict became %d", index, g.verdict)
		}
		g.compare(2, check{index: index}, 2)
	}
}

func TestAnEarlierAgreementDoesNotSettleALaterTie(t *testing.T) {
	var g digests
	g.add(check{index: 1})
	for site := protocol.Site(1); site < protocol.Sites; site++ {
		g.compare(site, check{index: 1}, site)
	}
	g.add(check{index: 2})
	if g.compare(1, check{2, 7}, 1); g.verdict != disputed {
		t.Errorf("the verdict is %d", g.verdict)
	}
	if g.forget(1); g.verdict != sound {
		t.Errorf("once the peer has been wiped, the verdict is %d", g.verdict)
	}
}

func TestAnOfferOfNothingIsRefused(t *testing.T) {
	if wire.Unmarshal(wire.Marshal(nil, new(offer).code), new(offer).code) == nil {
		t.Error("it was accepted")
	}
}

func TestAManifestThatIsSoundButUnknownIsLeftAlone(t *testing.T) {
	disk := world.NewDisk(1)
	if err := storage.WriteManifest(disk.FS(), storage.Manifest{Body: []byte("of a later release")}); err != nil {
		t.Fatal(err)
	}
	_, err := open(disk.FS(), Config{}, 9, true)
	if !errors.Is(err, wire.ErrVersion) || !slices.Equal(disk.Files(), []string{storage.ManifestName}) {
		t.Errorf("got %v, and the files %v", err, disk.Files())
	}
}

func FuzzOffer(f *testing.F) {
	valid := offer{term: 3, checkpoint: checkpoint{storage.Position{Index: 2, Term: 3}, []byte{1}, []storage.Blob{{Label: "head"}}, 4}}
	f.Add(wire.Marshal(nil, valid.code))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m offer
		if wire.Unmarshal(data, m.code) == nil && !m.wanted && (!m.head().Valid() || m.origin >= protocol.Sites) {
			t.Errorf("%+v was accepted", m)
		}
	})
}

func TestEntriesOfAnotherHistoryDoNotFollowAPeersCheckpoint(t *testing.T) {
	disk, first := world.NewDisk(1), storage.Position{Index: 1, Term: 1}
	if err := storage.CreateLog(disk.FS(), storage.Owner{}, first); err != nil {
		t.Fatal(err)
	}
	log, err := storage.OpenLog(disk.FS(), storage.Owner{}, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	if err := log.Append(storage.HardState{Term: 1, Commit: 1}, storage.Run{After: first, Entries: slices.Repeat([]storage.Entry{{Term: 1}}, 5)}); err != nil {
		t.Fatal(err)
	}
	at := storage.Position{Index: 3, Term: 2}
	c := Contents{Log: log, Hard: log.State(), manifest: manifest{checkpoint: checkpoint{at: at}}}
	if err := c.readTail(); err != nil || c.Tail.Last() != at {
		t.Errorf("the log ends at %v: %v", c.Tail.Last(), err)
	}
}

func TestOnlyCommittedEntriesMayBeLostFromTheLog(t *testing.T) {
	for commit, mayGoOn := range map[uint64]bool{1: false, 2: true} {
		disk, at := world.NewDisk(1), storage.Position{Index: 1, Term: 1}
		if err := storage.CreateLog(disk.FS(), storage.Owner{}, at); err != nil {
			t.Fatal(err)
		}
		log, err := storage.OpenLog(disk.FS(), storage.Owner{}, 1) // a segment for each record
		if err != nil {
			t.Fatal(err)
		}
		for index := range uint64(2) {
			run := storage.Run{After: storage.Position{Index: 1 + index, Term: 1}, Entries: []storage.Entry{{Term: 1}}}
			if err := log.Append(storage.HardState{Term: 1, Commit: commit}, run); err != nil {
				t.Fatal(err)
			}
		}
		second := slices.DeleteFunc(disk.Files(), func(name string) bool { return !isSegment(name) })[1] // which holds entry 2
		disk.Corrupt(second, disk.Size(second)-1)
		c := Contents{Log: log, Hard: log.State(), manifest: manifest{checkpoint: checkpoint{at: at}}}
		if err := c.readTail(); mayGoOn && (err != nil || c.Tail.After.Index != 2) || !mayGoOn && !errors.Is(err, storage.ErrDamaged) {
			t.Errorf("with entry 2 lost and entry %d committed, the log begins after %v: %v", commit, c.Tail.After, err)
		}
	}
}

// An idleHost has applied entries that are no commands, so its leader has no reason of its own to compare digests.
type idleHost struct{ Host }

func (idleHost) RaftState() RaftState { return RaftState{Applied: storage.Position{Index: 20}} }

type stoppedClock struct{ env.Env }

func (stoppedClock) Now() time.Duration { return 0 }

// The next save must wait for the one that is held, and that for a check, even if the held one is too old for the peer.
func TestAPeerThatNeedsANewerCheckpointBringsACheck(t *testing.T) {
	for _, atLeast := range []uint64{8, 14} {
		d := &Directory{env: stoppedClock{}, host: idleHost{}, state: running, peers: group{view: new(peers.NewTable(0, 0))}}
		d.digests.confirmedAt, d.saver.held = 1, &saved{checkpoint: checkpoint{at: storage.Position{Index: 8}}}
		if d.CheckWanted() {
			t.Fatal("a check is wanted for a save that nobody needs")
		}
		if d.makeOffer(1, atLeast); !d.CheckWanted() {
			t.Errorf("no check is wanted, though a peer needs a checkpoint at %d", atLeast)
		}
	}
}

// Our checkpoint may be the only confirmed one, and the peers may only be slow to speak.
func TestASaveWaitsInVainOnlyOnceAPeerHasBeenCompared(t *testing.T) {
	var g digests
	for index := range uint64(keptChecks) {
		g.add(check{index: index + 2})
	}
	if g.failsToConfirm(1) {
		t.Error("the wait is given up, though no peer has spoken")
	}
	if g.compare(1, check{2, 7}, 1); !g.failsToConfirm(1) {
		t.Error("it goes on, though the peer differs")
	}
}
