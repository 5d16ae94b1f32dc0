package sender

import (
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
)

// A peak is a provider at each site, and validators that they share, on the reference
// network. Each validator verifies one payment at a time, and refuses none.
type peak struct {
	now, leadsFrom time.Duration
	leader         protocol.Site
	providers      [protocol.Sites]*Sender
	validators     []*peakValidator
	verified       int
	waits          map[int][]time.Duration // by the second in which the payment was made
}

type peakValidator struct {
	site                protocol.Site
	lost                bool
	workTime, busyUntil time.Duration
	streams             [protocol.Sites]*modelSite // by provider; checked is when the leader gets a copy
}

const (
	peakPerTick   = 15 // payments from each provider
	peakPerSecond = peakPerTick * protocol.Sites * int(time.Second/TickInterval)
)

var referenceRoundTripsMS = [protocol.Sites][protocol.Sites]time.Duration{
	{0, 40, 50, 60, 80}, {40, 0, 40, 55, 70}, {50, 40, 0, 45, 60}, {60, 55, 45, 0, 40}, {80, 70, 60, 40, 0},
}

func oneWay(a, b protocol.Site) time.Duration {
	return referenceRoundTripsMS[a][b] * time.Millisecond / 2
}

// newPeak makes validators that are so busy in calm, from 0 to 1.
func newPeak(perSite int, busy float64) *peak {
	p := &peak{leader: 2, waits: map[int][]time.Duration{}}
	random := newRandom()
	for provider := range p.providers {
		p.providers[provider] = New(DefaultLimits, new(Counters), random)
	}
	for i := range perSite * protocol.Sites {
		v := &peakValidator{site: protocol.Site(i / perSite)}
		v.workTime = time.Duration(busy * float64(perSite*protocol.Sites) * float64(time.Second) / float64(peakPerSecond))
		for provider, d := range p.providers {
			v.streams[provider] = newModelSite("", provider == int(v.site))
			d.Handle(0, Event{Opened: v.streams[provider].Stream})
		}
		p.validators = append(p.validators, v)
	}
	return p
}

func (p *peak) run(length time.Duration, perTick int) {
	for end := p.now + length; p.now < end; p.now += TickInterval {
		for provider, d := range p.providers {
			for range perTick {
				born := p.now
				d.Accept([]*Payment{{raw: ordinary, born: born, deadline: Never, settledAt: Never, alarmIndex: noAlarm, done: func(api.Result) {
					p.waits[int(born/time.Second)] = append(p.waits[int(born/time.Second)], p.now-born)
				}}})
			}
			for _, v := range p.validators {
				if !v.lost {
					p.serve(v, protocol.Site(provider))
				}
			}
			d.Tick(p.now)
		}
	}
}

func (p *peak) serve(v *peakValidator, provider protocol.Site) {
	const consensus = 100 * time.Millisecond
	s, response := v.streams[provider], new(api.SubmitStreamResponse)
	s.heard.Store(int64(p.now))
	for len(s.batches) > 0 {
		for range (<-s.batches).Payments {
			v.busyUntil = max(v.busyUntil, p.now) + v.workTime
			s.held = append(s.held, modelCopy{number: s.received, checked: v.busyUntil + oneWay(provider, v.site) + oneWay(v.site, p.leader)})
			s.received, p.verified = s.received+1, p.verified+1
		}
	}
	response.Received = s.received
	back := consensus + oneWay(p.leader, v.site) + oneWay(v.site, provider)
	for ; len(s.held) > 0 && max(s.held[0].checked, p.leadsFrom)+back <= p.now; s.held = s.held[1:] {
		response.Numbers, response.Reasons = append(response.Numbers, s.held[0].number), append(response.Reasons, settled)
	}
	p.providers[provider].Handle(p.now, Event{From: s.Stream, Response: response})
}
