//go:build long || tooling

package workload

import (
	"cmp"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/money"
)

const window = 8 * time.Second

// A model is a whole cluster in two maps, on a clock of its own.
type model struct {
	random *rand.Rand
	now    time.Time
	events []event
	issuer money.PrivateKey

	coins    map[money.Coin]bool
	outcomes map[money.ID]check.Answer
	totals   check.Totals
	digest   [32]byte // of all that was submitted
	bug      string
}

type event struct {
	at time.Time
	do func()
}

func (m *model) Now() time.Time { return m.now }

func (m *model) After(d time.Duration, f func()) {
	at := m.now.Add(d)
	i, _ := slices.BinarySearchFunc(m.events, at, func(e event, at time.Time) int { return cmp.Or(e.at.Compare(at), -1) })
	m.events = slices.Insert(m.events, i, event{at, f})
}

func (m *model) later(f func()) { m.After(time.Duration(m.random.Int64N(1e8)), f) }

func (m *model) run() {
	for len(m.events) > 0 {
		e := m.events[0]
		m.now, m.events = e.at, m.events[1:]
		e.do()
	}
}

func (m *model) Submit(from Caller, p *Payment, deadline time.Time, heard, done func(check.Answer)) {
	m.digest = sha256.Sum256(append(m.digest[:], p.Raw...))
	m.later(func() {
		switch answer := m.settle(p.Raw); {
		case !deadline.IsZero() && m.now.After(deadline):
			done(check.TryAgain)
		case answer == check.TryAgain:
			m.Submit(from, p, deadline, heard, done)
		default:
			heard(answer)
			done(answer)
		}
	})
}

func (m *model) settle(raw []byte) check.Answer {
	var p money.Payment
	ref, err := p.Decode(raw)
	if err != nil || p.Verify(money.Network{}, m.issuer.Owner()) != nil && m.bug != "takes invalid payments" {
		return check.Invalid
	}
	id, absent := p.ID(), func(c money.Coin) bool { return !m.coins[c] }
	switch {
	case m.outcome(ref) != check.TryAgain || p.Expiry > m.now.Add(window).Unix():
		return m.outcome(ref)
	case slices.ContainsFunc(p.Inputs, absent) && m.bug != "spends twice":
		m.outcomes[id] = check.InputAbsent
		if m.bug == "makes the outputs of a rejected payment" {
			m.coins[p.Coin(id, 0)] = true
		}
		return check.InputAbsent
	}
	for _, c := range p.Inputs {
		delete(m.coins, c)
	}
	for i := range p.Outputs {
		m.coins[p.Coin(id, i)] = true
	}
	if p.Kind == money.Mint {
		m.totals.Minted += p.Amount
	} else {
		m.totals.Redeemed += p.Amount
	}
	if m.bug != "forgets outcomes" {
		m.outcomes[id] = check.Confirmed
	}
	return check.Confirmed
}

func (m *model) outcome(ref money.Ref) check.Answer {
	if answer, known := m.outcomes[ref.ID(money.Network{})]; known || ref.Expiry > m.now.Unix() {
		return answer
	}
	return check.Expired
}

func (m *model) Ask(_ Caller, p *Payment, heard func(check.Answer), done func()) {
	m.later(func() { heard(m.outcome(p.Ref)); done() })
}

func (m *model) LookUp(_ Caller, coins []money.Coin, heard func(int, check.CoinState), done func()) {
	m.later(func() {
		for i, c := range coins {
			if m.random.IntN(10) > 0 { // or else the answer is lost
				heard(i, map[bool]check.CoinState{true: check.Unspent, false: check.Absent}[m.coins[c]])
			}
		}
		done()
	})
}

func (m *model) Audit(_ Caller, heard func(check.Totals, bool), done func()) {
	m.later(func() {
		totals := m.totals
		for c := range m.coins {
			totals.Unspent, totals.Coins = totals.Unspent+c.Value, totals.Coins+1
		}
		heard(totals, true)
		done()
	})
}

// play runs every behaviour against a model with a bug, or with none.
func play(t *testing.T, seed uint64, bug string) (check.Report, [32]byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	m := &model{random: random, now: time.Unix(1e9, 0), issuer: money.KeyFromSeed(money.Seed{9}), outcomes: map[money.ID]check.Answer{}, bug: bug}
	authority := money.GenesisAuthority(money.Network{}, m.issuer.Owner())
	m.coins = map[money.Coin]bool{authority: true}
	population, err := fund.NewPopulation(fund.Plan{Seed: 1, Coins: fund.MinCoins})
	if err != nil {
		t.Fatal(err)
	}
	header := check.Header{Start: m.now, DoubtLimit: 10 * time.Second, Opening: check.Totals{Coins: 1}}
	checker, holders := check.New(header), slices.Collect(population.Holders(0, 8))
	g := New(Config{
		Cluster: m, Random: random, Expiry: func() int64 { return m.now.Add(window / 2).Unix() }, AdmissionWindow: window, BothFormats: true,
		Signer: population.NewSigner(seed), Payees: append(holders[:4:4], TwoOfThree), Merchants: holders[4:],
		Issuer: m.issuer.Owner(), IssuerKeys: []money.PrivateKey{m.issuer},
		History: check.NewRecorder(header, m.Now, checker), Remembered: 100, Stagger: time.Duration(seed%2) * 200 * time.Millisecond,
	})
	g.AddAuthority(authority)
	behaviours := []Behaviour{
		WalkAway, PayEarly, SpendAnyCoin, Mint, MintOnAnyAuthority, Redeem(2), AuditAmidIssuing, Cheat, Cheat,
		Named["payday"], Named["conflict"], Named["pairs"],
	}
	for _, entry := range Chaos {
		behaviours = append(behaviours, entry.Behaviour)
	}
	traffic := func(*Action) {
		for i := range 20 * len(behaviours) {
			m.After(time.Duration(i)*20*time.Millisecond, func() { g.Start(behaviours[i%len(behaviours)], time.Time{}, nil) })
		}
	}
	for _, b := range []Behaviour{MintCoins(500), traffic, Probe, FinalReads(50)} {
		g.Start(b, time.Time{}, nil)
		if m.run(); g.Active() > 0 {
			t.Fatalf("%d actions never ended", g.Active())
		}
	}
	return checker.Finish(), m.digest
}

func TestEveryBehaviourPassesOnAnHonestClusterAndRepeatsFromItsSeed(t *testing.T) {
	for seed := range uint64(4) {
		r, digest := play(t, seed, "")
		if r.Violations > 0 || min(r.Confirmed, r.Rejected, r.Expired, r.Invalid, r.Repeats, r.Lookups, r.Audits) < 2 {
			t.Errorf("seed %d: %v", seed, r)
		}
		if _, again := play(t, seed, ""); again != digest {
			t.Errorf("seed %d gave other payments the second time", seed)
		}
	}
}

func TestTheTrafficShowsAClustersBugs(t *testing.T) {
	for bug, rule := range map[string]check.Rule{
		"takes invalid payments":                  check.BadRefused,
		"spends twice":                            check.SpentOnce,
		"makes the outputs of a rejected payment": check.AllOrNothing,
		"forgets outcomes":                        check.Final,
	} {
		if r, _ := play(t, 1, bug); r.Broken[rule] == 0 {
			t.Errorf("a cluster that %s: %v", bug, r)
		}
	}
}
