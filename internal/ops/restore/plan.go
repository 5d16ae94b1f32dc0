package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/verify"
	"kestrel.example/kestrel/money"
)

// claimsAtOnce is how many claims' signatures are checked together.
const claimsAtOnce = 256

// Options say what a restore starts from.
type Options struct {
	Store    backup.Reader
	Cluster  *cluster.Cluster
	Keys     *coinkey.Keys
	Base     uint64 // 0: the newest
	Claims   []Claims
	Chosen   []money.ID // claims that the operator has reason to believe
	Now      time.Time
	Progress func(string)
}

// A Plan says what a restore would keep, and what it would lose.
type Plan struct {
	backup.Verified
	Redone int    // payments, from the logs and from claims
	Lost   []Loss // proven payments that are not redone
	// Unclaimed counts the shares that a shard kept, of payments that no coordinator's log has and that nobody has claimed.
	Unclaimed int
	Claims    []Judged // in the order given

	Coins                  protocol.Tally
	NowMinted, NowRedeemed protocol.Sum
}

// A Loss is a payment that may have been answered "confirmed", and will not have happened.
type Loss struct {
	Ref protocol.Ref
	Why Verdict
}

// Judged is one provider's claim of one payment.
type Judged struct {
	Provider string   `json:"provider"`
	ID       money.ID `json:"id"` // zero if the payment does not decode
	Verdict  Verdict  `json:"verdict"`

	claim *claim
}

// MakePlan replays a store, and redoes its payments and the claims in memory. It changes nothing.
func MakePlan(ctx context.Context, o Options) (plan Plan, err error) {
	genesis := &o.Cluster.Genesis
	e := &evidence{
		ledger: newLedger(genesis.PartBits, o.Keys), parts: map[partName]*part{}, logs: map[uint16]*homeLog{}, homes: protocol.Homes{Founders: genesis.Coordinators},
	}
	defer e.ledger.coins.Close()
	o.Progress("checking the claims")
	plan.Claims = e.addClaims(verify.NewChecker(genesis.Network, genesis.Issuer(), o.Keys), o.Claims)
	for _, id := range o.Chosen {
		if !slices.ContainsFunc(e.claims, func(c *claim) bool { return c.id == id }) {
			return plan, fmt.Errorf("%s is chosen, but no provider has a valid claim of it", id)
		}
	}
	plan.Verified, err = backup.Follow(ctx, o.Store, o.Cluster, o.Keys, o.Base, o.Progress, e)
	if err != nil || !plan.Replays || e.err != nil {
		return plan, errors.Join(append(plan.Problems, err, e.err)...)
	}

	o.Progress("redoing the payments")
	e.ledger.minted, e.ledger.redeemed = plan.Minted, plan.Redeemed
	latest := o.Now.Unix()
	for _, log := range e.logs {
		latest = max(latest, log.time)
	}
	j := e.join(plan.Audit)
	redo := e.screen(j, latest+genesis.AdmissionWindowSeconds, o.Chosen)
	e.ledger.redo(redo)
	plan.report(e, j, redo)
	if !plan.Coins.Balances(plan.NowMinted, plan.NowRedeemed) {
		panic("restore: the ledger does not balance after the redo")
	}
	return plan, nil
}

// addClaims keeps each valid payment once, however many providers claim it, and in whatever encodings.
func (e *evidence) addClaims(checker *verify.Checker, files []Claims) (judged []Judged) {
	byID := map[money.ID]*claim{}
	for _, file := range files {
		for raws := range slices.Chunk(file.Payments, claimsAtOnce) {
			var queued []int
			checker.AddAll(raws, func(_ int, r *verify.Reduced) bool {
				if r.Err == nil {
					queued = append(queued, len(judged))
				}
				judged = append(judged, Judged{Provider: file.Provider, ID: r.ID, Verdict: InvalidPayment})
				return true
			})
			swaps, passed := checker.Verify(claimsAtOnce)
			for i, good := range passed {
				if !good {
					continue
				}
				j := &judged[queued[i]]
				if byID[j.ID] == nil {
					byID[j.ID] = &claim{payment: payment{Swap: swaps[0]}, id: j.ID}
					e.claims = append(e.claims, byID[j.ID])
				}
				j.claim, swaps = byID[j.ID], swaps[1:]
			}
		}
	}
	return judged
}

func (plan *Plan) report(e *evidence, j joined, redo []*payment) {
	for _, p := range redo {
		if p.verdict == Redone {
			plan.Redone++
		}
	}
	supplied, claimedHashes := map[protocol.Tag]bool{}, map[protocol.Hash]bool{}
	for _, c := range e.claims {
		if !c.proven || c.logged != nil {
			continue
		}
		if supplied[c.Tag] = true; c.verdict != Redone {
			plan.Lost = append(plan.Lost, Loss{c.Ref, c.verdict})
		}
		for _, h := range slices.Concat(c.Inputs, c.Outputs) {
			claimedHashes[h] = true
		}
	}
	for _, p := range j.proven {
		if p.verdict != Redone && !supplied[p.Tag] {
			plan.Lost = append(plan.Lost, Loss{p.Ref, p.verdict})
		}
	}
	for _, share := range j.kept {
		if slices.ContainsFunc(slices.Concat(share.Inputs, share.Outputs), func(h protocol.Hash) bool { return !claimedHashes[h] }) {
			plan.Unclaimed++
		}
	}
	for i, judged := range plan.Claims {
		if judged.claim != nil {
			plan.Claims[i].Verdict = judged.claim.result()
		}
	}
	plan.Coins, plan.NowMinted, plan.NowRedeemed = e.ledger.tally(), e.ledger.minted, e.ledger.redeemed
}
