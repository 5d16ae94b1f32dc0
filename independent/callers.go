package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// The limits on one caller at one validator, from docs/protocol.md and the comment on Limits in provider.proto.
const (
	streamLimit     = 256
	largeMessage    = 1_000_000
	largeLimit      = 64 << 20 / (2 * largeMessage) // a stream counts twice its largest message
	callerMemoryMiB = 2 * 900                       // with as much again for Go's collector
)

// A hog is a second provider, which takes all that it can at one validator. It sends no payments.
type hog struct {
	config *tls.Config
	url    string
}

// hold makes calls on 16 connections, sends each the bytes and no end, and counts those that are served after a while.
func (h hog) hold(ctx context.Context, lasting time.Duration, calls int, method, contentType string, sent []byte) (served int) {
	ctx, cancel := context.WithCancel(ctx)
	endings := make(chan string, calls)
	var open atomic.Int32
	var all sync.WaitGroup
	for range 16 {
		client := newHTTPClient(h.config)
		transport := client.Transport.(*http.Transport)
		transport.HTTP2, transport.MaxConnsPerHost = nil, 1 // no pings, since the validator may rightly stop reading
		defer client.CloseIdleConnections()
		for range calls / 16 {
			rest, _ := io.Pipe()
			context.AfterFunc(ctx, func() { rest.Close() })
			all.Go(func() {
				response, err := post(ctx, client, h.url+method, contentType, io.MultiReader(bytes.NewReader(sent), rest))
				if err == nil {
					open.Add(1)
					text, readErr := io.ReadAll(response.Body)
					open.Add(-1)
					response.Body.Close()
					_, reason, _ := strings.Cut(string(text), `"error"`)
					err = cmp.Or(readErr, errors.New(reason))
				}
				if ctx.Err() == nil {
					endings <- err.Error()
				}
			})
		}
	}
	sleep(ctx, lasting)
	served = int(open.Load())
	cancel()
	all.Wait()
	counts := map[string]int{}
	for len(endings) > 0 {
		counts[<-endings]++
	}
	log.Printf("of %d calls, these ended early: %.600s", calls, fmt.Sprint(counts))
	return served
}

// streams holds streams that have each sent one message of about that size, with no payment in it.
func (h hog) streams(ctx context.Context, lasting time.Duration, count, size int) int {
	message := "{" + strings.Repeat(" ", size) + "}"
	sent := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	return h.hold(ctx, lasting, count, "SubmitStream", "application/connect+json", sent)
}

func peakMemoryMiB(pid int) (kib int) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, after, _ := strings.Cut(string(text), "VmHWM:")
	_, _ = fmt.Sscan(after, &kib) // it stays 0 if the process has ended
	return kib >> 10
}

// hogValidator goes beyond each limit in turn, and then wants its whole allowance back. No site counts as harmed.
func (o *operator) hogValidator() error {
	if _, err := o.operate("credential", "issue", "provider", "hog"); err != nil {
		return err
	}
	if _, err := o.operate("credential", "limit", "hog", "0"); err != nil { // a new provider has a rate limit, which would restrain it
		return err
	}
	config, err := o.cluster.credential("provider", "hog")
	if err != nil {
		return err
	}
	sleep(o.cluster.ctx, revocationLimit) // a new credential takes as long as a revocation to reach the validators
	m := o.cluster.of("validator-", o.cluster.byLeaders(sites)[:1])[0]
	h, pid := hog{config, "https://" + m.address(m.APIPort) + "/kestrel.v1.ProviderService/"}, m.process.Load().Pid
	note := func(held bool, format string, args ...any) {
		p := Probe{fmt.Sprintf(format, args...), held}
		log.Printf("%s (as documented: %v)", p.What, held)
		o.cluster.record.add(func(r *Record) { r.Limits = append(r.Limits, p) })
	}
	o.cluster.during(drawn, "a provider hogs "+m.name, func() {
		before := peakMemoryMiB(pid)
		served := h.streams(o.cluster.ctx, 5*time.Second, 2*streamLimit, 0)
		note(served == streamLimit, "%d of %d small streams were served", served, 2*streamLimit)
		sleep(o.cluster.ctx, 2*time.Second)
		served = h.streams(o.cluster.ctx, 12*time.Second, 128, largeMessage)
		note(served <= largeLimit, "%d of 128 streams were served after a message of %d bytes", served, largeMessage)
		sleep(o.cluster.ctx, 2*time.Second)
		h.hold(o.cluster.ctx, 20*time.Second, 4096, "Submit", "application/json", bytes.Repeat([]byte{' '}, largeMessage))
		peak := peakMemoryMiB(pid)
		note(peak > 0 && peak-before <= callerMemoryMiB, "with 4,096 unfinished calls the validator's peak memory rose from %d to %d MiB", before, peak)
		sleep(o.cluster.ctx, 15*time.Second)
		served = h.streams(o.cluster.ctx, 5*time.Second, streamLimit, 0)
		note(served == streamLimit, "afterwards %d of %d small streams were served", served, streamLimit)
	})
	return nil
}

func (l *ledger) limitsHold(v *verdict) { v.weigh(l.Limits) }
