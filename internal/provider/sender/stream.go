package sender

import (
	"math"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/api"
)

// A Link is the sending half of one open SubmitStream call. No method may block.
type Link interface {
	// HasRoom reports whether Send may be called: once, and before that with an empty message if the stream is quiet.
	HasRoom() bool
	Send(*api.SubmitStreamRequest)
	// HangUp ends the call, after which the sender is told that the stream has ended.
	HangUp()
}

// A Stream is the sender's view of one open SubmitStream call.
type Stream struct {
	link   Link
	site   string
	record *Validator   // shared by all streams to its validator
	heard  atomic.Int64 // when the last response came

	transit   transit
	padded    bool
	takesRefs bool
	quiet     quietness
	// The validator's credit bounds how many payments the stream carries in all, unless it is zero.
	carried, credit uint64

	copies            []sentCopy // from the oldest unanswered copy on
	first             uint64     // the number of copies[0]
	searched          uint64     // no copy before this number is still relied on
	searchedQuestions uint64     // nor any question before this
	unanswered        int        // without the questions
}

// NewStream returns a stream to a validator at a site.
func NewStream(link Link, site string, v *Validator) *Stream {
	return &Stream{link: link, site: site, record: v}
}

// Heard notes a response. Whatever reads the call should call it at once, from
// any goroutine, so that a busy sender does not take the validator for silent.
func (s *Stream) Heard(now time.Duration) { s.heard.Store(int64(now)) }

// A sentCopy is one copy of a payment, or of its question. Its payment is nil once it is answered.
type sentCopy struct {
	payment  *Payment
	sent     time.Duration
	question bool
}

// silence returns for how long the validator has not been heard, of the time in which it should have been.
func (s *Stream) silence(now time.Duration) time.Duration {
	if s.quiet.granted {
		return max(now-s.owedSince(), 0)
	}
	return now - s.heardAt()
}

func (s *Stream) heardAt() time.Duration { return time.Duration(s.heard.Load()) }

// overdue returns by how long a response is overdue, which is negative if none is.
func (s *Stream) overdue(now time.Duration) time.Duration {
	switch {
	case !s.quiet.granted:
		return s.silence(now) - api.HeartbeatInterval
	case s.quiet.testedAt > s.heardAt(): // it is not to be chosen until it has answered
		return now - s.quiet.testedAt + 2*tolerance
	}
	return s.silence(now) - api.QuietHeartbeatInterval
}

// inTouch reports whether the validator is heard, and reads what it is sent.
func (s *Stream) inTouch(now time.Duration) bool {
	return s.silence(now) <= SilentAfter && !s.unread(now)
}

// unread reports whether the stream has ceased to deliver.
func (s *Stream) unread(now time.Duration) bool { return s.transit.overdue(now) > 0 || s.overtaken() }

// overtaken reports whether the validator has read, from another stream, a batch that left well after this one's next was due.
// It is then not short of cores, and so has no need of the time that [transit.overdue] spares it.
func (s *Stream) overtaken() bool {
	return len(s.transit.batches) > 0 && s.record.readSent > s.transit.due()+overtakenAfter
}

func (s *Stream) canSend(now time.Duration) bool { return s.inTouch(now) && s.link.HasRoom() }

// creditLeft returns how many more payments the validator has room for.
func (s *Stream) creditLeft() int {
	if s.credit == 0 {
		return math.MaxInt
	}
	return int(min(s.credit-min(s.credit, s.carried), math.MaxInt32))
}

// noteSent notes that a copy of p is being sent, and returns its number.
func (s *Stream) noteSent(now time.Duration, p *Payment) uint64 {
	s.copies = append(s.copies, sentCopy{p, now, false})
	s.unanswered, s.carried = s.unanswered+1, s.carried+1
	return s.first + uint64(len(s.copies)) - 1
}

// noteAsked is [Stream.noteSent] for the payment's question.
func (s *Stream) noteAsked(now time.Duration, p *Payment) uint64 {
	s.copies = append(s.copies, sentCopy{p, now, true})
	return s.first + uint64(len(s.copies)) - 1
}

// send hands the link the copies that have been noted since the last call.
func (s *Stream) send(now time.Duration, batch *api.SubmitStreamRequest) (bytes int) {
	bytes = len(batch.Refs)
	for _, raw := range batch.Payments {
		bytes += len(raw)
	}
	s.transit.add(now, s.first+uint64(len(s.copies)), bytes)
	s.quiet.mark(s.link, now, batch, bytes)
	s.link.Send(batch)
	return bytes
}

// noteAnswered returns the copy that an answer is for, which is empty if there is none.
func (s *Stream) noteAnswered(number uint64) sentCopy {
	i := number - s.first
	if i >= uint64(len(s.copies)) || s.copies[i].payment == nil {
		return sentCopy{}
	}
	f := s.copies[i]
	s.copies[i].payment = nil
	if !f.question {
		s.unanswered--
	}
	for len(s.copies) > 0 && s.copies[0].payment == nil {
		s.copies, s.first = s.copies[1:], s.first+1
	}
	return f
}

// carries reports whether this copy of p is the one that is relied on.
func (s *Stream) carries(p *Payment, number uint64) bool { return p.stream == s && p.number == number }

// asks is [Stream.carries] for the question of a payment that is unfinished.
func (s *Stream) asks(p *Payment, number uint64) bool {
	return !p.finished && p.question != nil && p.question.stream == s && p.question.number == number
}

// older returns the oldest payment that relies on this stream if it was sent before a time, or else nil.
func (s *Stream) older(than time.Duration) *Payment { return s.search(&s.searched, than, s.carries) }

// olderQuestion does the same for questions.
func (s *Stream) olderQuestion(than time.Duration) *Payment {
	return s.search(&s.searchedQuestions, than, s.asks)
}

func (s *Stream) search(number *uint64, than time.Duration, reliedOn func(*Payment, uint64) bool) *Payment {
	for *number = max(*number, s.first); *number < s.first+uint64(len(s.copies)); *number++ {
		if f := s.copies[*number-s.first]; f.sent >= than {
			break
		} else if f.payment != nil && reliedOn(f.payment, *number) {
			return f.payment
		}
	}
	return nil
}

func (s *Stream) dead(now time.Duration) bool {
	return s.silence(now) > Probation || len(s.copies) > 0 && now-s.copies[0].sent > overdueAfter
}
