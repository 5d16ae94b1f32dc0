package audit

import (
	"flag"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/storage"
)

var coinsFlag = flag.Int("coins", 70_000_000, "in the simulated shards")

var (
	layout = protocol.Layout{Validators: 2, Coordinators: 1, Shards: 6, PartBits: 10}
	caller = protocol.Node{Role: protocol.Validator}
)

// A rig is real auditors in a simulated network, with stand-ins for the groups.
// Sites are 40 to 80 ms apart, and a round trip within one takes 2 ms.
type rig struct {
	*testing.T
	*world.World
	part        []byte           // every part of every view
	readyAt     time.Duration    // no view is ready sooner
	cutShort    uint64           // how often the audit has been given a new number
	viewless    protocol.SiteSet // whose replicas have restarted
	bytesAt     [protocol.Sites]int
	bytesAcross int // of views, between sites
}

// process makes an [env.Process] of two functions.
type process struct {
	receive func(protocol.Node, protocol.Message) error
	step    func() time.Duration
}

func (p process) Step() time.Duration { return p.step() }

func (p process) Receive(from protocol.Node, frame []byte) error {
	m, err := protocol.Decode(frame)
	if err != nil {
		return err
	}
	return p.receive(from, m)
}

type validator struct {
	process
	*Auditor
}

func (v validator) Step() time.Duration                        { return v.process.Step() }
func (v validator) Receive(from protocol.Node, b []byte) error { return v.process.Receive(from, b) }

func newRig(t *testing.T) *rig {
	r := &rig{T: t, World: world.New(1), part: make([]byte, *coinsFlag/layout.Shards>>layout.PartBits*protocol.HashBytes)}
	t.Cleanup(r.Close)
	r.Latency = func(from, to protocol.Node) time.Duration {
		if from.Site == to.Site {
			return time.Millisecond
		}
		return time.Duration(17+3*(from.Site+to.Site)) * time.Millisecond
	}
	for _, node := range layout.AllNodes() {
		host := r.Add(node, func(e env.Env, _ storage.FS) (env.Process, error) {
			if node.Role != protocol.Validator {
				return process{r.standIn(e, node), func() time.Duration { return e.Now() + time.Hour }}, nil
			}
			count := func(hashes []byte) protocol.Tally {
				return protocol.Tally{Coins: int64(len(hashes) / protocol.HashBytes)}
			}
			a := New(e, Config{Self: node, Layout: layout, Tally: count}, func(uint16) protocol.Node { return protocol.Node{Role: protocol.Coordinator} })
			return validator{process{a.Receive, a.Step}, a}, nil
		})
		if err := host.Start(); err != nil {
			t.Fatal(err)
		}
	}
	return r
}

// standIn answers as a coordinator or a shard would.
func (r *rig) standIn(e env.Env, self protocol.Node) func(protocol.Node, protocol.Message) error {
	return func(from protocol.Node, message protocol.Message) error {
		switch m := message.(type) {
		case *protocol.AuditBegin:
			e.Send(from, protocol.Encode(&protocol.AuditBegun{Nonce: m.Nonce, Number: 4 + r.cutShort, Shards: layout.Topology().Shards}))
		case *protocol.SupplyAsk:
			e.Send(from, protocol.Encode(&protocol.Supply{Number: m.Number}))
		case *protocol.ViewAsk:
			view := &protocol.View{ViewAsk: protocol.ViewAsk{Number: m.Number, From: m.From, To: m.From}}
			if view.Gone = r.viewless.Has(self.Site); !view.Gone && r.Now() >= r.readyAt {
				view.To, view.Plus = m.From+1, r.part
			}
			if r.bytesAt[self.Site] += len(view.Plus); from.Site != self.Site {
				r.bytesAcross += len(view.Plus)
			}
			e.Send(from, protocol.Encode(view))
		}
		return nil
	}
}

func (r *rig) viewBytes() int { return layout.Shards << layout.PartBits * len(r.part) }

// audit has some validators audit at once. It checks that each counts every coin once, and returns how long that took.
func (r *rig) audit(callers ...protocol.Node) time.Duration {
	began, left := r.Now(), len(callers)
	for _, node := range callers {
		host := r.Host(node)
		host.Do(func() {
			host.Process().(validator).Request(func(result Result, err error) {
				if left--; err != nil || result.Unspent.Coins != int64(r.viewBytes()/protocol.HashBytes) {
					r.Errorf("%s found %+v, %v", node, result, err)
				}
			})
		})
	}
	if !r.RunUntil(10*time.Minute, func() bool { return left == 0 }) {
		r.Fatal("no reply")
	}
	r.Logf("took %v; MB read at each site: %v; between sites: %d", r.Now()-began, megabytes(r.bytesAt), r.bytesAcross/1e6)
	return r.Now() - began
}

func megabytes(bytes [protocol.Sites]int) [protocol.Sites]int {
	for i := range bytes {
		bytes[i] /= 1e6
	}
	return bytes
}

func (r *rig) kill(lost func(protocol.Node) bool) {
	for _, host := range r.Hosts() {
		if lost(host.Node) {
			host.Kill()
		}
	}
}

func TestViewsAreReadFromAfarWhenNoSiteHasBothAReplicaAndAValidator(t *testing.T) {
	r := newRig(t)
	r.part = r.part[:protocol.HashBytes*(len(r.part)>>10)]
	r.kill(func(n protocol.Node) bool {
		return n.Role == protocol.Shard && n.Site < 2 || n.Role == protocol.Validator && n.Site >= 2
	})
	r.audit(caller)
}

// A validator looks for another way to a group, and blames its leader, only while it awaits that group.
func TestAnAuditAwaitsACoordinatorUntilItHasGivenItsSupply(t *testing.T) {
	r, asked := newRig(t), false
	r.part = r.part[:protocol.HashBytes]
	r.Filter = func(_, _ protocol.Node, frame []byte) bool {
		asked = asked || protocol.KindOf(frame) == protocol.KindSupplyAsk
		return protocol.KindOf(frame) != protocol.KindSupply
	}
	host := r.Host(caller)
	auditor := host.Process().(validator)
	host.Do(func() { auditor.Request(func(Result, error) {}) })
	if !r.RunUntil(time.Minute, func() bool { return asked }) || !auditor.Awaits(0) {
		t.Fatal("it does not await the supply")
	}
	r.Filter = nil
	if r.World.Run(time.Second); auditor.Awaits(0) {
		t.Error("it still awaits the supply, which has come")
	}
}

func TestASiteThatReadsSlowlyGetsOneReadAtATimeAndIsRelieved(t *testing.T) {
	r := newRig(t)
	r.part = r.part[:protocol.HashBytes]
	const slow, readTime = 3, 30 * time.Millisecond
	usual, reads := r.Latency, 0
	calm := r.audit(caller)

	r = newRig(t)
	r.part = r.part[:protocol.HashBytes]
	r.Latency = func(from, to protocol.Node) time.Duration {
		if from.Site == slow && to.Site == slow {
			return readTime / 2
		}
		return usual(from, to)
	}
	r.Filter = func(_, to protocol.Node, _ []byte) bool {
		if to == (protocol.Node{Role: protocol.Shard, Site: slow}) {
			reads++
		}
		return true
	}
	if took := r.audit(caller); took > 2*calm || reads == 0 || time.Duration(reads)*readTime > took {
		t.Errorf("it took %v, against %v in calm, and the slow replica served %d reads", took, calm, reads)
	}
}

func TestTwoAbsentSitesCostASmallAuditUnderASecond(t *testing.T) {
	took := func(lost func(protocol.Node) bool) time.Duration {
		r := newRig(t)
		r.part = r.part[:protocol.HashBytes]
		r.Latency = func(from, to protocol.Node) time.Duration {
			if from.Site == to.Site {
				return 100 * time.Microsecond
			}
			return 40 * time.Millisecond
		}
		r.kill(lost)
		defer func() {
			if r.bytesAcross > 0 {
				t.Errorf("%d bytes went between sites", r.bytesAcross)
			}
		}()
		return r.audit(caller)
	}
	calm := took(func(protocol.Node) bool { return false })
	for _, absent := range []protocol.SiteSet{protocol.SetOf(1) | protocol.SetOf(2), protocol.SetOf(2) | protocol.SetOf(3), protocol.SetOf(2) | protocol.SetOf(4)} {
		dead := took(func(n protocol.Node) bool { return absent.Has(n.Site) })
		rebuilding := took(func(n protocol.Node) bool { return absent.Has(n.Site) && n.Role == protocol.Shard })
		if max(dead, rebuilding) > calm+time.Second {
			t.Errorf("it took %v in calm, %v with sites %v dead, and %v while they rebuild", calm, dead, absent, rebuilding)
		}
	}
}
