package main

import (
	"encoding/binary"
	"sync/atomic"
	"time"
)

// With --streamed the client asks its questions on the streams, as "Streams" in docs/protocol.md allows and as the Go client does.

// fewCoins is the most that one look-up on a stream has.
const fewCoins = 64

// streamedAnswers counts what the streams have answered besides payments.
type streamedAnswers struct{ refs, coins atomic.Int64 }

func (a *streamedAnswers) claim(record *recorder) {
	record.claimed(min(a.refs.Load(), a.coins.Load()) > 0, "the streams answered %d refs, and look-ups of %d coins", a.refs.Load(), a.coins.Load())
}

// askSecondSite sends the refs of payments to another site than their first copies go to.
// An invalid payment may have the ref of an honest one, so nothing is asked about it.
func (c *client) askSecondSite(first *stream, payments ...*payment) {
	if c.streamed == nil {
		return
	}
	second, asked := c.nextAvoiding(first.siteSet()), now()
	for _, p := range payments {
		if !p.invalid && !p.askedAbout.Swap(true) {
			second.offer(sending{payment: p, asked: asked})
		}
	}
}

func (p *payment) appendRef(b []byte) []byte {
	return append(binary.BigEndian.AppendUint64(b, uint64(p.expiry)), p.digest[:]...)
}

// lookUp returns the states of some coins, unless the stream ends or patience does.
func (f *inFlight) lookUp(patience time.Duration, coins []coin) (states []string, answered bool) {
	var packed []byte
	for _, k := range coins {
		packed = k.appendAsInput(packed)
	}
	reply := make(chan []string, 1)
	f.Lock()
	number := f.nextLookUp
	f.lookUps[number], f.nextLookUp = reply, number+1
	f.Unlock()
	go f.send(request{Coins: packed, LookUp: number})
	select {
	case states = <-reply:
		return states, true
	case <-f.ended:
	case <-time.After(patience):
	}
	return nil, false
}

// hearAside passes on what a response has besides answers. The flight must be locked.
func (s *stream) hearAside(a aside, flight *inFlight) error {
	if s.streamed == nil {
		return nil
	}
	if flight.takesRefs = flight.takesRefs || a.TakesRefs; a.TakesCoins {
		s.takingCoins.Store(flight)
	}
	for _, found := range a.LookUps {
		reply, waiting := flight.lookUps[found.LookUp]
		if !waiting {
			return s.breach("a look-up was answered twice, or without being sent")
		}
		delete(flight.lookUps, found.LookUp)
		s.streamed.coins.Add(int64(len(found.States)))
		reply <- found.States
	}
	return nil
}
