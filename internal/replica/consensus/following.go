package consensus

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// following is what a replica knows of one term's leader, and of how much of its log it shares.
type following struct {
	leader    peers.ID      // 0 if unknown, or if it has stepped down
	heardAt   time.Duration // from the leader
	heardLead bool          // a heartbeat of the leader's has said that it leads
	matched   uint64        // our log is the leader's up to here
	acked     uint64        // and durably so up to here
	early     []*Entries    // messages that have overtaken others
}

// hear notes a message in the name of this term's leader, and reports whether that is our leader. Only the leader's
// own word shows that it lives, and we follow a replica's new host only once our own map has put it in service.
func (t *following) hear(v *peers.Table, sender protocol.Host, term uint64, leader peers.ID) bool {
	// It has made an entry of this term, and so has won it, and yet does not lead. What still comes from it has been waiting in a queue.
	if p := v.Find(leader); p.ID == leader && p.Term == term && p.Last.Term == term && !p.Leads {
		return false
	}
	if sender == protocol.Host(leader.Site()) && v.Find(leader).Host == sender {
		t.leader, t.heardAt = leader, v.Now
	}
	return t.leader == leader
}

// peer returns the leader, if its heartbeat says where its log stands in our term.
// From that heartbeat we also learn how much of its log we are sure to share.
func (t *following) peer(v *peers.Table, tail *tail, hard storage.HardState) *peers.Peer {
	p := &v.Peers[t.leader.Site()]
	if !t.heardLead || !p.Leads || p.Term != hard.Term || !v.Heard(p, leaderLifetime) {
		return nil
	}
	t.matched = max(t.matched, hard.Commit)
	for _, shared := range [...]storage.Position{p.Base, p.PushBase, p.Commit} {
		if tail.has(shared) {
			t.matched = max(t.matched, shared.Index)
		}
	}
	return p
}

// maxEarlyMessages bounds the messages that wait for a gap before them to be filled.
const maxEarlyMessages = 4 * maxPullChunks

// hold keeps a message if it leaves a gap after the end of our log.
func (t *following) hold(e *Entries, last uint64) {
	if e.Run.After.Index > last && len(t.early) < maxEarlyMessages {
		t.early = append(t.early, e)
	}
}

// release returns a message that was held and now leaves no gap, or nil.
func (t *following) release(last uint64) *Entries {
	i := slices.IndexFunc(t.early, func(e *Entries) bool { return e.Run.After.Index <= last })
	if i < 0 {
		return nil
	}
	e := t.early[i]
	t.early = slices.Delete(t.early, i, i+1)
	return e
}
