package gateway

import (
	"context"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/sleep"
)

// These leave a margin below what the API promises.
const (
	heartbeatTime      = api.HeartbeatInterval * 4 / 5
	quietHeartbeatTime = api.QuietHeartbeatInterval * 9 / 10 // most payments are answered sooner
	idleHeartbeatTime  = api.IdleHeartbeatInterval * 9 / 10
)

// A heartbeat says when a stream must respond, even with no answers. Each response says by when the next will come.
type heartbeat struct {
	timer *time.Timer

	mu         sync.Mutex
	asked      bool // the last message was quiet
	quiet      bool // and so was the last response
	idle       bool // the timer is set for a quiet stream that has nothing unanswered
	unanswered int
}

func newHeartbeat() *heartbeat { return &heartbeat{timer: time.NewTimer(heartbeatTime)} }

// noteMessage must be called before any of a message's items is answered.
func (h *heartbeat) noteMessage(quiet bool, items int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.quiet && (!quiet || items == 0) {
		h.timer.Reset(0)
	} else if h.idle {
		h.timer.Reset(quietHeartbeatTime)
	}
	h.asked, h.idle, h.unanswered = quiet, false, h.unanswered+items
}

// noteResponse takes one that is about to be sent, and reports whether it is quiet.
func (h *heartbeat) noteResponse(answers int, now time.Time) (quiet bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unanswered -= answers
	switch h.quiet, h.idle = h.asked, h.asked && h.unanswered == 0; {
	case h.idle:
		h.timer.Reset(idleHeartbeatTime)
	case h.quiet:
		h.timer.Reset(quietHeartbeatTime)
	default: // all such streams share a few wake-ups, and one that has answers often needs none
		h.timer.Reset(heartbeatTime - time.Duration(now.UnixNano())%(heartbeatTime/4))
	}
	return h.quiet
}

// wait returns after so long, or sooner if a response is owed.
func (h *heartbeat) wait(d time.Duration) {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-h.timer.C:
		}
	}
}

// news is what streams say of Info's answer, so that their callers need not keep asking for that.
type news struct {
	mapVersion uint64        // or 0 while the clock has a lead, which only Info tells
	outdated   chan struct{} // is closed once there is newer news
}

func (g *Gateway) watchNews(ctx context.Context) {
	for sleep.For(ctx, reloadInterval) {
		g.renewNews()
	}
}

func (g *Gateway) renewNews() {
	version := g.config.Cluster.Map().Version
	if g.config.Core.ClockLead() >= time.Second {
		version = 0
	}
	if old := g.news.Load(); old == nil || old.mapVersion != version {
		if g.news.Store(&news{version, make(chan struct{})}); old != nil {
			close(old.outdated)
		}
	}
}
