package sim

import (
	"bytes"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/replica/consensus"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Clients see a broken rule of replication only if further faults follow at just the
// right moment. So these rules are checked after every event, from what each disk has
// synced and from what each replica reports of itself:
//
//   - A committed entry is on three disks, and stays on them.
//   - Logs agree. An index and a term name one entry with one predecessor, and
//     no log calls another entry committed than the one that was.
//   - A term has one leader, in one life of its process. It has every entry that was committed in an earlier term.
//   - A log has at most one change of members that it does not call committed. With two, its
//     replica could stand among members whose majority need not meet that of the present ones.
//   - A replica whose disk is sound keeps its identity, finds no damage and logs no error.
//   - A replica whose log has lost its end does not vote until it has caught up.
//   - Replicas that have applied the same entries have the same state, unless one has bad memory.
//     Only that one is ever outvoted.
//
// A disk that a fault has made forget an entry still counts as holding it, and so
// does one that has put the entry into a checkpoint.

// A groupLog is all that the disks of one group have ever synced.
type groupLog struct {
	entries   map[storage.Position]*logEntry
	committed []*logEntry // by index; nil where the group was founded
	leaders   map[uint64]life
	newest    storage.Position    // of all those entries
	disks     [protocol.Sites]int // that each site has had
	lostVoter bool                // a host has lost or changed its identity
	// endedTerms has the terms that were ended on purpose, by the message that was logged.
	endedTerms map[string]map[uint64]bool
	badMemory  *node // the one replica that may have it, or nil
}

// A life is one run of a node's process.
type life struct {
	*node
	number int
}

type logEntry struct {
	storage.Position
	previous       storage.Position
	entry          storage.Entry // only in a run that ends in a restore
	hash           uint64
	changesMembers bool
	holders        [protocol.Sites]uint32 // with a bit for each disk that the site has had
}

func newGroupLog() *groupLog {
	return &groupLog{
		entries: map[storage.Position]*logEntry{}, leaders: map[uint64]life{},
		endedTerms: map[string]map[uint64]bool{evictionMessage: {}, stepDownMessage: {}, handOverMessage: {}},
	}
}

func (g *groupLog) newDisk(site protocol.Site) replicaLog {
	g.disks[site]++
	return replicaLog{group: g, bit: bits.RotateLeft32(1, g.disks[site])}
}

// disks counts all those of one site as one: the two hosts of a replica that moves, or a clone and its original.
func (e *logEntry) disks() (sites int) {
	for _, holders := range e.holders {
		sites += int(min(holders, 1))
	}
	return sites
}

func (g *groupLog) isCommitted(e *logEntry) bool {
	return e.Index < uint64(len(g.committed)) && g.committed[e.Index] == e
}

// A replicaLog is what has been seen of one replica.
type replicaLog struct {
	group    *groupLog
	voters   []uint64    // by the last change of members that the replica applied
	bit      uint32      // of its disk, among the holders of an entry
	synced   []*logEntry // by index; nil where unknown, or in a checkpoint
	compared int         // how many of those have been compared with the committed ones
	mustHold int         // how many entries were committed when the process started
	records  int         // synced since the last backup
	promises
	identity uint64
	// unformatted is a new host that was stopped before it had made its first identity.
	// It takes what it finds for damage, as a wiped replica does.
	unformatted bool
	term        uint64 // as last observed
}

// promises says whether a log still has all that its replica has synced. A fault may have harmed only other files.
type promises struct {
	lastWrite write
	broken    bool // a start has found that write gone, and the replica has not recovered since
}

// A write is some bytes of a log that were synced together.
type write struct {
	file          string
	offset, bytes int
	hash          uint64
}

// isOn reports whether a disk can still give the bytes back.
func (w write) isOn(d *world.Disk) bool {
	defer func(failing int) { d.FailReads = failing }(d.FailReads)
	d.FailReads = 0
	file, err := d.FS().Open(w.file)
	if err != nil {
		return false
	}
	content := make([]byte, w.bytes)
	_, err = file.ReadAt(content, int64(w.offset))
	return err == nil && xxhash.Sum64(content) == w.hash
}

// noteStart works out whether a process that starts now must catch up before it votes, and how far.
func (l *replicaLog) noteStart(d *world.Disk, forgot forgetting) {
	l.mustHold, l.broken = len(l.group.committed), forgot > refetchable && (l.broken || !l.lastWrite.isOn(d))
}

// saved takes in the bytes of a file that have just become durable.
func (n *node) saved(name string, content []byte, offset int) {
	for record := range storage.Records(name, content, offset) {
		if len(n.log.group.committed) == 0 { // the founding record
			n.log.group.committed = make([]*logEntry, record.Run.After.Index+1)
		}
		n.log.records++
		n.log.lastWrite = write{name, offset, len(content) - offset, xxhash.Sum64(content[offset:])}
		n.replaceEntries(record)
		n.compareCommitted(int(record.State.Commit))
		n.countOpenChanges(int(record.State.Commit))
	}
}

func (n *node) replaceEntries(record storage.Record) {
	l, at := &n.log, record.Run.After
	kept := int(at.Index) + 1
	for len(l.synced) < kept {
		l.synced = append(l.synced, nil)
	}
	var replaced []*logEntry
	for _, e := range l.synced[kept:] {
		if e != nil && n.forgot <= refetchable {
			e.holders[n.Node.Site] &^= l.bit
			replaced = append(replaced, e)
		}
	}
	if l.synced, l.compared = l.synced[:kept], min(l.compared, kept); record.Restart {
		clear(l.synced)
	}
	for _, entry := range record.Run.Entries {
		e := n.hold(at, entry)
		l.synced, at = append(l.synced, e), e.Position
	}
	for _, e := range replaced {
		if l.group.isCommitted(e) && e.disks() < protocol.Majority {
			n.sim.violate("%s dropped the committed entry %v, which leaves it on %d disks", n, e.Position, e.disks())
		}
	}
}

// lastOf returns the position of the last of some entries, if that is known.
func lastOf(entries []*logEntry) (at storage.Position) {
	if n := len(entries); n > 0 && entries[n-1] != nil {
		at = entries[n-1].Position
	}
	return at
}

// hold notes that the node's disk durably has an entry, which follows a position.
func (n *node) hold(after storage.Position, entry storage.Entry) *logEntry {
	next := logEntry{
		Position: storage.Position{Index: after.Index + 1, Term: entry.Term}, previous: after,
		hash: xxhash.Sum64(entry.Data) + uint64(entry.Kind), changesMembers: consensus.Kind(entry.Kind) == raftpb.EntryConfChangeV2,
	}
	e := n.log.group.entries[next.Position]
	if e == nil {
		if e = new(next); n.sim.Restore {
			e.entry = storage.Entry{Term: entry.Term, Kind: entry.Kind, Data: bytes.Clone(entry.Data)}
		}
		n.log.group.entries[e.Position] = e
		if last := lastOf(n.log.group.committed); last.Term < e.Term && e.Index <= last.Index {
			n.sim.violate("%s saved %v, whose leader lacked the committed entry %v", n, e.Position, last)
		}
	} else if e.hash != next.hash || e.previous != after {
		n.sim.violate("%s saved an entry at %v that differs from a peer's, or follows another", n, e.Position)
	}
	if e.holders[n.Node.Site] |= n.log.bit; n.log.group.newest.Before(e.Position) {
		n.log.group.newest = e.Position
	}
	return e
}

// holdImage takes in the log of an image that has just been put on the node's disk. An image has what
// the process had written, synced or not, and all of it is durable now, though no sync has said so.
func (n *node) holdImage() {
	for _, name := range n.Disk.Files() {
		for record := range storage.Records(name, n.Disk.Content(name), 0) {
			at := record.Run.After
			for _, entry := range record.Run.Entries {
				at = n.hold(at, entry).Position
			}
		}
	}
}

func (n *node) compareCommitted(commit int) {
	l := &n.log
	for ; l.compared <= commit && l.compared < min(len(l.synced), len(l.group.committed)); l.compared++ {
		if e := l.synced[l.compared]; e != nil && !l.group.isCommitted(e) {
			n.sim.violate("%s has saved %v as committed, but another entry was committed at that index", n, e.Position)
		}
	}
}

// changesFrom counts the changes of members that have been synced at an index or after it.
func (l *replicaLog) changesFrom(index int) (changes int) {
	for _, e := range l.synced[min(index, len(l.synced)):] {
		if e != nil && e.changesMembers {
			changes++
		}
	}
	return changes
}

func (n *node) countOpenChanges(commit int) {
	if open := n.log.changesFrom(commit + 1); open > 1 {
		n.sim.violate("%s has saved %d changes of members beyond its commit index, %d", n, open, commit)
	}
}

// forget notes that a fault has made the node's disk unsound.
func (n *node) forget(how forgetting) {
	if how != intact {
		n.forgot, n.log.synced, n.log.compared = max(n.forgot, how), nil, 0
		if n.ready() { // this process has caught up already, and only the next can have forgotten
			n.log.mustHold = 0
		}
	}
}

// observe runs whenever the node's process has done something.
func (n *node) observe() {
	c, l, r := n.sim, &n.log, n.server().ReplicaReport()
	l.group.commit(n, r)
	if r.State == health.Leading {
		if other := l.group.leaders[r.Term]; other.node == nil {
			l.group.leaders[r.Term] = life{n, n.lives}
		} else if other != (life{n, n.lives}) {
			c.violate("%s and %s have both led term %d", other, n, r.Term)
		}
	}
	l.group.lostVoter = l.group.lostVoter || r.Identity != l.identity && (l.identity != 0 || n.forgot == evident)
	if r.Damaged && n.mayHaveReadDamage && n.forgot == intact {
		n.mayHaveReadDamage = false
		n.forget(evident)
	}
	switch {
	case r.Identity == 0 && r.Damaged && (n.forgot > refetchable || n.misread || l.unformatted): // it cannot read its identity yet
		return
	case r.Identity == 0:
		c.violate("%s reports no identity", n)
	case r.Diverged && l.group.badMemory == nil:
		c.violate("%s differs from a peer", n)
	case r.Outvoted && l.group.badMemory != n:
		c.violate("%s is outvoted, though its memory is sound", n)
	case n.forgot > refetchable:
		l.broken = l.broken || l.identity != 0 && r.Identity != l.identity // it has given up its log
		if has := max(len(l.synced), int(r.Committed)+1); l.broken && r.Votes() && len(n.damage) == 0 && has < l.mustHold {
			c.violate("%s votes with a log that ends at %d, though %d was committed before it started", n, has-1, l.mustHold-1)
		}
		n.forgotten()
	case l.identity != 0 && r.Identity != l.identity:
		c.violate("%s gave up its identity, though its log and manifest are sound", n)
	case n.forgot == refetchable:
		n.forgotten()
	case r.Damaged && !n.misread && !l.unformatted && l.group.badMemory != n: // bad memory can spoil a checkpoint
		c.violate("%s found damage, though its disk is sound", n)
	}
	l.identity, l.unformatted = r.Identity, false
	if n.double != nil && !r.Empty {
		n.double.voted = true
	}
}

// commit takes in a replica's commit index. Whoever reports an index first has counted
// the acknowledgements of its own term, so the entry there must be of that term. It may
// have moved on to another term in the same event.
func (g *groupLog) commit(n *node, r health.Replica) {
	known := uint64(len(g.committed))
	if r.Committed >= known && r.CommittedTerm != r.Term && r.CommittedTerm != n.log.term {
		n.sim.violate("%s has committed index %d of term %d by counting in term %d", n, r.Committed, r.CommittedTerm, r.Term)
	}
	if r.Committed < known && g.committed[r.Committed] != nil && g.committed[r.Committed].Term != r.CommittedTerm {
		n.sim.violate("%s has committed index %d of term %d, but %v was committed before", n, r.Committed, r.CommittedTerm, g.committed[r.Committed].Position)
	}
	n.log.term = r.Term
	for uint64(len(g.committed)) <= r.Committed {
		g.committed = append(g.committed, nil)
	}
	for at := (storage.Position{Index: r.Committed, Term: r.CommittedTerm}); at.Index >= known; {
		e := g.entries[at]
		if e == nil {
			e = &logEntry{Position: at}
		}
		if e.disks() < protocol.Majority {
			n.sim.violate("%s has committed %v, which is on %d disks", n, at, e.disks())
			return
		}
		if g.committed[at.Index], at = e, e.previous; at.Index < known && g.committed[at.Index] != nil && g.committed[at.Index].Position != at {
			n.sim.violate("%s has committed %v, which does not follow what was committed before", n, e.Position)
		}
	}
}
