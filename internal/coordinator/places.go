package coordinator

import "kestrel.example/kestrel/internal/protocol"

// This file confirms payments by their places in their validators' frames; see [protocol.Places].
// Nothing here has a guard, since the validator checks the places against their sum.

// A frame is a numbered Submit or Ask.
type frame struct {
	from      waiter
	number    uint64
	confirmed bitmap // places that have yet to be told
	sum       uint64 // of their payments
	untold    bool   // there are some, and it is in [intake.untold]
}

// A place is where in a frame a validator has named a payment. The zero value has it answered by its tag.
type place struct {
	*frame
	at uint32
}

// newFrame returns nil if the payments must be answered by their tags.
func newFrame(from waiter, number uint64, payments int) *frame {
	if number == 0 || payments > protocol.MaxPlaces {
		return nil
	}
	return &frame{from: from, number: number, confirmed: newBitmap(payments)}
}

// placeOf returns a request's place, if the frame had just that reference there.
func (f *frame) placeOf(req *request, at int, named *protocol.Ref) place {
	if *named != req.swap.Ref {
		return place{}
	}
	return place{f, uint32(at)}
}

// replyAt tells a waiter a request's answer, by a place if it can. That is then used up.
func (in *intake) replyAt(p *place, w waiter, req *request, answer protocol.Answer) {
	if f := p.frame; f == nil || answer != protocol.Confirmed {
		in.reply(w, req.swap.Ref, answer)
	} else {
		f.confirmed.add(p.at)
		if f.sum += req.refSum; !f.untold {
			f.untold, in.untold, in.replying = true, append(in.untold, f), true
		}
	}
	*p = place{}
}

// gatherPlaces puts the confirmed places in their validators' answers.
func (in *intake) gatherPlaces() {
	for _, f := range in.untold {
		m := &in.replies[f.from]
		m.Confirmed = append(m.Confirmed, protocol.Places{Frame: f.number, At: f.confirmed.list(), Sum: f.sum})
		clear(f.confirmed)
		f.sum, f.untold = 0, false
	}
	in.untold = nil
}
