package restore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/shard"
	"kestrel.example/kestrel/money"
)

const (
	audit   = 5
	logTime = 1000
)

type hashes = []protocol.Hash

// A scene is evidence that is written by hand. Each payment's inputs are at shard 0, and its outputs at shard 1.
type scene struct {
	*evidence
	t         *testing.T
	authority protocol.Hash
	made      uint16
	chosen    []money.ID
}

func newScene(t *testing.T) *scene {
	keys, err := coinkey.Generate(rand.NewChaCha8([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	log := &homeLog{time: logTime, atBase: map[protocol.Tag]protocol.Answer{}, admitted: map[protocol.Tag]bool{}}
	s := &scene{t: t, evidence: &evidence{ledger: newLedger(2, keys), parts: map[partName]*part{}, homes: protocol.Homes{Founders: 1}, logs: map[uint16]*homeLog{0: log}}}
	t.Cleanup(s.ledger.coins.Close)
	s.authority = s.inCut(0)
	return s
}

func (s *scene) coin(value uint64) protocol.Hash {
	s.made++
	h, err := s.ledger.hasher.Hash(&money.Coin{Index: s.made, Output: money.Output{Owner: money.PublicKey{1}.Owner(), Value: value}})
	if err != nil {
		s.t.Fatal(err)
	}
	return h
}

func (s *scene) inCut(value uint64) protocol.Hash {
	h := s.coin(value)
	s.ledger.coins.Add(&h)
	s.ledger.minted.Lo += value
	return h
}

func (s *scene) swap(inputs hashes, values ...uint64) protocol.Swap {
	swap := protocol.Swap{Ref: protocol.Ref{Tag: protocol.Tag(new(s.coin(1))[:]), Expiry: logTime + 10}, Inputs: inputs}
	for _, value := range values {
		swap.Outputs = append(swap.Outputs, s.coin(value))
	}
	return swap
}

// A logged is a payment in a batch of its own, with yes votes and no Decide.
type logged struct {
	*coordinator.Attempt
	parts [2]*part
	names [2]partName
}

func (s *scene) log(swap protocol.Swap) logged {
	a := admit{batch: protocol.BatchID{Term: 1, Sequence: uint64(len(s.parts) + int(s.made)<<16)}, attempts: []coordinator.Attempt{{Ref: swap.Ref, Order: swap.Order, Undecided: true}}}
	l := logged{Attempt: &a.attempts[0]}
	for i, share := range []protocol.Share{{Inputs: swap.Inputs}, {Outputs: swap.Outputs}} {
		a.shards = append(a.shards, shardAttempts{uint16(i), []uint32{0}})
		l.names[i] = partName{0, uint16(i), a.batch}
		l.parts[i] = &part{shard.Voted{Shares: []protocol.Share{share}, Votes: []protocol.Vote{protocol.Yes}, Number: audit}, make([]resolution, 1)}
		s.parts[l.names[i]] = l.parts[i]
	}
	s.admits = append(s.admits, a)
	return l
}

func (l logged) confirm(number uint64) logged {
	l.Undecided, l.Confirmed, l.Number = false, true, number
	return l
}

func (s *scene) claim(swap protocol.Swap) *claim {
	c := &claim{payment: payment{Swap: swap}}
	copy(c.id[:], swap.Tag[:])
	s.claims = append(s.claims, c)
	return c
}

func (s *scene) restore() (plan Plan) {
	s.t.Helper()
	j := s.join(audit)
	redo := s.screen(j, logTime+300, s.chosen)
	s.ledger.redo(redo)
	if plan.report(s.evidence, j, redo); !plan.Coins.Balances(plan.NowMinted, plan.NowRedeemed) {
		s.t.Fatalf("the ledger holds %+v of %v less %v", plan.Coins, plan.NowMinted, plan.NowRedeemed)
	}
	return plan
}

func (s *scene) has(h protocol.Hash) bool {
	_, found := s.ledger.coins.Find(&h)
	return found
}

func TestWhatTheLogsProve(t *testing.T) {
	for name, test := range map[string]struct {
		change       func(*scene, logged)
		redone, lost int
	}{
		"yes votes alone":          {func(*scene, logged) {}, 1, 0},
		"a Decide, against a vote": {func(_ *scene, l logged) { l.confirm(audit).parts[0].Votes[0] = protocol.Absent }, 1, 0},
		"a Resolve, against a vote": {func(_ *scene, l logged) {
			l.parts[0].Votes[0], l.parts[1].resolutions[0] = protocol.Busy, resolution{true, true, audit}
		}, 1, 0},
		"one vote after the marker":      {func(_ *scene, l logged) { l.parts[0].Number-- }, 1, 0},
		"both votes before the marker":   {func(_ *scene, l logged) { l.parts[0].Number--; l.parts[1].Number-- }, 0, 0},
		"a Decide in the cut":            {func(_ *scene, l logged) { l.confirm(audit - 1) }, 0, 0},
		"a vote that is not yes":         {func(_ *scene, l logged) { l.parts[1].Votes[0] = protocol.Busy }, 0, 0},
		"a rejection, against yes votes": {func(_ *scene, l logged) { l.Undecided, l.Rejected = false, true }, 0, 0},
		"a retry, against yes votes":     {func(_ *scene, l logged) { l.Undecided = false }, 0, 0},
		"a share that was undone":        {func(_ *scene, l logged) { l.parts[0].resolutions[0].made = true }, 0, 0},
		"a vote that is lost":            {func(s *scene, l logged) { delete(s.parts, l.names[1]) }, 0, 0},
		"a confirmed share that is lost": {func(s *scene, l logged) { delete(s.parts, l.confirm(audit).names[1]) }, 0, 1},
		"a lost share, and yet it balances": {func(s *scene, l logged) {
			l.confirm(audit)
			s.admits[0].shards = append(s.admits[0].shards, shardAttempts{2, []uint32{0}})
		}, 0, 1},
	} {
		s := newScene(t)
		test.change(s, s.log(s.swap(hashes{s.inCut(10)}, 10)))
		if plan := s.restore(); plan.Redone != test.redone || len(plan.Lost) != test.lost {
			t.Errorf("%s: %d are redone, and %v lost", name, plan.Redone, plan.Lost)
		}
	}
}

func TestNoConfirmationMakesMoney(t *testing.T) {
	mint := func(s *scene, amount uint64, swap protocol.Swap) {
		swap.Order = []byte{1}
		s.log(swap).confirm(audit)
		s.admits[len(s.admits)-1].changes = map[uint32]*protocol.Supply{0: {Minted: protocol.Sum{Lo: amount}}}
	}
	for name, test := range map[string]struct {
		log func(s *scene, coin protocol.Hash)
		why Verdict
	}{
		"more out than in":   {func(s *scene, c protocol.Hash) { s.log(s.swap(hashes{c}, 11)) }, Unbalanced},
		"less out than in":   {func(s *scene, c protocol.Hash) { s.log(s.swap(hashes{c}, 9)) }, Unbalanced},
		"an input twice":     {func(s *scene, c protocol.Hash) { s.log(s.swap(hashes{c, c}, 20)) }, LacksAnInput},
		"a coin spent twice": {func(s *scene, c protocol.Hash) { s.log(s.swap(hashes{c}, 10)); s.log(s.swap(hashes{c}, 10)) }, LacksAnInput},
		"a second authority": {func(s *scene, c protocol.Hash) { s.log(s.swap(hashes{c}, 10, 0)) }, Unbalanced},
		"no authority":       {func(s *scene, c protocol.Hash) { s.log(s.swap(hashes{c, s.authority}, 10)) }, Unbalanced},
		"an output that exists": {func(s *scene, c protocol.Hash) {
			s.log(protocol.Swap{Inputs: hashes{c}, Outputs: hashes{s.inCut(10)}})
		}, OutputExists},
		"an output twice": {func(s *scene, c protocol.Hash) {
			s.log(protocol.Swap{Inputs: hashes{c}, Outputs: slices.Repeat(hashes{s.coin(5)}, 2)})
		}, OutputExists},
		"an unreadable output": {func(s *scene, c protocol.Hash) {
			s.log(protocol.Swap{Inputs: hashes{c}, Outputs: hashes{s.coin(10), {24: 0xff}}})
		}, Unbalanced},
		"a sum that passes 64 bits": {func(s *scene, c protocol.Hash) {
			s.log(s.swap(hashes{c}, append(slices.Repeat([]uint64{money.MaxValue}, 1<<64/(money.MaxValue+1)), 10+1<<64/(money.MaxValue+1))...))
		}, Unbalanced},
		"an order that is not checked": {func(s *scene, c protocol.Hash) {
			swap := s.swap(hashes{s.authority}, 0, 5)
			swap.Order = []byte{1}
			s.log(swap)
		}, Unchecked},
		"more than the order": {func(s *scene, c protocol.Hash) { mint(s, 5, s.swap(hashes{s.authority}, 0, 6)) }, Unbalanced},
		"an order twice": {func(s *scene, c protocol.Hash) {
			first := s.swap(hashes{s.authority}, 0, 5)
			again := s.swap(first.Outputs[:1], 0, 5)
			again.Ref = first.Ref
			mint(s, 5, first)
			mint(s, 5, again)
		}, Unchecked},
	} {
		s := newScene(t)
		test.log(s, s.inCut(10))
		if lost := s.restore().Lost; len(lost) != 1 || lost[0].Why != test.why {
			t.Errorf("%s: the losses are %v", name, lost)
		}
	}
}

func TestAClaimOnlyFillsAGap(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*scene, *claim)
		want   Verdict
	}{
		"the log ends before it":  {func(*scene, *claim) {}, Redone},
		"it is logged":            {func(s *scene, c *claim) { s.log(c.Swap) }, Redone},
		"it is in the cut":        {func(s *scene, c *claim) { s.log(c.Swap).confirm(audit - 1) }, InTheCut},
		"it is rejected":          {func(s *scene, c *claim) { l := s.log(c.Swap); l.Undecided, l.Rejected = false, true }, Rejected},
		"it was rejected":         {func(s *scene, c *claim) { s.logs[0].atBase[c.Tag] = protocol.InputAbsent }, Rejected},
		"it is old":               {func(s *scene, c *claim) { s.logs[0].atBase[c.Tag] = protocol.Pruned }, BeforeTheBase},
		"it is too late":          {func(_ *scene, c *claim) { c.Expiry = logTime + 301 }, TooLate},
		"it has expired":          {func(_ *scene, c *claim) { c.Expiry = logTime - 1 }, NeverAdmitted},
		"it was admitted in time": {func(s *scene, c *claim) { c.Expiry, s.logs[0].admitted[c.Tag] = logTime-1, true }, Redone},
		"a rival has yes votes":   {func(s *scene, c *claim) { s.log(s.swap(c.Inputs, 10)) }, RivalOfProven},
		"a rival's share is kept": {func(s *scene, c *claim) {
			s.log(s.swap(c.Inputs, 10)).parts[0].resolutions[0] = resolution{true, true, audit}
			s.admits = nil
		}, RivalOfProven},
		"a rival is claimed": {func(s *scene, c *claim) { s.claim(s.swap(c.Inputs, 10)) }, RivalOfAClaim},
		"it is chosen":       {func(s *scene, c *claim) { s.claim(s.swap(c.Inputs, 10)); s.chosen = []money.ID{c.id} }, Redone},
		"both are chosen":    {func(s *scene, c *claim) { s.chosen = []money.ID{c.id, s.claim(s.swap(c.Inputs, 10)).id} }, RivalOfAClaim},
		"its grandchild is logged": {func(s *scene, c *claim) {
			s.claim(s.swap(c.Inputs, 10))
			s.log(s.swap(s.claim(s.swap(c.Outputs, 10)).Outputs, 10))
		}, Redone},
		"it is an order": {func(_ *scene, c *claim) { c.Order, c.change = []byte{1}, new(protocol.Supply) }, UnchosenOrder},
	} {
		s := newScene(t)
		c := s.claim(s.swap(hashes{s.inCut(10)}, 10))
		test.change(s, c)
		if s.restore(); c.result() != test.want {
			t.Errorf("%s: the verdict is %q", name, c.result())
		}
	}
}

// Each history is restored with no claims, with the true ones, with false ones, and with both.
func TestTrueClaimsRecoverAllAndFalseOnesCostNoProvenPayment(t *testing.T) {
	for seed := range uint64(50) {
		restore := func(withTrue, withFalse bool) (provenLost int, whole bool) {
			s, random := newScene(t), rand.New(rand.NewPCG(seed, 0))
			var unspent hashes
			for range 20 {
				unspent = append(unspent, s.inCut(10))
			}
			var claims []protocol.Swap
			for range 100 {
				random.Shuffle(len(unspent), func(i, j int) { unspent[i], unspent[j] = unspent[j], unspent[i] })
				n := 1 + random.IntN(2)
				swap, rival := s.swap(slices.Clone(unspent[:n]), slices.Repeat([]uint64{10}, n)...), s.swap(hashes{unspent[0]}, 10)
				copy(unspent, swap.Outputs)
				switch random.IntN(12) {
				case 0: // no log has it
				case 1:
					l := s.log(swap).confirm(audit)
					delete(s.parts, l.names[random.IntN(2)])
				default:
					s.log(swap)
				}
				if lies := random.IntN(3) == 0; withFalse && lies {
					claims = append(claims, rival)
				}
				if withTrue {
					claims = append(claims, swap)
				}
			}
			random.Shuffle(len(s.admits), func(i, j int) { s.admits[i], s.admits[j] = s.admits[j], s.admits[i] })
			for _, swap := range slices.Backward(claims) {
				s.claim(swap)
			}
			plan := s.restore()
			return len(plan.Lost), !slices.ContainsFunc(unspent, func(h protocol.Hash) bool { return !s.has(h) })
		}
		silent, _ := restore(false, false)
		lied, _ := restore(false, true)
		honest, whole := restore(true, false)
		both, _ := restore(true, true)
		if !whole || honest != 0 || lied > silent || both > silent {
			t.Errorf("seed %d: proven payments lost: %d in silence, %d with false claims, %d with true ones (whole: %t), %d with both", seed, silent, lied, honest, whole, both)
		}
	}
}

func TestACutCountsAHashThatWasPutBackOnce(t *testing.T) {
	s := newScene(t)
	back, spent, staged := s.coin(1), s.coin(2), s.coin(3)
	if err := s.ledger.addCut(shard.CutRange{Plus: table.Bytes(hashes{back, spent, back, staged}), Minus: table.Bytes(hashes{staged, back})}); err != nil || !s.has(back) || !s.has(spent) || s.has(staged) {
		t.Errorf("it gives %v", err)
	}
	if s.ledger.addCut(shard.CutRange{Plus: table.Bytes(hashes{back})}) == nil || s.ledger.addCut(shard.CutRange{Minus: table.Bytes(hashes{staged})}) == nil {
		t.Error("a coin was taken twice, or one that is not there was left out")
	}
}
