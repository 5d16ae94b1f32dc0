package model

const (
	sites, majority = 5, 3

	maxBallots      = 4 // the first leader's, and three elections
	entriesPerTerm  = 4
	maxEntries      = maxBallots * entriesPerTerm
	maxIncarnations = 8 // of one site
)

// An entry is named by its leader's ballot and its place in that term. All entries form a tree, so a log is its last entry.
type entry uint8

// origin is the founding entry. It stands for every site's first nonce, and names incarnation 0.
const origin entry = 0

func entryOf(ballot, place uint8) entry { return entry(ballot*entriesPerTerm + place) }
func (e entry) ballot() uint8           { return uint8(e) / entriesPerTerm }
func (e entry) place() uint8            { return uint8(e) % entriesPerTerm }

type entrySet uint16

func (set entrySet) has(e entry) bool { return set>>e&1 == 1 }

// A weight is what a vote or an acknowledgement counted for when it was sent.
type weight uint8

const (
	absent weight = iota
	barred
	unproven
	proven
)

// A replica is one directory, with its anchor.
type replica struct {
	runs        bool
	term        uint8
	vote        uint8 // a ballot, or 0 for none
	log         entry
	incarnation uint8
	proven      bool
	since       entry // the nonce by which it is proven
	claims      uint8 // a bit for each incarnation whose nonces it adopts
	barred      bool
	empty       bool // it began on an empty disk, under a new identity
	standsIn    bool // for a true disk whose record the anchor still keeps
	forgot      bool // the truth, which no rule may read
}

// A site is its replicas, and all that they have ever sent.
type site struct {
	copies    [2]replica // the original, and a clone
	unmounted replica    // the original's true disk, while it runs on another

	asked  [maxIncarnations]entrySet // the nonces after which each incarnation has asked for its own
	newest uint8                     // incarnation
	cloned bool
	known  [maxBallots]uint8  // the newest incarnation when each ballot began
	votes  [maxBallots]weight // the weightiest that was sent
	acks   [maxEntries]weight // likewise
	named  [maxEntries]uint8  // the incarnation, if the entry is a nonce for this site
}

// A ballot is one life's candidacy in one term and, once it has won, its entries.
type ballot struct {
	term              uint8
	base              entry // the candidate's log
	length, committed uint8
}

func (b ballot) won() bool { return b.length > 0 }

// A budget counts the steps that are bounded.
type budget struct {
	elections, entries               uint8 // beyond the first leader, and beyond each leader's first entry
	reboots, durableBoots, powerCuts uint8
	reverts, restores, clones        uint8
	emptyMounts, oldMounts, words    uint8
}

func (b *budget) staleFaults() uint8 { return b.reverts + b.restores + b.clones + b.oldMounts }

type state struct {
	sites   [sites]site
	ballots [maxBallots]ballot
	used    budget
}

func founded() (s state) {
	s.ballots[0] = ballot{term: 1, length: 1, committed: 1}
	for i := range s.sites {
		s.sites[i].copies[0] = replica{runs: true, term: 1, proven: true}
	}
	return s
}

func (s *state) exists(e entry) bool  { return e.place() < s.ballots[e.ballot()].length }
func (s *state) termOf(e entry) uint8 { return s.ballots[e.ballot()].term }
func (s *state) tip(b uint8) entry    { return entryOf(b, s.ballots[b].length-1) }

// older orders logs as Raft does.
func (s *state) older(a, b entry) bool {
	return s.termOf(a)*entriesPerTerm+a.place() < s.termOf(b)*entriesPerTerm+b.place()
}

func (s *state) parent(e entry) entry {
	if e.place() > 0 {
		return e - 1
	}
	return s.ballots[e.ballot()].base
}

func (s *state) entriesOf(log entry) (set entrySet) {
	for ; log != origin; log = s.parent(log) {
		set |= 1 << log
	}
	return set | 1<<origin
}

// committedBy returns what a replica in some term can know to be committed.
func (s *state) committedBy(term uint8) (set entrySet) {
	for i, b := range s.ballots {
		if b.committed > 0 && b.term <= term {
			set |= s.entriesOf(entryOf(uint8(i), b.committed-1))
		}
	}
	return set
}

func (s *state) lastNonce(t *site, log entry) entry {
	for log != origin && t.named[log] == 0 {
		log = s.parent(log)
	}
	return log
}

func (s *state) staleSites() (n uint8) {
	for i := range s.sites {
		if t := &s.sites[i]; t.copies[0].forgot || t.cloned {
			n++
		}
	}
	return n
}

// A harm is a broken promise of Raft's.
type harm string

const (
	safe       harm = ""
	twoLeaders harm = "two leaders in one term"
	lostEntry  harm = "a leader lacks a committed entry"
)

func (s *state) harm() harm {
	for i, old := range s.ballots {
		for j, later := range s.ballots {
			switch {
			case i == j || !old.won() || !later.won():
			case old.term == later.term:
				return twoLeaders
			case old.term < later.term && old.committed > 0 && !s.entriesOf(later.base).has(entryOf(uint8(i), old.committed-1)):
				return lostEntry
			}
		}
	}
	return safe
}
