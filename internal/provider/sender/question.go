package sender

import (
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// The second site's word (second.go) is usually the answer to a question, which has no signatures to check. It leaves together with
// the payment's copy, for another site, and the coordinator answers both at once. A question is an eighth of a copy, so it is not in the budget.
// It is repeated a few times if it is lost, refused or late. If it settles nothing, the payment goes to a second site in full.

// questionTries is how often a question may be sent beside one copy, and again after the first site's answer.
const questionTries = 2

// A question asks what becomes of a payment.
type question struct {
	ref money.Ref
	// The one in flight. Earlier ones may still be answered.
	stream *Stream
	number uint64

	lastAsked *Validator
	tries     int // that are left
	queued    bool
	told      api.Result    // the latest useful answer that no retry would improve
	sentAt    time.Duration // when it last left
	changedAt time.Duration // when a copy last left or was answered, which outdates an earlier question's "undecided"
	neededAt  time.Duration // since when the payment has waited for this alone, or Never
}

// AskBy lets a new payment that needs two sites have the second asked about its reference, and not sent its bytes.
func (p *Payment) AskBy(ref money.Ref) { p.question = &question{ref: ref, neededAt: Never} }

// firstSite returns the site that has answered the payment, or else has its copy, if any does.
func (p *Payment) firstSite() string {
	if len(p.heard) > 0 {
		return p.heard[0].Site
	} else if p.stream != nil {
		return p.stream.site
	}
	return ""
}

// askedSite returns the site that has answered the payment's question, or else has it, if any does.
func (p *Payment) askedSite() string {
	if q := p.question; q == nil {
		return ""
	} else if q.told.Site != "" || q.stream == nil {
		return q.told.Site
	}
	return p.question.stream.site
}

// isBeyond reports whether the question is at another site than this, or has been answered at one.
func (q *question) isBeyond(site string) bool {
	return q.stream != nil && q.stream.site != site || q.told.Site != "" && q.told.Site != site
}

// questions holds the payments whose questions are to be sent, or are all that they wait for.
type questions struct {
	unsent  queue
	awaited backOffs // until they are late
	refused float64  // copies that were told to try again, forgotten as [budget.offered] is
}

// askBeside is called when a payment's copy leaves. While many copies are refused, questions wait
// for the first answer, since the cluster has no room to spare for those about payments that never reach it.
// So do those of a backlog on a full link, where a question often arrives too long before its payment.
func (d *Sender) askBeside(p *Payment) {
	crowded := p.backlog != nil && d.now < d.window.fullUntil
	if q := p.question; q != nil && len(p.heard) == 0 && !crowded && d.questions.refused <= d.budget.offered/4 {
		if q.tries, q.changedAt = questionTries, d.now; !q.isBeyond(p.stream.site) {
			d.askAgain(p)
		}
	}
}

// awaitQuestion is called when the first site has answered, and reports whether a question may yet bear that out.
func (d *Sender) awaitQuestion(p *Payment) bool {
	q, first := p.question, p.heard[0]
	if q == nil || len(p.heard) > 1 || first.Answer() == api.Answer_ANSWER_INVALID {
		return false
	} else if q.told.Site != "" && q.told.Site != first.Site { // they differ
		return false
	}
	p.stream, q.neededAt, q.changedAt, q.tries = nil, d.now, d.now, questionTries
	if q.isBeyond(first.Site) {
		d.questions.awaited.add(d.now, d.questionPatience(), p)
	} else {
		d.askAgain(p)
	}
	return true
}

func (d *Sender) questionPatience() time.Duration {
	return SilentAfter + d.budget.gauge.patience(d.now)
}

// askAgain gives up the question in flight. If no try is left, and the payment waits for nothing else, that is sent in full.
func (d *Sender) askAgain(p *Payment) {
	q := p.question
	switch q.stream = nil; {
	case q.queued:
	case q.tries > 0:
		q.tries, q.queued, d.questions.unsent = q.tries-1, true, append(d.questions.unsent, p)
	case q.neededAt != Never:
		q.neededAt = Never
		d.awaitSecond(p)
	}
}

// questionAnswered takes the answer to any of a payment's questions.
func (d *Sender) questionAnswered(s *Stream, number uint64, p *Payment, result api.Result) {
	q := p.question
	switch {
	case !result.WorthRetrying():
		s.record.noteBehind(d.now, d.now-min(q.neededAt, d.now))
		d.noteDispute(p, result, true)
		if q.told.Site == "" || result.Site != p.firstSite() { // which has the copy, and so cannot bear out its answer
			q.told = result
		}
		if p.heard.bearOut(result) && !p.finished {
			if p.observe != nil {
				p.observe(result)
			}
			d.finish(p, result)
		}
	case result.Reason == api.Reason_REASON_UNAVAILABLE:
		s.record.fail(d.now)
	case result.Reason != api.Reason_REASON_UNDECIDED:
		s.record.noteBehind(d.now, lateAfter)
	}
	if !s.asks(p, number) {
		return
	}
	if !result.WorthRetrying() || result.Reason == api.Reason_REASON_UNDECIDED && q.sentAt >= q.changedAt {
		q.tries = 0 // another question would hear the same
	}
	d.askAgain(p)
}

// noteBehind takes how long after the first site's answer the validator has answered a question. It takes one measure from a batch.
func (r *Validator) noteBehind(now, by time.Duration) {
	if now-r.behindAt >= steadyInterval {
		behind := r.behindNow(now)
		r.behind, r.behindAt = behind+(min(by, lateAfter)-behind)/lagProbes, now
	}
}

// behindNow forgets an old measure, so that every validator is tried again.
func (r *Validator) behindNow(now time.Duration) time.Duration {
	return time.Duration(float64(r.behind) * max(1-float64(now-r.behindAt)/float64(pathMemory), 0))
}

// soonest picks the stream for a payment's question, or returns nil. Validators that are about as quick share the questions.
// A thrifty sender keeps to one of them, so that its other streams stay quiet.
func (r *router) soonest(p *Payment) (best *Stream) {
	least, thrifty := Never, r.thrifty()
	for _, s := range r.streams {
		if !s.takesRefs || s.site == p.firstSite() || !s.canSend(r.now) {
			continue
		}
		behind := s.record.behindNow(r.now) + max(r.excess(s), 0)
		if !thrifty || s != r.asked {
			behind += upTo(r.random, steadyInterval)
		}
		if thrifty && s != r.asked {
			behind += steadyInterval / 2
		}
		if s.record == p.question.lastAsked {
			behind += lateAfter
		}
		if behind < least {
			best, least = s, behind
		}
	}
	r.asked = best
	return best
}

// sendQuestions also repeats those that are late.
func (d *Sender) sendQuestions() {
	d.questions.awaited.end(d.now, func(p *Payment) {
		if q := p.question; q.stream != nil && d.now-max(q.neededAt, q.sentAt) >= SilentAfter {
			q.stream.record.noteBehind(d.now, lateAfter)
			d.askAgain(p)
		}
	})
	unsent := &d.questions.unsent
	for p := unsent.peek(); p != nil; p = unsent.peek() {
		if s := d.soonest(p); s != nil {
			d.sendRefs(s, unsent)
			continue
		}
		unsent.drop()
		p.question.queued, p.question.tries = false, 0
		d.askAgain(p)
	}
}

// sendRefs sends a batch of questions from the front of a queue. Those that the stream's site cannot answer go to its end.
func (d *Sender) sendRefs(s *Stream, unsent *queue) {
	count := min(len(*unsent), api.MaxRequestItems)
	batch := &api.SubmitStreamRequest{Refs: make([]byte, 0, count*api.RefBytes)}
	for ; count > 0 && unsent.peek() != nil && len(batch.Refs) < d.window.batchBytes(d.limits.BatchBytes); count-- {
		p := unsent.peek()
		if unsent.drop(); p.firstSite() == s.site {
			*unsent = append(*unsent, p)
			continue
		}
		q := p.question
		q.queued, q.stream, q.number, q.lastAsked, q.sentAt = false, s, s.noteAsked(d.now, p), s.record, d.now
		batch.Refs = api.AppendRef(batch.Refs, q.ref)
		if q.neededAt != Never {
			d.questions.awaited.add(d.now, d.questionPatience(), p)
		}
	}
	d.window.room -= s.send(d.now, batch)
}
