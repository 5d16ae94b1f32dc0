package consensus

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Only site 1 still has the entries that we lack, and its large frames are lost.
func TestTheEndsOfAnswersDoNotPutOffACheckpoint(t *testing.T) {
	v := peers.NewTable(peers.FoundingID(0), 1)
	v.Members = peers.FoundingMembers()
	c := puller{Config: &Config{Table: &v, Input: proof{}, published: peers.Log{Last: storage.Position{Index: 10, Term: 1}}}, unanswered: urgentPulls}
	end := &Entries{Part: LastOfPull, Run: storage.Run{After: storage.Position{Index: 15, Term: 1}}}
	if c.arrived(1, end, false); c.unanswered != urgentPulls {
		t.Error("entries that leave a gap counted as an answer")
	}
	if c.arrived(1, end, true); c.unanswered != 0 {
		t.Error("entries that took the log further did not")
	}
}

// A peer that is little further than we are answers at once, however much it is asked for and however thin its link.
func TestShortAnswersDoNotMakePullsGrow(t *testing.T) {
	v := peers.NewTable(peers.FoundingID(0), 1)
	var last Pull
	c := puller{Config: &Config{Table: &v, Input: proof{}, ChunkBytes: 512 << 10, Send: func(_ protocol.Host, m Message) { last = *m.(*Pull) }}}
	c.chooser.Take(0, 1)
	for range 20 {
		c.pull(logState{trips: new([protocol.Hosts]time.Duration)}, true, time.Second)
		run := storage.Run{After: storage.Position{Index: last.After}, Entries: make([]storage.Entry, 1)}
		c.arrived(1, &Entries{Part: LastOfLog, Asked: last.After, End: last.After + 1, Run: run}, true)
	}
	if last.MaxBytes > c.ChunkBytes/8 {
		t.Errorf("it asks for %d bytes", last.MaxBytes)
	}
}

// Bug 73. A commit of entries that we hold may have been made with our own disk, and so does not show that the group can do without us.
func TestOnlyTheCommitOfAnEntryThatWeLackShowsThatWeAreNotNeeded(t *testing.T) {
	for commit, needed := range map[uint64]bool{10: true, 11: false} {
		v := peers.NewTable(peers.FoundingID(0), 1)
		v.Members = peers.FoundingMembers()
		c := puller{Config: &Config{Table: &v, Input: proof{}, published: peers.Log{Last: storage.Position{Index: 10}}}, sparedAt: peers.LongAgo}
		c.hear(v.Hear(&peers.Heartbeat{ID: peers.FoundingID(1), Log: peers.Log{Commit: storage.Position{Index: commit}}}, 0))
		if c.needed() != needed {
			t.Errorf("with a log that ends at 10 and a commit at %d, it is needed: %t", commit, !needed)
		}
	}
}

func TestAPeerThatIsPullingIsOfferedNoCommittedEntries(t *testing.T) {
	for _, pulling := range []bool{false, true} {
		n, entries := newLoneNode(t), entriesAfter(origin, 2, 3)
		entries.Commit = entries.Run.Last().Index
		n.take(0, entries)
		p := &n.view.Peers[2]
		p.Term, p.Last, p.WantsLog, p.Behind = 2, origin, true, pulling
		if n.offerLog(p); (len(n.sent[2]) == 0) != pulling {
			t.Errorf("it is pulling: %t, and was sent %v", pulling, n.sent[2])
		}
	}
}

func TestAReplicaIsNeededWhileItsLeaderIsStuckHoweverManySeemWell(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * time.Second} {
		n := newLoneNode(t)
		n.Publish()
		for p := range n.view.Others {
			p.ID, p.HeardAt, p.AnsweredAt = peers.FoundingID(p.Site), n.view.Now, n.view.Now
		}
		n.view.Peers[0].Leads, n.view.Peers[0].Delay = true, delay
		if n.puller.needed() != (delay > 0) {
			t.Errorf("the leader's entries have waited %v, and the replica is needed: %t", delay, n.puller.needed())
		}
	}
}
