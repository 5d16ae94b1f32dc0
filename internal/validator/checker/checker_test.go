package checker

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/stamp"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/validator/verify"
	"kestrel.example/kestrel/money"
)

var (
	layout    = protocol.Layout{Validators: 2, Checkers: 2, Coordinators: 3, Shards: 4, PartBits: 4}
	validator = protocol.Node{Role: protocol.Validator}
	first     = protocol.Node{Role: protocol.Checker}
	second    = protocol.Node{Role: protocol.Checker, Group: 1}
)

// A rig is one validator's client and ten checkers, which take any payment. The nearest other site is 40 ms away.
type rig struct {
	*testing.T
	*world.World
	client *Client
}

type clientProcess struct{ *Client }

func (p clientProcess) Receive(from protocol.Node, frame []byte) error {
	m, err := protocol.Decode(frame)
	if err != nil {
		return err
	}
	return p.Client.Receive(from, m.(*protocol.Checked))
}

func takeAll(payments, _ [][]byte, _ int) ([]protocol.Swap, []bool) {
	return make([]protocol.Swap, len(payments)), slices.Repeat([]bool{true}, len(payments))
}

func newRig(t *testing.T) *rig { return newRigOf(t, layout) }

func newRigOf(t *testing.T, layout protocol.Layout) *rig {
	r, topology := &rig{T: t, World: world.New(1)}, layout.Topology()
	t.Cleanup(r.Close)
	r.Latency = func(from, to protocol.Node) time.Duration {
		if from.Site == to.Site {
			return 100 * time.Microsecond
		}
		return time.Duration(15+5*(from.Site+to.Site)) * time.Millisecond
	}
	for _, node := range layout.Nodes(protocol.Checker) {
		r.Add(node, func(e env.Env, _ storage.FS) (env.Process, error) {
			c := New(e, Config{Self: node, Key: stamp.Key{1}, Verifiers: []Verifier{takeAll}})
			c.SetTopology(&topology)
			return c, nil
		})
	}
	r.Add(validator, func(e env.Env, _ storage.FS) (env.Process, error) {
		r.client = NewClient(e, validator)
		r.client.SetTopology(&topology)
		return clientProcess{r.client}, nil
	})
	for _, host := range r.Hosts() {
		if err := host.Start(); err != nil {
			t.Fatal(err)
		}
	}
	r.Run(time.Second)
	return r
}

func (r *rig) Run(d time.Duration) { r.World.Run(d) }

// load asks for a stamp every 13 ms. It returns the waits, and the last stamp.
func (r *rig) load(lasts time.Duration) (waits []time.Duration, last protocol.Stamp) {
	asked := 0
	for end := r.Now() + lasts; r.Now() < end; r.Run(13 * time.Millisecond) {
		began := r.Now()
		asked++
		r.Host(validator).Do(func() {
			r.client.Stamp([][]byte{{1}}, nil, 1, func(stamps []protocol.Stamp) {
				if waits, last = append(waits, r.Now()-began), stamps[0]; last == (protocol.Stamp{}) {
					r.Error("a payment has no stamp")
				}
			})
		})
	}
	if !r.RunUntil(time.Minute, func() bool { return len(waits) == asked }) {
		r.Fatal("a request has had no reply")
	}
	return waits, last
}

func by(s protocol.Stamp) protocol.Node {
	node, _ := s.Checker()
	return node
}

func TestTrapD14ACheckerThatFailsCostsOneShortWait(t *testing.T) {
	for name, c := range map[string]struct {
		fail          func(*rig) (mend func())
		longest, then time.Duration
	}{
		"one stutters": {func(r *rig) func() { return r.Host(first).Stutter(90*time.Millisecond, 10*time.Millisecond) }, 150 * time.Millisecond, time.Millisecond},
		"one is silent": {func(r *rig) func() {
			return r.Cut(func(_, to protocol.Node) bool { return to == first })
		}, 150 * time.Millisecond, time.Millisecond},
		"both are silent": {func(r *rig) func() {
			return r.Cut(func(_, to protocol.Node) bool { return to == first || to == second })
		}, 300 * time.Millisecond, 41 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			mend := c.fail(r)
			waits, _ := r.load(10 * time.Second)
			slices.Sort(waits)
			if longest, most := slices.Max(waits), waits[len(waits)*9/10]; longest > c.longest || most > c.then {
				t.Errorf("the longest wait is %v, and nine in ten are up to %v", longest, most)
			}
			mend()
			if _, last := r.load(5 * time.Second); by(last) != first {
				t.Errorf("it stays with %s", by(last))
			}
		})
	}
}

func TestCheckersThatAreAllSlowAreSentFewCopies(t *testing.T) {
	r := newRig(t)
	usual, sent := r.Latency, 0
	r.Latency = func(from, to protocol.Node) time.Duration {
		if from.Role == protocol.Checker {
			return usual(from, to) + 3*patience
		}
		return usual(from, to)
	}
	r.Filter = func(from, _ protocol.Node, frame []byte) bool {
		if m, _ := protocol.Decode(frame); from == validator && len(m.(*protocol.Check).Payments) > 0 {
			sent++
		}
		return true
	}
	if waits, _ := r.load(10 * time.Second); sent > len(waits)*5/4 {
		t.Errorf("%d requests were sent %d times", len(waits), sent)
	}
}

func TestTrapD3AValidatorLeavesACheckerThatWasWrong(t *testing.T) {
	r := newRig(t)
	_, given := r.load(time.Second)
	r.Host(validator).Do(func() { r.client.Doubt(given) })
	if _, last := r.load(time.Second); by(last) != second {
		t.Errorf("after a stamp that was not taken it uses %s", by(last))
	}
	if _, alarms := r.client.Report(); len(alarms) > 0 {
		t.Errorf("a key may have been lacking, and it names %v", alarms)
	}
	r.Host(validator).Do(func() { r.client.Doubt(protocol.NewStamp(second, protocol.Seal{})) })
	if _, alarms := r.client.Report(); !slices.Equal(alarms, []protocol.Node{second}) {
		t.Errorf("after a refusal it names %v", alarms)
	}
}

func TestWithNoCheckerEveryRequestHasOneReplyAndNoStamp(t *testing.T) {
	r := newRig(t)
	r.Cut(func(_, to protocol.Node) bool { return to.Role == protocol.Checker })
	payments, replies := slices.Repeat([][]byte{make([]byte, 300)}, 3000), 0
	r.Host(validator).Do(func() {
		r.client.Stamp(payments, nil, 1, func(stamps []protocol.Stamp) {
			if replies++; !slices.Equal(stamps, make([]protocol.Stamp, len(payments))) {
				t.Error("the reply is not all zeros")
			}
		})
	})
	if r.Run(2 * time.Second); replies != 1 {
		t.Errorf("%d replies", replies)
	}
}

func TestTrapD5ACheckerServesItsOwnSiteFirstAndBoundsEachQueue(t *testing.T) {
	r := newRig(t)
	far, flooder, modest := validator.At(3), protocol.Node{Role: protocol.Validator, Group: 1}, validator
	r.Add(far, nil)
	r.Add(flooder, nil)
	var served []protocol.Node
	r.Filter = func(from, to protocol.Node, frame []byte) bool {
		if from == first && len(frame) > len(protocol.Seal{}) {
			served = append(served, to)
		}
		return false
	}
	frame, host := protocol.Encode(&protocol.Check{ID: 1, Payments: [][]byte{bytes.Repeat([]byte{1}, 200_000)}}), r.Host(first)
	host.Do(func() {
		for _, from := range slices.Concat([]protocol.Node{far}, slices.Repeat([]protocol.Node{flooder}, 100), []protocol.Node{modest}) {
			if err := host.Process().Receive(from, frame); err != nil {
				t.Error(err)
			}
		}
	})
	r.Run(200 * time.Millisecond)
	if len(served) > 3+maxQueuedBytes/len(frame) || slices.Index(served, far) != len(served)-1 || slices.Index(served, modest) != 1 {
		t.Errorf("it served %v", served)
	}
}

func TestTrapD2ATestPaymentIsAValidPaymentOnOneWay(t *testing.T) {
	keys, _ := coinkey.Generate(rand.Reader)
	maker := TestMaker{Network: money.Network{1}, Issuer: money.GenerateKey().Owner(), Keys: keys, Owners: layout.Owners(), Homes: protocol.Homes{Founders: layout.Coordinators}}
	verifier, ways := VerifierOf(verify.NewChecker(maker.Network, maker.Issuer, keys)), map[[2]uint16]bool{}
	for _, p := range maker.Make(3, 1<<31) {
		forged := slices.Clone(p.Raw)
		forged[len(forged)-40]++
		swaps, passed := verifier([][]byte{{0}, forged, p.Raw}, nil, 8)
		if !slices.Equal(passed, []bool{false, false, true}) || verify.Sum(&swaps[0]) != verify.Sum(&p.Swap) {
			t.Fatalf("a checker passes %v, or derives another swap", passed)
		}
		others := slices.DeleteFunc(layout.Topology().Shards, func(shard uint16) bool { return shard == p.Shard })
		if layout.HomeOf(&p.Swap.Tag) != p.Coordinator || maker.Owners.Touches(&p.Swap, others) || p.Swap.Bytes() <= protocol.JumboBytes {
			t.Errorf("the payment for coordinator %d and shard %d goes another way, or is small", p.Coordinator, p.Shard)
		}
		ways[[2]uint16{p.Coordinator, p.Shard}] = true
	}
	if len(ways) != 3*layout.Coordinators {
		t.Errorf("the ways are %v", ways)
	}
}

// Bug 3000. Every request that was over 300 ms late was copied, however busy the checkers were.
func TestCheckersThatAreAllFarBehindAreSentAnEighthMoreAtMost(t *testing.T) {
	r := newRig(t)
	usual, sent := r.Latency, 0
	r.Latency = func(from, to protocol.Node) time.Duration {
		if from.Role == protocol.Checker {
			return usual(from, to) + giveUpAfter/2
		}
		return usual(from, to)
	}
	r.load(5 * time.Second)
	r.Filter = func(from, _ protocol.Node, frame []byte) bool {
		if m, _ := protocol.Decode(frame); from == validator && len(m.(*protocol.Check).Payments) > 0 {
			sent++
		}
		return true
	}
	if waits, _ := r.load(20 * time.Second); sent > len(waits)*9/8 {
		t.Errorf("%d requests were sent %d times", len(waits), sent)
	}
}

func TestALargeClustersTestPaymentsTryEveryWayAndFewAreLarge(t *testing.T) {
	keys, _ := coinkey.Generate(rand.Reader)
	layout := protocol.Layout{Coordinators: 20, Shards: 16, PartBits: 8}
	maker := TestMaker{Network: money.Network{1}, Issuer: money.GenerateKey().Owner(), Keys: keys, Owners: layout.Owners(), Homes: protocol.Homes{Founders: layout.Coordinators}}
	ways, homes, shards, large := map[[2]uint16]bool{}, map[uint16]bool{}, map[uint16]bool{}, 0
	for _, p := range maker.Make(layout.Shards, 1<<31) {
		if ways[[2]uint16{p.Coordinator, p.Shard}] = true; p.Swap.Bytes() > protocol.JumboBytes {
			homes[p.Coordinator], shards[p.Shard], large = true, true, large+1
		}
	}
	if len(ways) != layout.Coordinators*layout.Shards || len(homes) != layout.Coordinators || len(shards) != layout.Shards || large > largeTests {
		t.Errorf("%d ways are tried, and %d large payments try %d coordinators and %d shards", len(ways), large, len(homes), len(shards))
	}
	if maker.FirstShard = 19; maker.Make(1, 1<<31)[0].Shard != 3 {
		t.Error("it did not begin at the shard that it was given")
	}
}
