package transport

import (
	"slices"
	"time"
)

// A Trial selects one of the designs that journal/links.md compares.
type Trial struct {
	Stripes    int    // at most; 0 for the lane's own bound
	Eager      bool   // open them all at once
	Choice     string // "first" with room, "emptiest" by unacknowledged bytes, or by "turns"
	Congestion string // the kernel's algorithm; empty for its default
	Twice      bool   // write everything to two stripes
	Resend     bool   // write again, to another stripe, what is acknowledged late
}

// A flight is a write that has not been acknowledged.
type flight struct {
	batch []byte
	end   int64 // in the stripe's bytes
	at    time.Time
}

func (l *link) limit() int {
	if n := l.transport.config.Trial.Stripes; n > 0 {
		return n
	}
	return maxStripes[l.lane]
}

// openAll dials the stripes of an eager trial.
func (l *link) openAll() {
	for l.transport.config.Trial.Eager && len(l.stripes) < l.limit() && l.ctx.Err() == nil {
		for l.widen(); l.dialling > 0; l.dialling-- {
			if s := <-l.dialled; s != nil {
				l.stripes = append(l.stripes, s)
			}
		}
	}
}

// chooseBlindly is the choices that ignore the windows. It returns nil for "first".
func (l *link) chooseBlindly() *stripe {
	switch l.transport.config.Trial.Choice {
	case "turns":
		return l.stripes[l.sequence%uint64(len(l.stripes))]
	case "emptiest":
		return slices.MinFunc(l.stripes, func(a, b *stripe) int { return int(a.unacknowledged() - b.unacknowledged()) })
	}
	return nil
}

func (s *stripe) unacknowledged() int64 {
	acknowledged, _ := progress(s.socket.Conn)
	return s.socket.written - acknowledged
}

// insure follows each write with whatever redundancy is on trial.
func (l *link) insure(used *stripe, batch []byte) error {
	if l.transport.config.Trial.Twice {
		return l.stripes[1].writeAtOnce(batch)
	}
	if !l.transport.config.Trial.Resend {
		return nil
	}
	used.flights = append(used.flights, flight{slices.Clone(batch), used.socket.written, time.Now()})
	return l.resendLate()
}

func (l *link) resendLate() error {
	for _, s := range l.stripes {
		if len(s.flights) == 0 {
			continue
		}
		acknowledged, roundTrip := progress(s.socket.Conn)
		for ; len(s.flights) > 0; s.flights = s.flights[1:] {
			f := s.flights[0]
			if f.end <= acknowledged {
				continue
			}
			if time.Since(f.at) < roundTrip*9/4 {
				break
			}
			i := slices.IndexFunc(l.stripes, func(other *stripe) bool { return other != s && other.room() >= len(f.batch) })
			if i < 0 {
				break
			}
			if err := l.stripes[i].writeAtOnce(f.batch); err != nil {
				return err
			}
		}
	}
	return nil
}
