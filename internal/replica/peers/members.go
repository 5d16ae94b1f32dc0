package peers

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// An ID is a replica's identity in Raft. It lasts as long as the replica's log does.
// The low bits are its site, and the rest is never zero.
type ID uint64

const siteBits = 3

// NewID returns an identity that no replica has had before, if random is random.
func NewID(random uint64, site protocol.Site) ID { return ID((random|1)<<siteBits) | ID(site) }

// FoundingID returns the identity that a site's replica has in a new group.
func FoundingID(site protocol.Site) ID { return NewID(0, site) }

// Site returns where the replica runs.
func (i ID) Site() protocol.Site { return protocol.Site(i & (1<<siteBits - 1)) }

// BelongsAt reports whether this is a valid identity for a replica at the site.
func (i ID) BelongsAt(site protocol.Site) bool {
	return i>>siteBits != 0 && i.Site() == site && site < protocol.Sites
}

// A Roster has an identity, or 0, for each site.
type Roster [protocol.Sites]ID

// Has reports whether the roster lists an identity.
func (r Roster) Has(i ID) bool { return i != 0 && slices.Contains(r[:], i) }

// IDs returns the identities in the form that the Raft library uses.
func (r Roster) IDs() (ids []uint64) {
	for _, i := range r {
		if i != 0 {
			ids = append(ids, uint64(i))
		}
	}
	return ids
}

func (r Roster) hasMajority(counts func(ID) bool) bool {
	n := 0
	for _, i := range r {
		if i != 0 && counts(i) {
			n++
		}
	}
	return n >= protocol.Majority
}

// Members is a group's configuration. There are always five voters, one at each site.
// A new identity first becomes a learner, which receives the log and has no vote. It
// is then swapped for the old one in a joint configuration, in which a decision needs
// a majority of the old voters and of the new. So a majority is never under three sites.
// When a replica moves, both of its hosts vote until the swap is complete, so any three sites are a majority throughout.
type Members struct {
	Voters   Roster
	Learners Roster
	Outgoing Roster // the voters before a swap, until it is complete
	// MovedIn has the version of the map by which each site's voter was chosen, or 0 if it has never moved. A host whose map is older
	// cannot know whether it has been replaced, so it is given no vote, however old the leader's own map may be.
	MovedIn [protocol.Sites]uint64
}

// FoundingMembers returns the configuration of a new group.
func FoundingMembers() (m Members) {
	for site := range protocol.Site(protocol.Sites) {
		m.Voters[site] = FoundingID(site)
	}
	return m
}

// Joint reports whether a swap is under way.
func (m Members) Joint() bool { return m.Outgoing != Roster{} }

// Votes reports whether an identity has a vote, if only until a swap is complete.
func (m Members) Votes(i ID) bool { return m.Voters.Has(i) || m.Outgoing.Has(i) }

// HasQuorum reports whether the identities that count are enough to decide.
func (m Members) HasQuorum(counts func(ID) bool) bool {
	return m.Voters.hasMajority(counts) && (!m.Joint() || m.Outgoing.hasMajority(counts))
}

// Code writes or reads the members. The zero value is valid, and means "not yet known".
func (m *Members) Code(c *wire.Codec) {
	for site := range protocol.Site(protocol.Sites) {
		voter, learner, outgoing := &m.Voters[site], &m.Learners[site], &m.Outgoing[site]
		for _, i := range []*ID{voter, learner, outgoing} {
			wire.Number(c, i)
			c.Require(*i == 0 || i.BelongsAt(site))
		}
		wire.Number(c, &m.MovedIn[site])
		c.Require(*learner == 0 || *learner != *voter && *learner != *outgoing)
	}
	c.Require(*m == Members{} || !slices.Contains(m.Voters[:], 0))
	c.Require(!m.Joint() || !slices.Contains(m.Outgoing[:], 0))
}
