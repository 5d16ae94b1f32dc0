package gateway

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/validator/audit"
)

// auditRetryPause gives a group the time to replace a leader that the audit has lost.
const auditRetryPause = timing.Failover

// An auditor runs audits, on demand and on schedule, and remembers the last.
type auditor struct {
	core Core
	log  *slog.Logger
	site protocol.Site

	mu         sync.Mutex
	last       *api.Audit
	mismatches uint64
	lastTurn   time.Time // when an audit last left out the next site, as those of this site's turns do
}

func (a *auditor) RunAudit(ctx context.Context, _ *connect.Request[api.RunAuditRequest]) (*connect.Response[api.RunAuditResponse], error) {
	call := callOf(ctx)
	call.endBy(time.Time{}) // its body has been read, and an audit may rightly take minutes
	result, err := a.run(ctx)
	call.endBy(time.Now().Add(silenceTimeout))
	if err != nil {
		return nil, refusal(connect.CodeUnavailable, "the audit did not finish (%w): try again", err)
	}
	return connect.NewResponse(&api.RunAuditResponse{Audit: result}), nil
}

func (a *auditor) LastAudit(context.Context, *connect.Request[api.LastAuditRequest]) (*connect.Response[api.LastAuditResponse], error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return connect.NewResponse(&api.LastAuditResponse{Audit: a.last}), nil
}

// run waits for an audit, whose result is recorded even if ctx ends first.
func (a *auditor) run(ctx context.Context) (*api.Audit, error) {
	finished, failed := make(chan *api.Audit, 1), make(chan error, 1)
	a.core.Audit(func(result audit.Result, err error) {
		if err != nil {
			failed <- err
		} else {
			finished <- a.record(result)
		}
	})
	select {
	case result := <-finished:
		return result, nil
	case err := <-failed:
		return nil, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (a *auditor) record(r audit.Result) *api.Audit {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r.LeftOut == (a.site+1)%protocol.Sites {
		a.lastTurn = time.Now()
	}
	if a.last != nil && a.last.Number == r.Number {
		return a.last // its callers shared one audit
	}
	a.last = &api.Audit{
		Number:           r.Number,
		Balanced:         r.Balanced(),
		UnspentValue:     r.Unspent.Value.Big().String(),
		Minted:           r.Minted.Big().String(),
		Redeemed:         r.Redeemed.Big().String(),
		Coins:            r.Unspent.Coins,
		WorthlessCoins:   r.Unspent.Worthless,
		UnreadableHashes: r.Unspent.Unreadable,
		TookMs:           r.Took.Milliseconds(),
		FinishedAt:       time.Now().Unix(),
	}
	log := a.log.With("number", r.Number, "unspent", a.last.UnspentValue, "minted", a.last.Minted,
		"redeemed", a.last.Redeemed, "coins", r.Unspent.Coins, "took", r.Took)
	if r.Balanced() {
		log.Info("the audit balances")
	} else {
		a.mismatches++
		log.Error("the audit does not balance", "worthless", r.Unspent.Worthless, "unreadable", r.Unspent.Unreadable, "doubt", r.Doubt)
	}
	return a.last
}

// keepSchedule runs this validator's share of the scheduled audits until ctx ends.
// A site's turns fall to the validator with the lowest number that the map has at the time.
func (a *auditor) keepSchedule(ctx context.Context, c *cluster.Cluster, self protocol.Node, every time.Duration) {
	if every < 0 {
		return
	}
	for sleep.Until(ctx, nextTurn(time.Now(), self.Site, every)) {
		if c.Map().InService()[0].At(self.Site) != self {
			continue
		}
		turn, endTurn := context.WithTimeout(ctx, every)
		a.runUntilDone(turn)
		endTurn()
	}
}

// nextTurn returns when a site is next to audit. The sites take turns by their
// own clocks, with no leader to lose: a lost site costs only its own turns.
func nextTurn(now time.Time, site protocol.Site, every time.Duration) time.Time {
	every = min(every, math.MaxInt64/protocol.Sites) // 58 years, beyond which a round would overflow
	round := every * protocol.Sites
	turn := now.Truncate(round).Add(time.Duration(site) * every)
	if !turn.After(now) {
		turn = turn.Add(round)
	}
	return turn
}

func (a *auditor) runUntilDone(ctx context.Context) {
	for {
		_, err := a.run(ctx)
		if err == nil || ctx.Err() != nil {
			return
		}
		a.log.Warn("a scheduled audit did not finish", "err", err)
		if !sleep.For(ctx, auditRetryPause) {
			return
		}
	}
}

func (a *auditor) report() (last *health.Audit, mismatches uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if l := a.last; l != nil {
		last = &health.Audit{
			Number: l.Number, At: time.Unix(l.FinishedAt, 0), TookMS: l.TookMs, Balanced: l.Balanced,
			Unspent: l.UnspentValue, Minted: l.Minted, Redeemed: l.Redeemed, Coins: l.Coins, LastTurn: a.lastTurn,
		}
	}
	return last, a.mismatches
}
