package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	gatherFor       = 5 * time.Millisecond
	silentAfter     = second / 2
	reconnectAfter  = 5 * time.Second
	maxMessageBytes = 600_000 // of payments: base64 adds a third, and the limit is 1 MiB
	maxMessageItems = 4096
	headBytes       = 5
)

// A sending is one copy of a payment on one stream or, if nobody waits for its reply, the payment's ref.
type sending struct {
	payment *payment
	asked   Moment
	replies chan<- reply
}

// A reply is the answer to one copy. It has no reason if the stream ended first.
type reply struct {
	payment *payment
	reason  string
}

func (c sending) isRef() bool { return c.replies == nil }

func (c sending) answer(reason string) {
	if !c.isRef() {
		c.replies <- reply{c.payment, reason}
	}
}

// A stream keeps one SubmitStream call open to one validator, on a connection of its own.
type stream struct {
	*validator
	encoding
	queue     chan sending
	close     func()
	lastHeard atomic.Int64
	lastFinal atomic.Int64  // when it last gave a final answer
	anyFinal  *atomic.Int64 // when any stream did
}

// lagging reports whether others settle payments while this one does not, as when its site is cut off.
func (s *stream) lagging() bool { return Moment(s.anyFinal.Load()-s.lastFinal.Load()) > second }

func (s *stream) responding() bool { return now()-Moment(s.lastHeard.Load()) < silentAfter }

// hopeless reports whether a copy should be given up, and another be sent elsewhere.
func (s *stream) hopeless(asked Moment) bool {
	waited := now() - asked
	return !s.responding() || waited > 6*second || waited > second && s.lagging()
}

// offer queues a copy, if there is room.
func (s *stream) offer(c sending) bool {
	select {
	case s.queue <- c:
		return true
	default:
		return false
	}
}

func (s *stream) keepOpen(ctx context.Context, provider *caller) {
	for ctx.Err() == nil {
		err := s.call(ctx, provider.connect())
		s.lastHeard.Store(0)
		s.lastError.Store(&err)
		for len(s.queue) > 0 {
			(<-s.queue).answer("")
		}
		sleep(ctx, 200*time.Millisecond)
	}
}

// inFlight holds the copies that one call has yet to answer, by their numbers.
type inFlight struct {
	sync.Mutex
	copies     map[uint64]sending
	next       uint64
	takesRefs  bool
	lookUps    map[uint64]chan<- []string
	nextLookUp uint64

	send  func(request) (sent bool)
	ended <-chan struct{}
}

func (f *inFlight) number(c sending) {
	f.copies[f.next] = c
	f.next++
}

func (s *stream) call(ctx context.Context, client *http.Client) error {
	ctx, cancel := context.WithCancel(ctx)
	body, requests := io.Pipe()
	context.AfterFunc(ctx, func() { body.Close() })
	flight := &inFlight{copies: map[uint64]sending{}, lookUps: map[uint64]chan<- []string{}, ended: ctx.Done()}
	flight.send = func(r request) bool {
		message := s.encode(make([]byte, headBytes), r)
		binary.BigEndian.PutUint32(message[1:], uint32(len(message)-headBytes))
		_, err := requests.Write(message) // a pipe takes one write at a time
		return err == nil
	}
	var writer sync.WaitGroup
	writer.Go(func() { s.write(ctx, flight) })
	watchdog := time.AfterFunc(reconnectAfter, cancel)
	defer func() {
		watchdog.Stop()
		s.takingCoins.Store(nil)
		cancel()
		writer.Wait()
		requests.Close()
		client.CloseIdleConnections()
		for _, c := range flight.copies {
			c.answer("")
		}
	}()

	response, err := post(ctx, client, s.url+"ProviderService/SubmitStream", s.contentType, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for responses := bufio.NewReader(response.Body); ; {
		if err := s.readOne(responses, flight); err != nil {
			return err
		}
		watchdog.Reset(reconnectAfter)
		s.lastHeard.Store(int64(now()))
	}
}

func (s *stream) write(ctx context.Context, flight *inFlight) {
	for sleep(ctx, gatherFor) {
		for len(s.queue) > 0 {
			var payments, questions request
			var refs []sending
			flight.Lock()
			for size := 0; len(s.queue) > 0 && size < maxMessageBytes && len(payments.Payments)+len(refs) < maxMessageItems; {
				if c := <-s.queue; !c.isRef() {
					flight.number(c)
					payments.Payments = append(payments.Payments, c.payment.bytes)
					size += len(c.payment.bytes)
				} else if flight.takesRefs {
					refs = append(refs, c)
				}
			}
			for _, c := range refs {
				flight.number(c)
				questions.Refs = c.payment.appendRef(questions.Refs)
			}
			flight.Unlock()
			if payments.Payments != nil && !flight.send(payments) || refs != nil && !flight.send(questions) {
				return
			}
		}
	}
}

func (s *stream) readOne(r io.Reader, flight *inFlight) error {
	var head [headBytes]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return err
	}
	message := make([]byte, binary.BigEndian.Uint32(head[1:]))
	if _, err := io.ReadFull(r, message); err != nil {
		return err
	}
	if head[0] != 0 {
		return fmt.Errorf("the stream was ended: %s", message)
	}
	numbers, reasons, err := s.decode(message)
	rest, asideErr := s.decodeAside(message)
	if err := errors.Join(err, asideErr); err != nil {
		return err
	}
	if len(numbers) != len(reasons) {
		return s.breach("a response's lists differ in length")
	}
	flight.Lock()
	defer flight.Unlock()
	heard := now()
	for i, number := range numbers {
		c, waiting := flight.copies[number]
		if !waiting {
			return s.breach("a payment was answered twice, or without being sent")
		}
		delete(flight.copies, number)
		s.record.addAnswer(Answer{c.payment.number, s.site, c.isRef(), reasons[i], c.asked, heard})
		if c.isRef() {
			s.streamed.refs.Add(1)
		} else if isFinal(reasons[i]) && s.lastFinal.Swap(int64(heard)) != int64(heard) {
			s.anyFinal.Store(int64(heard))
		}
		c.payment.heard(reasons[i])
		c.answer(reasons[i])
	}
	return s.hearAside(rest, flight)
}

func (s *stream) breach(what string) error {
	s.record.addMishap(s.name + ": " + what)
	return errors.New(what)
}

func newHTTPClient(config *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig:     config.Clone(),
		ForceAttemptHTTP2:   true,
		TLSHandshakeTimeout: reconnectAfter,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 3 * time.Second},
	}}
}

func post(ctx context.Context, client *http.Client, url, contentType string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", contentType)
	response, err := client.Do(request)
	if err == nil && response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s: %s: %s", url, response.Status, text)
	}
	return response, err
}

// sleep reports whether the context outlasted the wait.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
