//go:build long

package attack

import (
	"log/slog"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/transport"
	"kestrel.example/kestrel/money"
)

// Only site d's audits leave out site e. The thief there fills the coordinator's queue of requests for the length of d's turn, so that
// d's audit begins in the next. It must then still leave out e, or else not finish, since only that makes KestrelSiteAuditOverdue fire.
func TestAStolenValidatorCannotDelayItsWayIntoTheAuditThatLeavesItOut(t *testing.T) {
	const every, made = 2 * time.Second, 1e15
	r := startDirect(t, cluster.Plan{Layout: small, Tunables: cluster.Tunables{AuditEverySeconds: int64(every.Seconds())}})
	coin, self := r.mint(money.GenerateKey().Owner(), 1, 1000)[0], protocol.Node{Role: protocol.Validator, Site: 4}
	r.Kill(self)
	f := &falseReader{self: self, askers: map[protocol.TallyAsk]protocol.Node{}, lies: map[uint64]protocol.TallyAsk{}}
	f.mu.Lock()
	f.forger = forger{thief{Transport: must(transport.Open(transport.Config{
		Cluster: r.Config, Self: self, Credential: must(r.Config.NodeCredential(self)), Log: slog.New(slog.DiscardHandler), Deliver: func(from protocol.Node, frame []byte) {
			if protocol.KindOf(frame) != protocol.KindAuditBegun {
				f.receive(from, frame)
			}
		},
	}))}, r, must(r.Config.CoinKeys(self)).NewHasher(), money.GenerateKey()}
	swap := f.swap([]protocol.Hash{must(f.hasher.Hash(&coin))}, coin.Value+made)
	f.mu.Unlock()
	defer f.thief.Close()

	round := time.Now().Truncate(protocol.Sites * every).Add(protocol.Sites * every)
	time.Sleep(time.Until(round.Add(every / 2))) // between two audits
	f.mu.Lock()
	f.hidden = made
	f.Send(coordinatorB, protocol.Encode(&protocol.Submit{Swaps: []protocol.Swap{swap}}))
	f.mu.Unlock()
	if time.Sleep(every / 4); must(r.c.Coins(t.Context(), coin))[0] != api.CoinState_COIN_STATE_ABSENT {
		t.Fatal("it made no money, so this shows nothing")
	}

	toAll := func(message func(nonce uint64) protocol.Message) {
		for nonce := range uint64(256) {
			f.Send(coordinatorB, protocol.Encode(message(1<<40+nonce)))
		}
	}
	for turn := round.Add(3 * every); turn.Before(round.Add(3 * protocol.Sites * every)); turn = turn.Add(protocol.Sites * every) {
		for time.Sleep(time.Until(turn.Add(-every / 2))); time.Since(turn) < every+every/10; time.Sleep(every / 10) {
			toAll(func(nonce uint64) protocol.Message { return &protocol.AuditBegin{Nonce: nonce} })
		}
		toAll(func(nonce uint64) protocol.Message { return &protocol.AuditEnd{Nonce: nonce} })
	}
	time.Sleep(every)
	var finished bool
	for _, report := range r.Reports(t.Context()) {
		if v := report.Validator; v != nil && v.AuditMismatches > 0 {
			return
		} else if v != nil && report.Node.Site == 3 {
			finished = v.LastAudit != nil && v.LastAudit.At.After(round.Add(every))
		}
	}
	if finished {
		t.Error("10^15 was made, every audit has balanced, and site d has finished audits, so no alert fires")
	}
}
