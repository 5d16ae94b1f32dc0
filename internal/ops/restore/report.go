package restore

import (
	"encoding/hex"
	"slices"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/money"
)

// A Report says what a restored ledger has, and what it lacks.
type Report struct {
	Redone   int              `json:"redone"` // payments since the cut
	Coins    int64            `json:"coins"`
	Supply   money.JSONAmount `json:"supply"` // the value of those
	Minted   money.JSONAmount `json:"minted"`
	Redeemed money.JSONAmount `json:"redeemed"`
	Issuer   money.Owner      `json:"issuer"` // who has the authority coin
	Orders   []OrderReport    `json:"orders"` // of the issuer's, among those redone

	// Lost are the proven payments that cannot be redone.
	Lost []PaymentReport `json:"lost"`
	// UnclaimedShares are what shards have of confirmed payments that neither their homes' logs nor any claim has.
	UnclaimedShares []PaymentReport `json:"unclaimed_shares"`
	// Span has the expiries of all payments that may be lost, known or not. It is empty if none is.
	Span    protocol.Span `json:"span"`
	LogTime int64         `json:"log_time"` // that the new cluster starts at
	// Opens is when it may start, by the hosts' clocks.
	Opens int64 `json:"opens"`
	// Level is the new cluster's: the highest that any of the old one's maps or logs had reached.
	Level release.Level `json:"cluster_level"`
	// ClaimsSince is the Unix time from which claims are needed, if Span is not empty.
	ClaimsSince int64 `json:"claims_since"`
	// UnclaimedStores are then the wallet files whose last payments may be lost. The cluster does not know whose they are.
	UnclaimedStores []StoreReport `json:"unclaimed_stores"`

	// OnOneSitesWord lists, under each retired replica, the proven payments that rest on entries which no other site has.
	OnOneSitesWord map[protocol.Node][]PaymentReport `json:"on_one_sites_word"`

	// Providers counts every claim. Claims lists those to which the logs gave no outcome.
	Providers map[string]map[Verdict]int `json:"providers"`
	Claims    []ClaimReport              `json:"claims"`
}

// A PaymentReport is what the logs know of a payment, which does not include its id.
type PaymentReport struct {
	Tag     string           `json:"tag,omitempty"`
	Expiry  int64            `json:"expiry,omitempty"`
	Inputs  money.JSONAmount `json:"inputs"` // the value of those that are known
	Outputs money.JSONAmount `json:"outputs"`
	Verdict Verdict          `json:"verdict,omitempty"`
}

// A ClaimReport says what has become of a claim.
type ClaimReport struct {
	ID         string   `json:"id"`
	Providers  []string `json:"providers"`
	Proven     bool     `json:"proven"`
	Confirmed  bool     `json:"confirmed"` // by a provider's word
	Order      bool     `json:"order"`     // of the issuer's
	Succession bool     `json:"succession"`
	PaymentReport
}

// A StoreReport names a wallet's store that has taken a turn which no claim has reached.
type StoreReport struct {
	Store string `json:"store"` // as its `kestrel wallet claims` prints it
	// Outdated says that it has given claims, but from an old copy or too soon.
	Outdated bool `json:"outdated"`
}

// An OrderReport is for comparing with the issuer's books.
type OrderReport struct {
	ID       string           `json:"id"`
	Minted   money.JSONAmount `json:"minted"`
	Redeemed money.JSONAmount `json:"redeemed"`
}

func amount(s protocol.Sum) money.JSONAmount {
	if s.Hi == 0 {
		return money.JSONAmountOf(s.Lo)
	}
	return money.JSONAmount(s.Big().String())
}

func (r *Report) count(provider string, verdict Verdict, count int) {
	if r.Providers == nil {
		r.Providers = map[string]map[Verdict]int{}
	}
	if r.Providers[provider] == nil {
		r.Providers[provider] = map[Verdict]int{}
	}
	r.Providers[provider][verdict] += count
}

func (p *payment) report(hasher *coinkey.Hasher) PaymentReport {
	var in, out protocol.Tally
	values := hasher.AppendValues(nil, p.hashes)
	addUp(&in, values[:p.ins])
	addUp(&out, values[p.ins:])
	r := PaymentReport{Expiry: p.Expiry, Inputs: amount(in.Value), Outputs: amount(out.Value), Verdict: p.verdict}
	if p.Tag != (protocol.Tag{}) {
		r.Tag = hex.EncodeToString(p.Tag[:])
	}
	return r
}

func (p *payment) isSuccession() bool {
	var order money.Payment
	_, err := order.Decode(p.orderBytes())
	return err == nil && order.Kind == money.Succession
}

func (w *Ledger) noteOrder(o *coordinator.Order) {
	var p money.Payment
	ref, _ := p.Decode(o.Bytes) // its home has
	w.Report.Orders = append(w.Report.Orders, OrderReport{ref.ID(p.Network).String(), amount(o.Change.Minted), amount(o.Change.Redeemed)})
}

// issuer returns the owner of the authority coin. The homes know every one that a succession, or a later order, has left.
func (w *Ledger) issuer(hasher *coinkey.Hasher) money.Owner {
	for _, h := range w.homes {
		for _, text := range h.Authorities() {
			left, unread := money.DecodeAuthority(text)
			hash, err := hasher.Hash(&left.Coin)
			if _, unspent := w.coins.Find(&hash); unspent && unread == nil && err == nil {
				return left.Coin.Owner
			}
		}
	}
	return w.Machines.Issuer.Owner
}

// noteDoubts lists the payments of a step whose Admit, or one of whose Prepares, is one replica's word.
func (w *Ledger) noteDoubts(s *step) {
	note := func(keeper protocol.Node, touches func(*payment) bool) {
		if w.Report.OnOneSitesWord == nil {
			w.Report.OnOneSitesWord = map[protocol.Node][]PaymentReport{}
		}
		hasher := w.Keys.NewHasher()
		for i := range s.proven {
			if p := &s.proven[i]; touches(p) {
				w.Report.OnOneSitesWord[keeper] = append(w.Report.OnOneSitesWord[keeper], p.report(hasher))
			}
		}
	}
	if s.batch.Doubted {
		note(s.home.log.Keeper, func(*payment) bool { return true })
	}
	for i, part := range s.parts {
		if part == nil || !part.Doubted {
			continue
		}
		of, touching := s.batch.Parts[i], map[protocol.Tag]bool{}
		for _, attempt := range of.Attempts {
			touching[s.batch.Refs[attempt].Tag] = true
		}
		log := slices.IndexFunc(w.Logs, func(l *Log) bool { return l.Group == backup.Group{Role: protocol.Shard, Number: of.Shard} })
		note(w.Logs[log].Keeper, func(p *payment) bool { return touching[p.Tag] })
	}
}

// describe fills in what is lost, and what became of the claims.
func (w *Ledger) describe(claims []*claim) {
	r, hasher, claimed := &w.Report, w.Keys.NewHasher(), map[held]bool{}
	r.Issuer = w.issuer(hasher)
	for _, c := range claims {
		told := ClaimReport{c.id.String(), c.providers, c.proven, c.asserted, c.order != nil, c.isSuccession(), c.report(hasher)}
		told.Verdict = c.result()
		r.Claims = append(r.Claims, told)
		for _, provider := range c.providers {
			r.count(provider, told.Verdict, 1)
		}
		for i := 0; i < len(c.hashes) && (c.proven || c.verdict == Redone); i++ {
			claimed[held{c.hashes[i], i >= c.ins}] = true
		}
	}
	for _, p := range w.sortedUnredone() {
		r.Lost = append(r.Lost, p.report(hasher))
	}
	for _, share := range w.kept {
		if p := (payment{hashes: slices.Concat(share.Inputs, share.Outputs), ins: len(share.Inputs)}); !claimed[held{p.hashes[0], p.ins == 0}] {
			r.UnclaimedShares = append(r.UnclaimedShares, p.report(hasher))
		}
	}
	incomplete := slices.ContainsFunc(w.Logs, func(l *Log) bool { return !l.Complete }) || slices.ContainsFunc(w.homes, func(h *home) bool { return !h.log.Complete })
	if incomplete || len(r.Lost)+len(r.UnclaimedShares)+len(w.unlogged()) > 0 {
		r.Span = protocol.Span{From: r.LogTime, Before: r.LogTime}
		var lead int64
		for _, h := range w.homes {
			r.Span.From = min(r.Span.From, max(h.SealedBefore(), w.earliestExpiryAt(h)))
			lead = max(lead, h.end.lead)
		}
		r.ClaimsSince = max(r.Span.From-w.Machines.Limits.WindowSeconds-lead, 0) // since a client's journal goes by the time of confirmation
		r.UnclaimedStores = w.unclaimedStores()
	}
}

// unlogged lists the shards that have owned coins since the base, and of which neither the store nor any map knows.
func (w *Ledger) unlogged() []backup.Group {
	return slices.DeleteFunc(w.home(protocol.AuditGroup).end.owners.Sorted(), func(shard backup.Group) bool {
		return slices.ContainsFunc(w.Logs, func(l *Log) bool { return l.Group == shard })
	})
}

// earliestExpiryAt returns the first that a known handover gives to a group which was added.
// A handover that no log has is later than the end of its maker's log, where the span has begun already.
func (w *Ledger) earliestExpiryAt(h *home) int64 {
	if int(h.number) < w.placement.Founders {
		return 0
	}
	earliest := w.Report.LogTime
	for _, handover := range w.placement.Handovers {
		if handover.Into > h.number {
			earliest = min(earliest, handover.Expiry)
		}
	}
	return earliest
}
