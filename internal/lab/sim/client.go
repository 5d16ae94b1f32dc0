package sim

import (
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/provider/sender"
	"kestrel.example/kestrel/internal/validator/dispatch"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

// A client is one provider's. Package sender makes all its decisions, as in the real one. This gives
// that a call to each validator, which it makes again when it ends, and a link that all the calls share.
type client struct {
	world      *world.World
	cluster    *cluster
	home       protocol.Site
	validators []*node            // that it knows of
	gateways   map[*node]*gateway // of the latest process of each that any client has called
	sender     *sender.Sender
	limits     sender.Limits
	counters   sender.Counters
	inbox      []*sender.Payment
	swaps      map[*byte]*protocol.Swap // by the first byte of a payment, which spares each gateway the decoding
	calls      []*submitCall
	from       *world.Host // whose response the sender is being told of

	// The link takes a batch from each call in turn.
	bytesPerSecond float64 // zero if there is no limit
	carried        int
	transmitting   bool
	turn           int
}

func providerAt(site protocol.Site) string  { return "provider-" + site.String() }
func firstSerial(site protocol.Site) string { return fmt.Sprintf("f%x", int(site)) }

// newClients gives each site a provider.
func newClients(c *cluster) (clients []*client) {
	limits, shrinkage := sender.DefaultLimits, c.plan.shrinkage
	limits.BatchPayments, limits.BatchBytes = max(int(float64(limits.BatchPayments)/shrinkage), 1), int(float64(limits.BatchBytes)/shrinkage)
	limits.MinResendsPerSecond /= shrinkage
	gateways := map[*node]*gateway{}
	for home := range protocol.Site(protocol.Sites) {
		p := &client{world: c.World, cluster: c, home: home, gateways: gateways, limits: limits, swaps: map[*byte]*protocol.Swap{}}
		p.sender = sender.New(limits, &p.counters, c.Rand)
		p.learnValidators()
		if c.latestMap != nil {
			c.every(pick(c.Rand, 200*time.Millisecond, 2*time.Second), func() bool { p.learnValidators(); return true })
		}
		c.After(c.Between(0, sender.TickInterval), p.tick)
		clients = append(clients, p)
	}
	return clients
}

// learnValidators calls the validators that have come into service, and hangs up on those that have left it.
func (c *client) learnValidators() {
	before := c.validators
	c.validators = c.cluster.validators
	for _, v := range c.validators {
		if !slices.Contains(before, v) {
			c.dial(v, sender.NewValidator(v.Node.Site == c.home))
		}
	}
	for _, call := range c.calls {
		if !slices.Contains(c.validators, call.gateway.host) {
			call.HangUp()
		}
	}
}

// serial returns that of the provider's newest credential.
func (c *client) serial() string {
	if c.cluster.latestMap == nil {
		return firstSerial(c.home)
	}
	serials := c.cluster.latestMap.Providers[providerAt(c.home)].Serials
	return serials[len(serials)-1]
}

// send keeps a payment until it has a final answer. It tells heard of every answer, and then done of that one.
func (c *client) send(raw []byte, ref money.Ref, swap *protocol.Swap, heard func(*world.Host, protocol.Answer), done func()) {
	c.swaps[&raw[0]] = swap
	observe := func(r api.Result) {
		if r.Reason == api.Reason_REASON_RATE_LIMITED { // the only answer that the gateway alone gives
			c.cluster.reach("rate limited")
			r.Reason = api.Reason_REASON_OVERLOADED
		}
		heard(c.from, protocol.Answer(slices.Index(intake.Reasons[:], r.Reason)))
	}
	p := sender.NewPayment(raw, c.world.Now(), sender.Never, func(api.Result) { done() }, observe)
	if c.cluster.plan.twoSites {
		p.NeedTwoSites()
		p.AskBy(ref)
	}
	c.inbox = append(c.inbox, p)
}

func (c *client) tick() {
	accepted := len(c.inbox)
	c.sender.Accept(c.inbox)
	c.inbox = nil
	c.sender.Tick(c.world.Now())
	c.world.After(c.sender.NextInterval(accepted), c.tick)
}

// dial makes a call, which takes three round trips to open.
func (c *client) dial(host *node, v *sender.Validator) {
	whenRunning(host, func() {
		if !slices.Contains(c.validators, host) {
			return
		}
		if g := c.gateways[host]; g == nil || g.dead() { // this process has had no call yet
			r, d := c.cluster, host.Process().(*dispatch.Dispatcher)
			c.gateways[host] = &gateway{cluster: r, host: host, dispatcher: d, queue: intake.New(r.plan.layout, r.wall()), wake: env.Never}
			c.gateways[host].queue.Credit, c.gateways[host].queue.Compare = d.Credit, d.Compare
		}
		site := host.Node.Site
		call := &submitCall{client: c, gateway: c.gateways[host], validator: v, serial: c.serial(), oneWay: c.cluster.plan.oneWay[c.home][site], outbox: intake.NewOutbox()}
		call.stream = sender.NewStream(call, site.String(), v)
		c.world.After(5*call.oneWay, func() {
			c.calls = append(c.calls, call)
			call.beat()
		})
	})
}

func (c *client) redial(ended *submitCall) {
	c.calls = slices.DeleteFunc(c.calls, func(other *submitCall) bool { return other == ended })
	c.sender.Handle(c.world.Now(), sender.Event{Ended: ended.stream})
	c.world.After(c.world.Between(50*time.Millisecond, time.Second), func() { c.dial(ended.gateway.host, ended.validator) })
}

func (c *client) hear(call *submitCall, response *api.SubmitStreamResponse) {
	now := c.world.Now()
	call.stream.Heard(now)
	if !call.opened {
		call.opened = true
		c.sender.Handle(now, sender.Event{Opened: call.stream})
	}
	c.from = call.gateway.host.Host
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
		c.world.After(takes+call.oneWay, func() { call.arrive(batch) })
	}
}
