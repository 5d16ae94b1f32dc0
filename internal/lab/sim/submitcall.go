package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/sender"
	"kestrel.example/kestrel/internal/validator/overload"
)

const (
	// A call takes no more once both its socket, which holds so many of the largest batches, and its queue are full.
	socketBatches, queuedBatches = 8, 32
	// flushTime is how long an answer waits for others to share its response.
	flushTime = time.Millisecond
)

// A submitCall is both ends of one SubmitStream call, and implements [sender.Link]. Like TCP it loses
// nothing and keeps order. The faults of the network between nodes do not reach it.
type submitCall struct {
	client    *client
	gateway   *gateway
	validator *sender.Validator
	stream    *sender.Stream
	process   env.Process // that took the call
	oneWay    time.Duration
	opened    bool
	ended     bool

	unsent, unread []*api.SubmitStreamRequest // waiting for the provider's link, and for the gateway
	batches, bytes int                        // that have been sent and not read

	jobs     []job
	limit    overload.Limit
	response api.SubmitStreamResponse // the next
}

func sizeOf(batch *api.SubmitStreamRequest) int {
	bytes := len(batch.Padding)
	for _, raw := range batch.Payments {
		bytes += len(raw)
	}
	return bytes
}

// HasRoom implements [sender.Link].
func (c *submitCall) HasRoom() bool {
	return c.batches < queuedBatches || c.bytes < socketBatches*c.client.limits.BatchBytes
}

// Send implements [sender.Link].
func (c *submitCall) Send(batch *api.SubmitStreamRequest) {
	c.unsent, c.batches, c.bytes = append(c.unsent, batch), c.batches+1, c.bytes+sizeOf(batch)
	c.client.transmit()
}

// HangUp implements [sender.Link].
func (c *submitCall) HangUp() {
	if c.ended {
		return
	}
	c.ended, c.unsent, c.jobs = true, nil, nil
	c.gateway.calls = slices.DeleteFunc(c.gateway.calls, func(other *submitCall) bool { return other == c })
	c.client.world.After(c.oneWay, func() { c.client.redial(c) })
}

// live reports whether the gateway can serve the call now. A process that has restarted resets it.
func (c *submitCall) live() bool {
	if c.gateway.running() && c.gateway.host.Process() != c.process {
		c.HangUp()
	}
	return !c.ended && c.gateway.running()
}

func (c *submitCall) read() {
	for ; len(c.unread) > 0 && c.live(); c.unread = c.unread[1:] {
		batch := c.unread[0]
		c.batches, c.bytes = c.batches-1, c.bytes-sizeOf(batch)
		age := min(time.Duration(batch.AgeMs)*time.Millisecond, maxAge).Truncate(ageStep)
		for _, raw := range batch.Payments {
			c.jobs = append(c.jobs, job{c.client.swaps[&raw[0]], c.response.Received, c.client.world.Now(), age})
			c.response.Received++
		}
	}
}

func (c *submitCall) pop(now time.Duration) job {
	j := c.jobs[0]
	c.jobs = c.jobs[1:]
	c.limit.Departed(now - j.arrived)
	return j
}

func (c *submitCall) answer(number uint64, a protocol.Answer) {
	if len(c.response.Numbers) == 0 {
		c.client.world.After(flushTime, c.respond)
	}
	c.response.Numbers, c.response.Reasons = append(c.response.Numbers, number), append(c.response.Reasons, reasons[a])
}

// respond sends the answers so far, or a heartbeat.
func (c *submitCall) respond() {
	if !c.live() {
		return
	}
	response := &api.SubmitStreamResponse{Numbers: c.response.Numbers, Reasons: c.response.Reasons, Received: c.response.Received}
	c.response.Numbers, c.response.Reasons = nil, nil
	c.client.world.After(c.oneWay, func() {
		if !c.ended {
			c.client.hear(c, response)
		}
	})
}
