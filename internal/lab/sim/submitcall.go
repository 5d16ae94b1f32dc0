package sim

import (
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/sender"
	"kestrel.example/kestrel/internal/validator/intake"
)

const (
	// A call takes no more once both its socket, which holds so many of the largest batches, and its queue are full.
	socketBatches, queuedBatches = 8, 32
	// flushTime is the least that an answer waits for others to share its response.
	flushTime = time.Millisecond
	// heartbeatTime leaves a margin below what the API promises, as the real gateway does.
	heartbeatTime = api.HeartbeatInterval * 4 / 5
)

// A submitCall is both ends of one SubmitStream call, and implements [sender.Link]. Like TCP it loses
// nothing and keeps order. The faults of the network between nodes do not reach it.
type submitCall struct {
	client    *client
	gateway   *gateway
	validator *sender.Validator
	stream    *sender.Stream
	serial    string // of the credential that it was made with
	oneWay    time.Duration
	opened    bool
	ended     bool

	unsent, unread []*api.SubmitStreamRequest // waiting for the provider's link, and for the gateway
	batches, bytes int                        // that have been sent and not read

	account  *intake.Account
	flow     *intake.Flow
	outbox   *intake.Outbox
	received uint64 // payments

	respondedAt time.Duration
	flushing    bool // a response is about to be sent
}

func sizeOf(batch *api.SubmitStreamRequest) int {
	bytes := len(batch.Padding) + len(batch.Refs)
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
	for _, raw := range batch.Payments {
		c.client.cluster.checks.of(raw).noteSent(c.client.world.Now())
	}
	c.unsent, c.batches, c.bytes = append(c.unsent, batch), c.batches+1, c.bytes+sizeOf(batch)
	c.client.transmit()
}

// HangUp implements [sender.Link]. The gateway goes on with what it has read.
func (c *submitCall) HangUp() {
	if !c.ended {
		c.ended, c.unsent = true, nil
		c.client.world.After(c.oneWay, func() { c.client.redial(c) })
	}
}

// serve calls f once the validator is running, unless the call has ended. A process that has
// restarted resets the call, and one that does not accept its credential ends it.
func (c *submitCall) serve(f func()) {
	g := c.gateway
	whenRunning(g.host, func() {
		account, admitted := g.admit(c.client.home, c.serial)
		if !admitted {
			g.cluster.reach("a gateway refused a credential")
		}
		if g.dead() || !admitted {
			c.HangUp()
		}
		if c.ended {
			return
		}
		if c.account == nil {
			c.account, c.flow = account, account.NewFlow()
		}
		f()
	})
}

// arrive takes a batch off the provider's link.
func (c *submitCall) arrive(batch *api.SubmitStreamRequest) {
	if c.unread = append(c.unread, batch); len(c.unread) == 1 {
		c.serve(c.read)
	}
}

// read admits the batches that have come. It waits only while the provider cannot pay for its traffic.
func (c *submitCall) read() {
	g, now := c.gateway, c.gateway.cluster.wall()
	for ; len(c.unread) > 0; c.unread = c.unread[1:] {
		if pause := g.queue.ChargeTraffic(c.account, 0, now); pause > 0 {
			c.client.world.After(pause, func() { c.serve(c.read) })
			break
		}
		batch := c.unread[0]
		c.batches, c.bytes = c.batches-1, c.bytes-sizeOf(batch)
		if len(batch.Refs) > 0 {
			c.readQuestions(batch)
			continue
		}
		r := &request{call: c, first: c.received, payments: batch.Payments, ageMS: batch.AgeMs}
		for _, raw := range batch.Payments {
			r.swaps = append(r.swaps, c.client.swaps[&raw[0]])
		}
		c.received += uint64(len(r.swaps))
		c.outbox.NoteReceived(c.received, r.ageMS > 0)
		g.queue.Admit(c.flow, r, len(r.swaps), now)
		g.queue.ChargeTraffic(c.account, intake.MessagePrice(len(r.swaps))+float64(sizeOf(batch))*intake.BytePrice, now)
	}
	c.flush()
	g.work()
}

// flush has a response sent soon, if the outbox has news.
func (c *submitCall) flush() {
	select {
	case <-c.outbox.Ready():
		if !c.flushing {
			c.flushing = true
			c.client.world.After(max(flushTime, c.respondedAt+intake.ResponseGap-c.client.world.Now()), func() {
				c.flushing = false
				c.serve(c.respond)
			})
		}
	default:
	}
}

// beat sends a response now, and another in time for each heartbeat.
func (c *submitCall) beat() {
	c.serve(func() {
		c.respond()
		c.client.world.After(heartbeatTime, c.beat)
	})
}

func (c *submitCall) respond() {
	response := new(api.SubmitStreamResponse)
	c.outbox.DrainTo(response)
	response.BatchClosesInUs = uint32(c.gateway.queue.UntilClose(c.gateway.cluster.wall()).Microseconds())
	response.TakesRefs = c.gateway.cluster.plan.twoSites
	response.Credit = c.gateway.queue.CreditOf(c.flow, c.gateway.cluster.wall())
	c.respondedAt = c.client.world.Now()
	c.flush() // for any answers that did not fit
	c.client.world.After(c.oneWay, func() {
		if !c.ended {
			c.client.hear(c, response)
		}
	})
}

// A request is one batch of a call, and implements [intake.Request].
type request struct {
	call     *submitCall
	first    uint64 // the number of its first payment
	payments [][]byte
	swaps    []*protocol.Swap
	ageMS    uint32
}

// ClaimedAge implements [intake.Aged].
func (r *request) ClaimedAge() time.Duration { return time.Duration(r.ageMS) * time.Millisecond }

// ItemBytes implements [intake.Request].
func (r *request) ItemBytes(i int) int {
	return int(float64(len(r.payments[i])) * r.call.gateway.cluster.plan.shrinkage)
}

// Refuse implements [intake.Request].
func (r *request) Refuse(i int, reason api.Reason) { r.answer(i, reason) }

func (r *request) answer(i int, reason api.Reason) {
	r.call.outbox.Put(r.first+uint64(i), reason)
	r.call.flush()
}
