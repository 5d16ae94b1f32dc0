package clients

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
)

// The advice of docs/protocol.md, under "Plain calls".
const (
	plainGather        = 10 * time.Millisecond
	plainTestAfter     = 350 * time.Millisecond // a call that is so late has the sites tested
	plainRepeat        = 250 * time.Millisecond // is the time that a test may take, and the pause before a repeat
	plainSlowAfter     = time.Second
	plainAvoidFor      = 4 * time.Second
	plainFreeRepeats   = 100  // a second
	plainAnswerEarns   = 0.25 // repeats
	plainCallPayments  = 1000
	plainCallBytes     = api.MaxRequestBytes / 2
	plainCallsPatience = 5 * time.Second
)

// A plainPayment has what each site has been sent and has said, by the site's position.
type plainPayment struct {
	client.Request
	ref      money.Ref // zero if the bytes are no payment of this network
	born     time.Time
	at       [money.Sites]plainCopy
	repeats  bool // a call has ended without a final answer, and not because its site was lost
	notUntil time.Time
	finished bool
}

type plainCopy struct {
	call   *plainCall // that is open
	answer api.Reason // if it is final
}

type plainCall struct {
	site     int
	asks     bool
	payments []*plainPayment
	bytes    int
	sent     time.Time
	outcomes []*api.Outcome // nil after a failure
}

// A plainSender is the state of the one goroutine that sends all payments.
type plainSender struct {
	*Plain
	pending  []*plainPayment
	repeats  float64 // that may be sent now
	testedAt time.Time
	ended    chan *plainCall
}

// Send implements [Provider].
func (p *Plain) Send(r client.Request) error {
	payment, decoded := &plainPayment{Request: r, born: time.Now()}, new(money.Payment)
	if ref, err := decoded.Decode(r.Payment); err == nil && decoded.Network == p.info.Network {
		payment.ref = ref
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		return client.ErrClosed
	}
	p.inbox = append(p.inbox, payment)
	return nil
}

func (s *plainSender) run() {
	ticker := time.NewTicker(plainGather)
	defer ticker.Stop()
	for s.ctx.Err() == nil {
		select {
		case call := <-s.ended:
			s.take(call)
		case <-ticker.C:
			s.tick(time.Now())
		case <-s.ctx.Done():
		}
	}
	for _, p := range append(s.pending, s.takeInbox()...) {
		p.finish(api.Reason_REASON_UNAVAILABLE)
	}
}

func (p *Plain) takeInbox() (taken []*plainPayment) {
	p.mu.Lock()
	defer p.mu.Unlock()
	taken, p.inbox = p.inbox, nil
	return taken
}

func (p *plainPayment) finish(reason api.Reason) {
	if !p.finished {
		p.finished = true
		p.Done(client.Result{Reason: reason})
	}
}

// tick sends each payment to as many sites as it lacks, oldest first. However many are late, it makes about two calls at a site.
func (s *plainSender) tick(now time.Time) {
	s.pending = append(slices.DeleteFunc(s.pending, func(p *plainPayment) bool { return p.finished }), s.takeInbox()...)
	s.repeats = min(s.repeats+plainFreeRepeats*plainGather.Seconds(), float64(max(len(s.pending), plainFreeRepeats)))
	order, silent := s.order(now)
	calls, late := map[[2]int]*plainCall{}, false
	for _, p := range s.pending {
		if !p.Deadline.IsZero() && now.After(p.Deadline) {
			p.finish(api.Reason_REASON_UNAVAILABLE)
			continue
		}
		lacks, answered, hasBytes, isRepeat := 2, false, false, p.repeats
		for site, c := range p.at {
			switch {
			case c.answer != 0 && !answered: // any other answer differs
				lacks, answered = lacks-1, true
			case c.call == nil || silent[site]:
			case now.Sub(c.call.sent) > plainSlowAfter:
				late, isRepeat = true, true
			default:
				lacks, hasBytes, late = lacks-1, hasBytes || !c.call.asks, late || now.Sub(c.call.sent) > plainTestAfter
			}
		}
		if !answered && !hasBytes {
			lacks = max(lacks, 1)
		}
		for _, site := range order {
			if lacks <= 0 || isRepeat && (s.repeats < 1 || now.Before(p.notUntil)) {
				break
			} else if p.at[site] != (plainCopy{}) {
				continue
			} else if isRepeat {
				s.repeats--
			}
			asks, key := hasBytes && p.ref.Expiry > 0, [2]int{site, 0}
			if asks {
				key[1] = 1
			}
			if full := calls[key]; full == nil || len(full.payments) == plainCallPayments || full.bytes > plainCallBytes {
				if calls[key] = (&plainCall{site: site, asks: asks, sent: now}); full != nil {
					go s.make(full)
				}
			}
			call := calls[key]
			call.payments, call.bytes, p.at[site].call = append(call.payments, p), call.bytes+len(p.Payment), call
			lacks, hasBytes = lacks-1, true
		}
	}
	for _, call := range calls {
		go s.make(call)
	}
	if late && now.Sub(s.testedAt) >= plainRepeat {
		s.testedAt = now
		s.testSites()
	}
}

func (s *plainSender) make(call *plainCall) {
	request := &api.SubmitManyRequest{AgeMs: uint32(call.sent.Sub(call.payments[0].born).Milliseconds())}
	for _, p := range call.payments {
		if call.asks {
			request.Refs = append(request.Refs, api.NewRef(p.ref))
		} else {
			request.Payments = append(request.Payments, p.Payment)
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, plainCallsPatience)
	defer cancel()
	validators := s.sites[call.site].validators
	if response, err := validators[rand.IntN(len(validators))].SubmitMany(ctx, connect.NewRequest(request)); err == nil && len(response.Msg.Outcomes) == len(call.payments) {
		call.outcomes = response.Msg.Outcomes
	}
	select {
	case s.ended <- call:
	case <-s.ctx.Done():
	}
}

// take handles the end of a call. A payment leaves a site that has failed at once, and for nothing, unless all have failed.
func (s *plainSender) take(call *plainCall) {
	now := time.Now()
	order, _ := s.order(now)
	elsewhere := now.After(s.sites[order[2]].avoidedUntil())
	for i, p := range call.payments {
		result := client.Result{Reason: api.Reason_REASON_UNAVAILABLE}
		if p.at[call.site].call = nil; call.outcomes != nil {
			result.Reason = call.outcomes[i].Reason
		}
		if result.Reason == api.Reason_REASON_UNAVAILABLE {
			s.sites[call.site].failedAt.Store(&now)
		}
		switch {
		case p.finished:
		case result.Final():
			s.hear(p, call.site, result)
		case result.Reason == api.Reason_REASON_UNDECIDED, result.Reason == api.Reason_REASON_UNAVAILABLE && elsewhere:
			p.repeats = p.repeats || result.Reason == api.Reason_REASON_UNDECIDED && !p.hasAnswer()
		default:
			if p.repeats, p.notUntil = true, now.Add(plainRepeat); p.Observe != nil && call.outcomes != nil && !call.asks {
				p.Observe(result)
			}
		}
	}
}

func (p *plainPayment) hasAnswer() bool {
	return slices.ContainsFunc(p.at[:], func(c plainCopy) bool { return c.answer != 0 })
}

// hear takes a final answer. The second site's word then costs no repeat.
func (s *plainSender) hear(p *plainPayment, site int, result client.Result) {
	invalid := func(r api.Reason) bool { return r.Answer() == api.Answer_ANSWER_INVALID }
	if slices.ContainsFunc(p.at[:], func(c plainCopy) bool {
		return c.answer == result.Reason || invalid(c.answer) && invalid(result.Reason)
	}) {
		if s.repeats += plainAnswerEarns; p.Observe != nil {
			p.Observe(result)
		}
		p.finish(result.Reason)
		return
	}
	if slices.ContainsFunc(p.at[:], func(c plainCopy) bool { return c.answer != 0 && !invalid(c.answer) && !invalid(result.Reason) }) {
		s.disputes.Add(1)
	}
	p.at[site].answer, p.repeats = result.Reason, false
}
