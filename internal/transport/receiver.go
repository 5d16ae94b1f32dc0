package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

const (
	// maxHandshakes bounds the connections whose callers have yet to prove who they are.
	maxHandshakes = 1024
	// maxEarlyBytes bounds the pieces of one link that wait for an earlier one.
	// Beyond it their stripes are left unread.
	maxEarlyBytes = 16 << 20
	// acceptPause follows a failure to accept, as when file descriptors run out.
	acceptPause = 100 * time.Millisecond
)

func (t *Transport) accept(listener net.Listener) {
	t.running.Go(func() {
		<-t.ctx.Done()
		listener.Close()
	})
	handshakes := make(chan struct{}, maxHandshakes)
	for t.ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			t.complain("cannot accept a connection", "err", err)
			time.Sleep(acceptPause)
			continue
		}
		select {
		case handshakes <- struct{}{}:
			t.running.Go(func() { t.serve(raw, func() { <-handshakes }) })
		default:
			raw.Close()
		}
	}
}

// serve reads one stripe until it, or another of its link, ends.
func (t *Transport) serve(raw net.Conn, greeted func()) {
	defer raw.Close()
	defer context.AfterFunc(t.ctx, func() { raw.Close() })()
	c, r, err := t.welcome(raw)
	greeted()
	if err == nil {
		err = r.read(c)
	}
	if isRefusal(err) {
		t.complain("refused a connection", "address", raw.RemoteAddr(), "err", err)
	}
}

// attach finds the link that a stripe joins, or makes the one that it starts in
// place of the last, which its sender has given up.
func (t *Transport) attach(from protocol.Node, h hello, stripe io.Closer) (*receiver, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.receivers[route{from, h.lane}]
	if !h.joins {
		if r != nil {
			r.close()
		}
		r = newReceiver(h.link, from, t.config.Self, t.config.Deliver)
		t.receivers[route{from, h.lane}] = r
		for lane := range protocol.Lane(protocol.Lanes) {
			if s := t.senders[route{from, lane}]; s != nil && !s.queue.isDraining() {
				s.hurry()
			}
		}
	}
	if r == nil || r.link != h.link || !r.add(stripe, maxStripes[h.lane]) {
		return nil, errors.New("the link has ended or is full")
	}
	return r, nil
}

// A receiver is the receiving end of a link. The goroutine that reads the piece
// that is next delivers it, and then any that were waiting for it.
type receiver struct {
	link     uint64
	from, to protocol.Node
	deliver  func(from protocol.Node, frame []byte)

	mu         sync.Mutex
	progress   *sync.Cond // next has advanced, or the link has closed
	stripes    []io.Closer
	closed     bool
	next       uint64 // the sequence of the piece that is awaited or being delivered
	early      map[uint64]piece
	earlyBytes int
	delivering bool

	// Only the goroutine that is delivering may use these.
	parts    [][]byte // of an unfinished frame
	toFollow int
}

func newReceiver(link uint64, from, to protocol.Node, deliver func(protocol.Node, []byte)) *receiver {
	r := &receiver{link: link, from: from, to: to, deliver: deliver, early: map[uint64]piece{}}
	r.progress = sync.NewCond(&r.mu)
	return r
}

func (r *receiver) add(stripe io.Closer, limit int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed || len(r.stripes) == limit {
		return false
	}
	r.stripes = append(r.stripes, stripe)
	return true
}

func (r *receiver) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, stripe := range r.stripes {
		stripe.Close()
	}
	r.closed, r.stripes, r.early = true, nil, nil
	r.progress.Broadcast()
}

// read takes pieces from one stripe until it fails, and then closes the link.
func (r *receiver) read(stripe io.Reader) error {
	defer r.close()
	for pieces := (&pieceReader{Reader: stripe}); ; {
		p, err := pieces.next()
		if err == nil {
			err = r.put(p)
		}
		if err != nil {
			return fmt.Errorf("reading from %s: %w", r.from, err)
		}
	}
}

func (r *receiver) put(p piece) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for !r.closed && p.sequence > r.next && r.earlyBytes >= maxEarlyBytes {
		r.progress.Wait()
	}
	_, repeated := r.early[p.sequence]
	switch {
	case r.closed:
		return net.ErrClosed
	case repeated || p.sequence < r.next || p.sequence == r.next && r.delivering:
		return refusal{fmt.Errorf("piece %d came twice", p.sequence)}
	case p.sequence > r.next:
		r.early[p.sequence] = p
		r.earlyBytes += len(p.body) + frameCostBytes
		return nil
	}
	return r.deliverFrom(p)
}

// deliverFrom delivers the piece that is next, and those that follow it without
// a gap. It lets go of the lock for each, so that the other stripes are read meanwhile.
func (r *receiver) deliverFrom(p piece) error {
	r.delivering = true
	for {
		r.mu.Unlock()
		err := r.assemble(p)
		r.mu.Lock()
		if err != nil {
			return err
		}
		r.next++
		r.progress.Broadcast()
		if p, r.delivering = r.early[r.next]; !r.delivering {
			return nil
		}
		delete(r.early, r.next)
		r.earlyBytes -= len(p.body) + frameCostBytes
	}
}

// assemble adds a piece to its frame, and delivers the frame if it is whole.
func (r *receiver) assemble(p piece) error {
	if len(r.parts) == 0 {
		if kind := protocol.KindOf(p.body); !kind.Allowed(r.from, r.to) {
			return refusal{fmt.Errorf("it may not send a frame of kind %d to %s", p.body[0], r.to)}
		}
	} else if len(p.body)+p.toFollow != r.toFollow {
		return refusal{errors.New("a frame's pieces disagree about its length")}
	}
	r.toFollow = p.toFollow
	switch {
	case p.toFollow > 0:
		r.parts = append(r.parts, p.body)
	case len(r.parts) == 0:
		r.deliver(r.from, p.body)
	default:
		frame := bytes.Join(append(r.parts, p.body), nil)
		r.parts = nil
		r.deliver(r.from, frame)
	}
	return nil
}
