package h2

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// heldBytes is how much of a body is held back until a flush, so that a short one shares a frame with the stream's end.
const heldBytes = 4 << 10

var errFinished = errors.New("the response has been finished")

// A Finisher is the [http.ResponseWriter] of a call that this package serves.
type Finisher interface {
	// Finish ends the response, as the handler's return would. It returns once the peer has made room for all of it.
	Finish()
}

// A response is a stream as [http.ResponseWriter]. One goroutine at a time may write it, and any may set its deadlines.
// Its headers are read when they are first sent.
type response struct {
	stream   *stream
	header   http.Header
	status   int
	held     []byte
	begun    bool // its headers have been sent
	bodiless bool
}

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(status int) {
	if r.status == 0 {
		r.status = status
	}
}

func (r *response) Write(p []byte) (int, error) {
	if r.WriteHeader(http.StatusOK); r.bodiless {
		return len(p), nil
	} else if len(r.held)+len(p) <= heldBytes {
		r.held = append(r.held, p...)
		return len(p), nil
	} else if err := r.send(p, false); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Flush implements [http.Flusher]. If it fails, the request's context has ended.
func (r *response) Flush() { _ = r.send(nil, false) }

// Finish implements [Finisher].
func (r *response) Finish() { _ = r.send(nil, true) }

// SetReadDeadline is for [http.ResponseController].
func (r *response) SetReadDeadline(t time.Time) error { return r.setDeadline(&r.stream.readBy, t) }

// SetWriteDeadline is too. The stream is reset at that time, whether or not it is being written.
func (r *response) SetWriteDeadline(t time.Time) error { return r.setDeadline(&r.stream.writeBy, t) }

func (r *response) setDeadline(deadline *time.Time, t time.Time) error {
	c := r.stream.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	*deadline = t
	c.watchBy(t)
	return nil
}

// send sends whatever is held, and then p.
func (r *response) send(p []byte, last bool) error {
	s, c := r.stream, r.stream.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.flush()
	if last && !s.whole && s.failure == nil { // a reset will follow, and curl drops a response that is written together with that
		if err := r.encode(nil, false); err != nil {
			return err
		}
		if c.flush(); c.out.unwritten.Len() > 0 && s.failure == nil {
			s.wait(0)
		}
	}
	return r.encode(p, last)
}

func (r *response) encode(p []byte, last bool) error {
	s := r.stream
	held, trailers := r.held, last && r.hasTrailers()
	r.held = held[:0]
	endsWithBody := last && !trailers
	if !r.begun {
		r.WriteHeader(http.StatusOK)
		r.begun = true
		if err := r.sendHeaders(false, endsWithBody && len(held) == 0); err != nil || s.failure != nil {
			return err
		}
	}
	if err := s.sendData(held, endsWithBody); err != nil {
		return err
	} else if trailers {
		return r.sendHeaders(true, true)
	}
	return s.sendData(p, false)
}

func (r *response) isTrailer(name string) bool {
	return strings.HasPrefix(name, http.TrailerPrefix) || httpguts.HeaderValuesContainsToken(r.header["Trailer"], name)
}

func (r *response) hasTrailers() bool {
	for name := range r.header {
		if r.isTrailer(name) {
			return true
		}
	}
	return false
}

func (r *response) sendHeaders(trailers, last bool) error {
	s, o := r.stream, &r.stream.conn.out
	if _, err := s.awaitRoom(0); err != nil {
		return err
	}
	if o.block.Reset(); !trailers {
		_ = o.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(r.status)})
	}
	for name, values := range r.header {
		if name == "Connection" { // which HTTP/2 says otherwise
			if slices.Contains(values, "close") {
				s.conn.leave(http2.ErrCodeNo)
			}
		} else if r.isTrailer(name) == trailers {
			name = strings.ToLower(strings.TrimPrefix(name, http.TrailerPrefix))
			for _, value := range values {
				if httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value) {
					_ = o.encoder.WriteField(hpack.HeaderField{Name: name, Value: value})
				}
			}
		}
	}
	first := o.block.Next(initialFrameBytes)
	_ = o.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: first, EndHeaders: o.block.Len() == 0, EndStream: last})
	for o.block.Len() > 0 {
		next := o.block.Next(initialFrameBytes)
		_ = o.framer.WriteContinuation(s.id, o.block.Len() == 0, next)
	}
	if last {
		s.finish()
	}
	return nil
}

// sendContinue tells the peer to send its body. The windows bound that already, so it need not wait for the handler.
func (s *stream) sendContinue() {
	o := &s.conn.out
	o.block.Reset()
	_ = o.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(http.StatusContinue)})
	_ = o.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: o.block.Bytes(), EndHeaders: true})
}

func (s *stream) sendData(data []byte, last bool) error {
	for o := &s.conn.out; len(data) > 0 || last; {
		n, err := s.awaitRoom(min(len(data), initialFrameBytes))
		if err != nil {
			return err
		}
		ends := last && n == len(data)
		_ = o.framer.WriteData(s.id, ends, data[:n])
		if o.window, s.sendWindow, data = o.window-int64(n), s.sendWindow-int64(n), data[n:]; ends {
			s.finish()
			return nil
		}
	}
	return s.failure
}

// awaitRoom returns how many of some bytes of data may be sent now. That is at least one, if any are wanted.
func (s *stream) awaitRoom(wanted int) (int, error) {
	for o := &s.conn.out; s.failure == nil; s.wait(wanted) {
		if n, ready := o.roomFor(s, wanted, o.window); ready {
			return n, nil
		}
	}
	return 0, s.failure
}

// wait returns once [output.wake] has found room for some of so many bytes of data, or the stream has ended.
func (s *stream) wait(wanted int) {
	s.conn.flushSoon()
	s.conn.out.waiting[s] = wanted
	s.writable.Wait()
	delete(s.conn.out.waiting, s)
}

// finish closes a stream whose response has all been sent. The peer need send no more of its request.
func (s *stream) finish() {
	if !s.whole {
		s.reset(http2.ErrCodeNo, errFinished)
	}
	s.end(errFinished)
}
