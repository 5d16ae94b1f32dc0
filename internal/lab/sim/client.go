package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/sender"
)

// A client is one provider's. Package sender makes all its decisions, as in the real one. This gives
// that a call to each validator, which it makes again when it ends, and a link that all the calls share.
type client struct {
	world    *world.World
	sender   *sender.Sender
	limits   sender.Limits
	counters sender.Counters
	inbox    []*sender.Payment
	swaps    map[*byte]*protocol.Swap // by the first byte of a payment, which spares each gateway the decoding
	calls    []*submitCall
	from     *world.Host // whose response the sender is being told of

	// The link takes a batch from each call in turn.
	bytesPerSecond float64 // zero if there is no limit
	carried        int
	transmitting   bool
	turn           int
}

// newClients gives each site a provider, and each validator a gateway.
func newClients(w *world.World, validators []*world.Host, plan *plan) (clients []*client) {
	verified, shrinkage := plan.verifiedRate, plan.shrinkage
	var gateways []*gateway
	for _, v := range validators {
		gateways = append(gateways, newGateway(w, v, plan.layout, verified/float64(len(validators))))
	}
	limits := sender.DefaultLimits
	limits.BatchPayments, limits.BatchBytes = int(float64(limits.BatchPayments)/shrinkage), int(float64(limits.BatchBytes)/shrinkage)
	limits.MinResendsPerSecond /= shrinkage
	for home := range protocol.Site(protocol.Sites) {
		p := &client{world: w, limits: limits, swaps: map[*byte]*protocol.Swap{}}
		p.sender = sender.New(limits, &p.counters, w.Rand)
		for _, g := range gateways {
			site := g.host.Node.Site
			p.dial(g, sender.NewValidator(site == home), plan.oneWay[home][site])
		}
		w.After(w.Between(0, sender.TickInterval), p.tick)
		clients = append(clients, p)
	}
	return clients
}

// send keeps a payment until it has a final answer. It tells heard of every answer, and then done of that one.
func (c *client) send(raw []byte, swap *protocol.Swap, heard func(*world.Host, protocol.Answer), done func()) {
	c.swaps[&raw[0]] = swap
	observe := func(r api.Result) { heard(c.from, protocol.Answer(slices.Index(reasons[:], r.Reason))) }
	c.inbox = append(c.inbox, sender.NewPayment(raw, c.world.Now(), sender.Never, func(api.Result) { done() }, observe))
}

func (c *client) tick() {
	c.sender.Accept(c.inbox)
	c.inbox = nil
	c.sender.Tick(c.world.Now())
	c.world.After(sender.TickInterval, c.tick)
}

// dial makes a call, which takes three round trips to open.
func (c *client) dial(g *gateway, v *sender.Validator, oneWay time.Duration) {
	g.whenRunning(func() {
		call := &submitCall{client: c, gateway: g, validator: v, process: g.host.Process(), oneWay: oneWay}
		call.stream = sender.NewStream(call, g.host.Node.Site.String(), v)
		c.world.After(5*oneWay, func() {
			c.calls, g.calls = append(c.calls, call), append(g.calls, call)
			call.respond()
		})
	})
}

func (c *client) redial(ended *submitCall) {
	c.calls = slices.DeleteFunc(c.calls, func(other *submitCall) bool { return other == ended })
	c.sender.Handle(c.world.Now(), sender.Event{Ended: ended.stream})
	c.world.After(c.world.Between(50*time.Millisecond, time.Second), func() { c.dial(ended.gateway, ended.validator, ended.oneWay) })
}

func (c *client) hear(call *submitCall, response *api.SubmitStreamResponse) {
	now := c.world.Now()
	call.stream.Heard(now)
	if !call.opened {
		call.opened = true
		c.sender.Handle(now, sender.Event{Opened: call.stream})
	}
	c.from = call.gateway.host
	c.sender.Handle(now, sender.Event{From: call.stream, Response: response})
}

// transmit puts batches on the link while it is free.
func (c *client) transmit() {
	for idle := 0; !c.transmitting && idle < len(c.calls); {
		c.turn, idle = c.turn+1, idle+1
		call := c.calls[c.turn%len(c.calls)]
		if len(call.unsent) == 0 {
			continue
		}
		batch, takes := call.unsent[0], time.Duration(0)
		call.unsent, c.carried, idle = call.unsent[1:], c.carried+sizeOf(batch), 0
		if c.bytesPerSecond > 0 {
			c.transmitting, takes = true, times(time.Second, float64(sizeOf(batch))/c.bytesPerSecond)
			c.world.After(takes, func() { c.transmitting = false; c.transmit() })
		}
		c.world.After(takes+call.oneWay, func() { call.unread = append(call.unread, batch); call.read() })
	}
}
