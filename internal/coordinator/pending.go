package coordinator

import (
	"kestrel.example/kestrel/internal/base/hot"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// pending is the leader's one index of the payments that it is working on, or has been told to expect.
type pending struct {
	byTag     hot.Map[record]
	requests  int
	questions int
}

// A record is what the leader has for one tag. It has a request or a question, and both only if their tails differ.
type record struct {
	request  *request
	question heldQuestion
}

// request returns the request that has a tag, or nil.
func (p *pending) request(tag *protocol.Tag) *request {
	if r := p.byTag.Find(tag.Key()); r != nil {
		return r.request
	}
	return nil
}

// add takes a request whose tag has none. A question that was held for its payment passes to it.
func (p *pending) add(req *request) {
	r, _ := p.byTag.Entry(req.swap.Tag.Key())
	r.request, p.requests = req, p.requests+1
	if q := r.question; q.ask != nil && q.ref().Tail.Fits(req.swap.Tail) {
		q.passTo(req)
		p.release(r)
	}
}

func (p *pending) remove(req *request) {
	key := req.swap.Tag.Key()
	r, _ := p.byTag.Take(key)
	guard.Check(r.request == req)
	if p.requests--; r.question.ask != nil {
		p.byTag.Put(key, record{question: r.question})
	}
}

// hold marks a tag that has no question.
func (p *pending) hold(q heldQuestion) {
	r, _ := p.byTag.Entry(q.ref().Tag.Key())
	r.question, p.questions = q, p.questions+1
	q.ask.held++
}

func (p *pending) release(r *record) {
	p.questions--
	r.question.ask.held--
	r.question = heldQuestion{}
}

// drop ends the hold on a question, and reports whether it was still held.
func (p *pending) drop(q heldQuestion) bool {
	key := q.ref().Tag.Key()
	r := p.byTag.Find(key)
	if r == nil || r.question != q {
		return false
	}
	if p.release(r); r.request == nil {
		p.byTag.Delete(key)
	}
	return true
}
