package sender

import (
	"math"
	"slices"

	"kestrel.example/kestrel/api"
)

// One validator may be stolen, and say anything. So a payment can be made to end only with an answer that two sites
// have given. If a question does not bring the second (question.go), the payment goes to a site that has yet to give one, until two agree. By then the cluster
// has its outcome, so that copy needs no consensus. It is paid for by the answer before it, and not by the budget.

// NeedTwoSites has a new payment end only with an answer that two sites give. It does not observe one that only one has given.
func (p *Payment) NeedTwoSites() { p.twoSites = true }

// believes takes an answer that no retry would improve, and reports whether the payment may end with it.
func (p *Payment) believes(result api.Result) bool {
	if !p.twoSites {
		return true
	}
	if !p.heard.has(result.Site) {
		p.heard = append(p.heard, result)
	}
	return p.heard.bearOut(result) || p.question != nil && siteAnswers{p.question.told}.bearOut(result)
}

// bearOut reports whether another site has given the same answer.
func (all siteAnswers) bearOut(result api.Result) bool {
	return slices.ContainsFunc(all, func(earlier api.Result) bool { return earlier.Site != result.Site && agree(earlier, result) })
}

// noteDispute counts an outcome that contradicts an earlier one. "Invalid" is about the bytes, and contradicts no question's answer.
func (d *Sender) noteDispute(p *Payment, result api.Result, toQuestion bool) {
	contradicts := func(other api.Result, ofBytes bool) bool {
		invalid := other.Answer() == api.Answer_ANSWER_INVALID || result.Answer() == api.Answer_ANSWER_INVALID
		return other.Final() && result.Final() && !agree(other, result) && (ofBytes || !invalid)
	}
	if slices.ContainsFunc(p.heard, func(r api.Result) bool { return contradicts(r, !toQuestion) }) || p.question != nil && contradicts(p.question.told, false) {
		d.counters.Disputes.Add(1)
	}
}

// agree allows for a payment that breaks several rules, of which each validator may name any.
func agree(a, b api.Result) bool {
	return a.Reason == b.Reason || a.Answer() == api.Answer_ANSWER_INVALID && b.Answer() == api.Answer_ANSWER_INVALID
}

// siteAnswers has at most one answer from each site.
type siteAnswers []api.Result

func (all siteAnswers) has(site string) bool {
	return slices.ContainsFunc(all, func(r api.Result) bool { return r.Site == site })
}

// A secondQueue holds the payments that the same sites have answered, so that any stream which can take one can take all.
type secondQueue struct {
	heard siteAnswers
	queue
}

// awaitSecond queues a payment for a site that has not answered it.
func (d *Sender) awaitSecond(p *Payment) {
	at := slices.IndexFunc(d.seconds, func(q *secondQueue) bool {
		return slices.EqualFunc(q.heard, p.heard, func(a, b api.Result) bool { return a.Site == b.Site })
	})
	if at < 0 {
		at, d.seconds = len(d.seconds), append(d.seconds, &secondQueue{heard: p.heard})
	}
	p.stream, d.seconds[at].queue = nil, append(d.seconds[at].queue, p)
}

// sendSeconds uses a site that lags if no other is left to ask.
func (d *Sender) sendSeconds() {
	for _, q := range d.seconds {
		isNew := func(s *Stream) bool { return !q.heard.has(s.site) }
		d.send(&q.queue, math.MaxInt, func() *Stream {
			if s := d.pick(d.slack(), isNew); s != nil {
				return s
			}
			return d.pick(Never, isNew)
		})
	}
	d.seconds = slices.DeleteFunc(d.seconds, func(q *secondQueue) bool { return q.peek() == nil })
}
