// Package member is the process of one coordinator or shard replica. It joins a
// state machine to its Raft replica, and carries out the machine's effects.
//
// Every frame is checked against its sender's role here, also when a follower
// has passed it on.
package member

import (
	"iter"
	"log/slog"
	"time"

	"kestrel.example/kestrel/internal/coinset"
	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/env"
	"kestrel.example/kestrel/internal/health"
	"kestrel.example/kestrel/internal/machine"
	"kestrel.example/kestrel/internal/outcome"
	"kestrel.example/kestrel/internal/pace"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica"
	"kestrel.example/kestrel/internal/route"
	"kestrel.example/kestrel/internal/shard"
	"kestrel.example/kestrel/internal/storage"
)

// A Config says which replica of which group this is.
type Config struct {
	Self        protocol.Node
	Layout      protocol.Layout
	Genesis     [32]byte
	Ranking     [protocol.Sites]protocol.Site
	Replica     replica.Limits
	Coordinator coordinator.Limits
	Shard       shard.Limits
	Log         *slog.Logger
}

// A stateMachine is a coordinator or a shard.
type stateMachine interface {
	replica.Machine
	Receive(now time.Duration, from protocol.Node, m protocol.Message) error
	Step(machine.Clock) machine.Effects
	Describe(*health.Report)
}

// A Member is an [env.Process].
type Member struct {
	Config
	env     env.Env
	dir     storage.FS
	replica *replica.Replica
	machine stateMachine // nil while a checkpoint is being loaded or fetched
	term    uint64       // in which this replica leads, or zero

	detours    map[protocol.Node]protocol.Site // the follower by way of which an outsider is reached
	shards     *route.Table                    // a coordinator's ways to the shards
	watchTimer pace.Timer
}

// Found makes dir the disk of a founding replica. A shard starts with those of
// the coins that are its own.
func Found(dir storage.FS, self protocol.Node, layout protocol.Layout, genesis [32]byte, coins iter.Seq[protocol.Hash]) error {
	var cp storage.Checkpoint
	if self.Role == protocol.Shard {
		own := func(yield func(protocol.Hash) bool) {
			coins(func(h protocol.Hash) bool { return layout.ShardOf(&h) != self.Group || yield(h) })
		}
		set, err := coinset.Create(dir, coinset.Options{PartBits: layout.PartBits}, own)
		if err != nil {
			return err
		}
		cp = shard.Genesis(layout, set)
	}
	return replica.Create(dir, self, genesis, cp)
}

// Open starts a member on its disk.
func Open(e env.Env, dir storage.FS, cfg Config) (*Member, error) {
	m := &Member{
		Config:  cfg,
		env:     e,
		dir:     dir,
		detours: map[protocol.Node]protocol.Site{},
		shards:  route.NewTable(protocol.Shard, cfg.Layout.Shards, cfg.Self.Site),
	}
	var err error
	m.replica, err = replica.Open(e, dir, replica.Config{
		Self: cfg.Self, Genesis: cfg.Genesis, Ranking: cfg.Ranking, Log: cfg.Log, Limits: cfg.Replica,
		Load: m.load, Loaded: m.loaded, Archived: outcome.IsVolume,
	})
	if err != nil {
		return nil, err
	}
	return m, nil
}

func (m *Member) load(cp storage.Checkpoint) (replica.Machine, error) {
	var sm stateMachine
	var err error
	if m.Self.Role == protocol.Shard {
		sm, err = shard.Open(m.dir, cp, shard.Config{Self: m.Self, Layout: m.Layout, Limits: m.Shard, Log: m.Log})
	} else {
		sm, err = coordinator.Open(m.dir, cp, coordinator.Config{Self: m.Self, Layout: m.Layout, Limits: m.Coordinator, Log: m.Log})
	}
	if err != nil {
		return nil, err
	}
	return hosted{sm, m}, nil
}

func (m *Member) loaded(loaded replica.Machine) {
	h, _ := loaded.(hosted)
	m.machine, m.term = h.stateMachine, 0
}

// hosted is a machine as the replica sees it, which lets the member learn when it leads.
type hosted struct {
	stateMachine
	member *Member
}

func (h hosted) Lead(term uint64) {
	h.stateMachine.Lead(term)
	h.member.announce(term)
}

func (h hosted) Follow() {
	h.stateMachine.Follow()
	h.member.term = 0
}

// Receive implements [env.Process].
func (m *Member) Receive(from protocol.Node, frame []byte) error {
	if err := m.Layout.Admit(from, m.Self, frame); err != nil {
		return err
	}
	if protocol.KindOf(frame).IsRaft() {
		return m.replica.Receive(from, frame)
	}
	message, err := protocol.Decode(frame)
	if err != nil {
		return err
	}
	switch message := message.(type) {
	case *protocol.Relay:
		return m.relay(from.Site, message)
	case *protocol.Leading:
		if m.shards.Learn(m.env.Now(), from, message) && m.term != 0 {
			m.machine.(*coordinator.Coordinator).Resend(from.Group)
		}
		return nil
	case *protocol.Votes:
		m.shards.Heard(m.env.Now(), from)
		return m.deliver(from, message)
	case *protocol.ViewAsk:
		return m.deliver(from, message)
	}
	if m.term == 0 {
		m.passToLeader(from, frame)
		return nil
	}
	return m.serve(from, m.Self.Site, message)
}

func (m *Member) deliver(from protocol.Node, message protocol.Message) error {
	if !m.ready() {
		return nil
	}
	return m.machine.Receive(m.env.Now(), from, message)
}

// ready reports whether the replica has caught up, and so may answer.
func (m *Member) ready() bool {
	return m.machine != nil && (m.term != 0 || m.replica.Report().Votes())
}

// Step implements [env.Process]. It goes round again whenever the machine has given
// the replica more to do.
func (m *Member) Step() time.Duration {
	for {
		wake := m.replica.Step()
		if m.machine == nil {
			return wake
		}
		effects := m.machine.Step(m.clock())
		m.carryOut(effects)
		m.watchShards()
		if len(effects.Propose)+len(effects.Refetch) == 0 {
			return min(wake, effects.Wake)
		}
	}
}

func (m *Member) clock() machine.Clock {
	clock := machine.Clock{Now: m.env.Now()}
	if agreed, ok := m.replica.AgreedTime(); ok {
		clock.Agreed = agreed.Unix()
	}
	return clock
}

func (m *Member) carryOut(effects machine.Effects) {
	if effects.Broken != nil {
		m.env.Fail(effects.Broken)
		return
	}
	for _, entry := range effects.Propose {
		// A refusal has ended the term, and the successor takes up the work.
		m.replica.Propose(entry)
	}
	for _, envelope := range effects.Send {
		m.send(envelope.To, envelope.Message)
	}
	for _, work := range effects.Work {
		m.env.Go(work.Run, work.Done)
	}
	for _, blob := range effects.Refetch {
		m.replica.Refetch(blob)
	}
	if effects.Save {
		m.replica.SaveSoon()
	}
}

func (m *Member) send(to protocol.Node, message protocol.Message) {
	switch via, detour := m.detours[to]; {
	case to.Role == protocol.Shard:
		m.sendDirect(m.shards.To(to.Group), message)
	case detour && message.Kind() != protocol.KindView:
		m.sendVia(via, to, message)
	default:
		m.sendDirect(to, message)
	}
}

func (m *Member) sendDirect(to protocol.Node, message protocol.Message) {
	m.env.Send(to, protocol.Encode(message))
}

// watchShards looks for a way to each shard that owes the leader an answer.
func (m *Member) watchShards() {
	c, ok := m.machine.(*coordinator.Coordinator)
	if !ok || !m.watchTimer.Due(m.env.Now(), route.WatchInterval) {
		return
	}
	for group := range uint16(m.Layout.Shards) {
		m.shards.Watch(m.env.Now(), group, c.Awaits(group), m.sendDirect)
	}
}

// Report says how the member is.
func (m *Member) Report() health.Report {
	standing := m.replica.Report()
	// A replica that lacks files may vote, but an operator should not stop another yet.
	whole := !standing.Damaged && !standing.Filling
	report := health.Report{Node: m.Self, Ready: m.ready() && whole, Clock: m.env.Wall(), Replica: &standing}
	if m.machine != nil {
		m.machine.Describe(&report)
	}
	return report
}

// HandOver passes on leadership, for good, ahead of a stop.
func (m *Member) HandOver() { m.replica.HandOver() }

// Close frees the member's files and memory.
func (m *Member) Close() { m.replica.Close() }
