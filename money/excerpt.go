package money

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// An Excerpt shows that a payment has some output: nobody can make one with another output and the same [Ref].
// Of a payment in format 3 it shows no input and no other output. Of one in format 1 it shows them all.
//
// Excerpts are equal under == exactly when their bytes are. The zero value shows nothing.
type Excerpt struct {
	raw    string
	ref    Ref
	index  uint16
	output Output
}

// Excerpts returns an excerpt for each of the outputs from one index up to another.
func (p *Payment) Excerpts(from, to int) (excerpts []Excerpt) {
	begin := func(i int) []byte {
		return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64([]byte{p.Format.Byte()}, uint64(p.Expiry)), uint16(i))
	}
	if p.Format == Format1 {
		for i, ref := from, p.Ref(); i < to; i++ {
			excerpts = append(excerpts, Excerpt{string(p.appendBody(begin(i))), ref, uint16(i), p.Outputs[i]})
		}
		return excerpts
	}
	p.withTree(func(t *tree) {
		for i := from; i < to; i++ {
			salt, path := sha256.Sum256(appendSalt(nil, &p.Secret, uint16(i))), t.path(i)
			raw := append(p.Outputs[i].append(append(append(begin(i), t.head[:]...), salt[:]...)), byte(len(path)))
			for _, sibling := range path {
				raw = append(raw, sibling[:]...)
			}
			excerpts = append(excerpts, Excerpt{string(raw), Ref{p.Expiry, *t.digest}, uint16(i), p.Outputs[i]})
		}
	})
	return excerpts
}

// Ref returns the reference to the payment, which follows from the rest.
func (e Excerpt) Ref() Ref { return e.ref }

// Coin returns the coin that the output becomes.
func (e Excerpt) Coin(network Network) Coin { return Coin{e.ref.ID(network), e.index, e.output} }

// ShowsAll reports whether the excerpt gives away all of its payment's inputs and outputs.
func (e Excerpt) ShowsAll() bool { return e.raw != "" && e.raw[0] == Format1.Byte() }

// Append appends the excerpt's canonical bytes to dst.
func (e Excerpt) Append(dst []byte) []byte { return append(dst, e.raw...) }

// CutExcerpt reads an excerpt from the start of some bytes, and returns the rest. Its error is an [*Error].
func CutExcerpt(raw []byte) (e Excerpt, rest []byte, _ error) {
	r := reader{rest: raw}
	format := r.format()
	e.ref.Expiry, e.index = int64(r.uint64()), r.uint16()
	if format == Format1 {
		r.wholeBody(&e)
	} else {
		r.branch(&e)
	}
	if r.err != nil {
		return Excerpt{}, nil, r.err
	}
	e.raw = string(r.since(raw))
	return e, r.rest, nil
}

func (r *reader) wholeBody(e *Excerpt) {
	var p Payment
	if e.ref.Digest = hashOf(bodyDomain, r.body(&p)); int(e.index) < len(p.Outputs) {
		e.output = p.Outputs[e.index]
	} else {
		r.fail(Malformed, "the payment has no output %d", e.index)
	}
}

// branch needs no count of the outputs. Each 1 in the index is a sibling on the left. A node that has
// no sibling is the last of its level, as are all its ancestors, so those on the right belong to the lowest zeros.
func (r *reader) branch(e *Excerpt) {
	head, salt := r.bytes32(), r.bytes32()
	r.output(&e.output)
	node := sha256.Sum256(appendLeaf(nil, &salt, e.index, &e.output))
	onRight := int(r.uint8()) - bits.OnesCount16(e.index)
	for bit := uint16(1); bit < MaxOutputs; bit <<= 1 {
		if e.index&bit != 0 {
			node = hashPair(nodeDomain, r.bytes32(), node)
		} else if onRight > 0 {
			node, onRight = hashPair(nodeDomain, node, r.bytes32()), onRight-1
		}
	}
	if onRight != 0 || e.index >= MaxOutputs {
		r.fail(Malformed, "no payment has such a path to output %d", e.index)
	}
	e.ref.Digest = hashPair(treeDomain, head, node)
}

func hashPair(domain string, left, right [32]byte) [32]byte {
	return sha256.Sum256(appendPair(make([]byte, 0, 2*sha256.BlockSize), domain, &left, &right))
}
