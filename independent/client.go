package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// A payment is a signed payment with its place in the record.
type payment struct {
	signed
	number  int32
	expiry  int64
	inputs  []coin
	outputs []coin
}

type validator struct {
	node
	url               string
	provider, auditor *http.Client
	lastError         atomic.Pointer[error]
}

// A client speaks docs/protocol.md to every validator, and records all that it hears.
// Its calls keep trying until they succeed or ctx ends.
type client struct {
	ctx      context.Context
	record   *recorder
	streams  []*stream
	turn     atomic.Uint32
	anyFinal atomic.Int64
}

func dial(ctx context.Context, cluster *clusterFile, record *recorder, streamsEach int) (*client, error) {
	provider, providerErr := cluster.credential("provider")
	auditor, auditorErr := cluster.credential("auditor")
	if err := errors.Join(providerErr, auditorErr); err != nil {
		return nil, err
	}
	c := &client{ctx: ctx, record: record}
	var validators []*validator
	for _, n := range cluster.nodes {
		if n.apiPort != "" {
			url := "https://" + net.JoinHostPort(n.host, n.apiPort) + "/kestrel.v1."
			validators = append(validators,
				&validator{node: n, url: url, provider: newHTTPClient(provider), auditor: newHTTPClient(auditor)})
		}
	}
	for _, v := range slices.Repeat(validators, streamsEach) {
		s := &stream{validator: v, record: record, queue: make(chan sending, 1<<14), anyFinal: &c.anyFinal}
		c.streams = append(c.streams, s)
		go s.keepOpen(ctx, provider)
	}
	for deadline := now() + 60*second; !slices.ContainsFunc(c.streams, (*stream).responding); {
		if !sleep(ctx, 100*time.Millisecond) || now() > deadline {
			return nil, c.trouble("no validator responds")
		}
	}
	return c, nil
}

// trouble adds each validator's last error to a complaint.
func (c *client) trouble(what string) error {
	var causes []string
	for _, s := range c.streams {
		if err := s.lastError.Load(); err != nil {
			causes = append(causes, fmt.Sprintf("\n  %s: %v", s.name, *err))
		}
	}
	slices.Sort(causes)
	return errors.New(what + strings.Join(slices.Compact(causes), ""))
}

// next takes the responding streams in turn, so that copies sent together reach different sites.
// A lagging stream gets a few of its turns, so that its recovery is noticed.
func (c *client) next() *stream {
	for {
		for _, anyWillDo := range []bool{rand.IntN(20) == 0, true} {
			first := int(c.turn.Add(1))
			for i := range c.streams {
				if s := c.streams[(first+i)%len(c.streams)]; s.responding() && (anyWillDo || !s.lagging()) {
					return s
				}
			}
		}
		if !sleep(c.ctx, jitter(500*time.Millisecond)) {
			return c.streams[0]
		}
	}
}

func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }

// sendOnce sends one copy and returns its answer, or "" if none comes in good time.
// An answer that comes later is still recorded.
func (c *client) sendOnce(p *payment) string {
	s := c.next()
	sent := sending{p, now(), make(chan string, 1)}
	select {
	case s.queue <- sent:
	default:
		return ""
	}
	for {
		select {
		case reason := <-sent.reason:
			return reason
		case <-time.After(250 * time.Millisecond):
			if waited := now() - sent.asked; !s.responding() || waited > 6*second || waited > second && s.lagging() {
				return ""
			}
		}
	}
}

// settle sends the same bytes until they get a final answer or are called invalid.
func (c *client) settle(p *payment) string {
	for pause := 30 * time.Millisecond; ; pause = min(2*pause, 3*time.Second) {
		if reason := c.sendOnce(p); isFinal(reason) || isInvalid(reason) {
			return reason
		}
		if !sleep(c.ctx, jitter(pause)) {
			return ""
		}
	}
}

func (c *client) call(v *validator, method string, request, reply any) error {
	caller, patience := v.provider, 6*time.Second
	if strings.HasPrefix(method, "AuditService/") {
		caller, patience = v.auditor, 5*time.Minute
	}
	ctx, cancel := context.WithTimeout(c.ctx, patience)
	defer cancel()
	body, _ := json.Marshal(request)
	response, err := post(ctx, caller, v.url+method, "application/json", bytes.NewReader(body))
	if err != nil {
		v.lastError.Store(&err)
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(reply)
}

// retry repeats an attempt at one validator after another, and reports whether it succeeded.
func (c *client) retry(attempt func(*validator) bool) bool {
	for !attempt(c.next().validator) {
		if !sleep(c.ctx, jitter(400*time.Millisecond)) {
			return false
		}
	}
	return true
}

type info struct {
	Network, Issuer        string
	KeyVersion             uint8
	AdmissionWindowSeconds json.Number
}

func (c *client) info() (i info, ok bool) {
	ok = c.retry(func(v *validator) bool { return c.call(v, "ProviderService/Info", struct{}{}, &i) == nil })
	return i, ok
}

func (c *client) audit() bool {
	return c.retry(func(v *validator) bool {
		var reply struct{ Audit Audit }
		asked := now()
		if c.call(v, "AuditService/RunAudit", struct{}{}, &reply) != nil {
			return false
		}
		reply.Audit.Asked, reply.Audit.At = asked, now()
		c.record.add(func(r *Record) { r.Audits = append(r.Audits, reply.Audit) })
		return true
	})
}

// ask asks about the payments until each has a final answer, and returns those.
func (c *client) ask(payments ...*payment) map[*payment]string {
	finals := map[*payment]string{}
	c.retry(func(v *validator) bool {
		var refs []map[string]any
		for _, p := range payments {
			refs = append(refs, map[string]any{"expiry": p.expiry, "digest": hex.EncodeToString(p.digest[:])})
		}
		var reply struct{ Outcomes []struct{ Reason string } }
		asked := now()
		err := c.call(v, "ProviderService/Outcomes", map[string]any{"refs": refs}, &reply)
		if err != nil || len(reply.Outcomes) != len(payments) {
			return false
		}
		var open []*payment
		for i, p := range payments {
			reason := strings.TrimPrefix(reply.Outcomes[i].Reason, "REASON_")
			c.record.addAnswer(Answer{p.number, v.site, true, reason, asked, now()})
			if isFinal(reason) {
				finals[p] = reason
			} else {
				open = append(open, p)
			}
		}
		payments = open
		return len(open) == 0
	})
	return finals
}

// read looks the coins up until each is found unspent or absent, and counts the unspent.
func (c *client) read(coins ...coin) (unspent int) {
	c.retry(func(v *validator) bool {
		var request []map[string]any
		for _, k := range coins {
			request = append(request, map[string]any{
				"payment": hex.EncodeToString(k.payment[:]), "index": k.ref.Index,
				"keyVersion": k.keyVersion, "owner": k.owner.address, "value": fmt.Sprint(k.value),
			})
		}
		var reply struct{ States []string }
		asked := now()
		err := c.call(v, "ProviderService/Coins", map[string]any{"coins": request}, &reply)
		if err != nil || len(reply.States) != len(coins) {
			return false
		}
		var open []coin
		for i, k := range coins {
			found := reply.States[i] == "COIN_STATE_UNSPENT"
			if !found && reply.States[i] != "COIN_STATE_ABSENT" {
				open = append(open, k)
				continue
			}
			if found {
				unspent++
			}
			c.record.add(func(r *Record) { r.Reads = append(r.Reads, Read{k.ref, found, asked, now()}) })
		}
		coins = open
		return len(open) == 0
	})
	return unspent
}
