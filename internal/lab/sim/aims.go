package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A selector chooses the victims of faults. Each of its ways to do so is an [aim].
type selector struct {
	*simulation
	cluster *cluster
	traffic *traffic

	awaitsPause bool // see atPausingShard
}

// An aim chooses the victims of a fault, now or later, and calls strike with them.
type aim func(s *selector, strike func(...*node))

var aims = []aim{
	(*selector).atAnyNode, (*selector).atLeader, (*selector).atLeader, (*selector).atPartOfGroup,
	(*selector).atSites, (*selector).atSender, (*selector).atLogger,
}

func (s *selector) atAnyNode(strike func(...*node)) { strike(pick(s.Rand, s.cluster.nodes...)) }

func (s *selector) atLeader(strike func(...*node)) {
	group := pick(s.Rand, s.cluster.groups...)
	if i := slices.IndexFunc(group, (*node).leads); i >= 0 {
		strike(group[i])
	}
}

// atReplicaOf strikes a leader half of the time.
func atReplicaOf(role protocol.Role) aim {
	return func(s *selector, strike func(...*node)) {
		nodes, leader := shuffled(s.Rand, s.cluster.nodes), s.Chance(0.5)
		if i := slices.IndexFunc(nodes, func(v *node) bool { return v.Node.Role == role && v.leads() == leader }); i >= 0 {
			strike(nodes[i])
		}
	}
}

func (s *selector) atGroup(strike func(...*node)) { strike(pick(s.Rand, s.cluster.groups...)...) }

// atSoundGroup strikes a group whose replicas are all ready, with sound disks and memories, and stay where they are.
func (s *selector) atSoundGroup(strike func(...*node)) {
	unsound := func(v *node) bool { return !v.ready() || v.unsound() || v.log.group.badMemory != nil }
	for _, group := range shuffled(s.Rand, s.cluster.groups) {
		if len(group) == protocol.Sites && !slices.ContainsFunc(group, unsound) {
			strike(group...)
			return
		}
	}
}

func (s *selector) atWrongClocks(strike func(...*node)) {
	strike(s.cluster.at(s.plan.wrongClocks[s.Rand.IntN(maxFaulty):])...)
}

func (s *selector) atPartOfGroup(strike func(...*node)) {
	strike(shuffled(s.Rand, pick(s.Rand, s.cluster.groups...))[:1+s.Rand.IntN(protocol.Sites)]...)
}

func (s *selector) atSites(strike func(...*node)) {
	strike(s.cluster.at(s.Rand.Perm(protocol.Sites)[:pick(s.Rand, 1, 1, 2, 2, 2, 3, 5)])...)
}

func (s *selector) atMostSites(strike func(...*node)) {
	strike(s.cluster.at(s.Rand.Perm(protocol.Sites)[:pick(s.Rand, 3, 4, 5, 5)])...)
}

// atSender strikes the next node to send one of the frames on which outcomes turn.
func (s *selector) atSender(strike func(...*node)) {
	s.strikeUpon(strike, pick(s.Rand, protocol.KindOrders, protocol.KindOrders, protocol.KindVotes, protocol.KindAnswers,
		protocol.KindRaftBulk, protocol.KindAuditBegun, protocol.KindView,
		protocol.KindMoveOrder, protocol.KindMoveReport, protocol.KindChunk, protocol.KindChunkAck, protocol.KindHandedOver))
}

// atIssuingLeader has some coins redeemed, and strikes a coordinator's leader as
// the first votes leave a shard.
func (s *selector) atIssuingLeader(strike func(...*node)) {
	for range s.plan.layout.Coordinators {
		s.traffic.soon(s.traffic.redeem)
	}
	s.strikeUpon(func(...*node) { atLeaderOf(protocol.Coordinator)(s, strike) }, protocol.KindVotes)
}

func atLeaderOf(role protocol.Role) aim {
	return func(s *selector, strike func(...*node)) {
		leads := func(v *node) bool { return v.Node.Role == role && v.leads() }
		nodes := shuffled(s.Rand, s.cluster.nodes)
		if i := slices.IndexFunc(nodes, leads); i >= 0 {
			strike(nodes[i])
		}
	}
}

// atFetcher strikes the next replica that is found with part of a file from a peer.
func (s *selector) atFetcher(strike func(...*node)) {
	until := s.Now() + s.plan.faultTime
	s.every(20*time.Millisecond, func() bool {
		i := slices.IndexFunc(s.cluster.nodes, func(v *node) bool {
			return slices.ContainsFunc(filesOf(v.Disk), func(name string) bool { return partialBytes(v.Disk, name) > 0 })
		})
		if i >= 0 {
			strike(s.cluster.nodes[i])
		}
		return i < 0 && s.Now() < until
	})
}

// atSwap strikes the next group that is found with a new host which is about to get its vote.
func (s *selector) atSwap(strike func(...*node)) {
	until := s.Now() + s.plan.faultTime
	s.every(20*time.Millisecond, func() bool {
		for _, group := range shuffled(s.Rand, s.cluster.groups) {
			if slices.ContainsFunc(group, func(v *node) bool { return v.local.swapping() }) {
				strike(group...)
				return false
			}
		}
		return s.Now() < until
	})
}

// atLogger strikes the next node that has something to say, which it has when it
// takes a rare path.
func (s *selector) atLogger(strike func(...*node)) { s.strikeUpon(strike, 0) }

func (s *selector) strikeUpon(strike func(...*node), trigger protocol.Kind) {
	s.cluster.watcher = func(victim *node, kind protocol.Kind) {
		if kind == trigger {
			s.cluster.watcher = nil
			s.After(s.Between(0, pick(s.Rand, 0, 5*time.Millisecond, 80*time.Millisecond)), func() { strike(victim) })
		}
	}
}
