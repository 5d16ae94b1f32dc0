package money

import "slices"

// A Decoder decodes many payments at once, and hashes them side by side.
// Its zero value is ready for use, by one goroutine at a time.
type Decoder struct {
	hasher  *treeHasher
	decoded []Decoded

	// The payments' slices are cut from these.
	inputs     []Coin
	outputs    []Output
	signatures []Signature
}

// Decoded is what a [Decoder] makes of some bytes.
type Decoded struct {
	Payment Payment
	ID      ID
	// Err is that of [Payment.Decode]. If there is one, the id is zero and the payment means nothing.
	Err error

	digest Digest
}

// Decode gives each payment the result of [Payment.Decode] and [Ref.ID]. The next call overwrites
// them. The decoder keeps no reference to raws, but does keep about four times their size in memory.
func (d *Decoder) Decode(raws [][]byte) []Decoded {
	if d.hasher == nil {
		d.hasher = new(treeHasher)
	}
	bytes := 0
	for _, raw := range raws {
		bytes += min(len(raw), MaxPaymentBytes)
	}
	d.decoded = resize(d.decoded, len(raws))
	d.inputs = slices.Grow(d.inputs[:0], bytes/minCoinBytes)
	d.outputs = slices.Grow(d.outputs[:0], bytes/minOutputBytes)
	d.signatures = slices.Grow(d.signatures[:0], bytes/signatureBytes)

	inputs, outputs, signatures := d.inputs, d.outputs, d.signatures
	for i, raw := range raws {
		result, p := &d.decoded[i], &d.decoded[i].Payment
		p.Inputs, p.Outputs, p.Signatures = inputs, outputs, signatures
		var body []byte
		if body, result.Err = p.decode(raw); result.Err != nil {
			*result = Decoded{Err: result.Err}
			continue
		}
		inputs, outputs, signatures = cutOff(&p.Inputs), cutOff(&p.Outputs), cutOff(&p.Signatures)
		if p.Format == Format3 {
			d.hasher.queue(p, &result.digest)
		} else {
			d.hasher.Add((*[32]byte)(&result.digest), append(d.hasher.Buffer(), bodyDomain...), body)
		}
	}
	d.hasher.hashQueued()
	d.hasher.reset()
	for i := range d.decoded {
		if result := &d.decoded[i]; result.Err == nil {
			ref := Ref{result.Payment.Expiry, result.digest}
			d.hasher.Add((*[32]byte)(&result.ID), ref.appendMessage(d.hasher.Buffer(), &result.Payment.Network), nil)
		}
	}
	d.hasher.Flush()
	return d.decoded
}

// cutOff takes away a slice's spare room, and returns it.
func cutOff[T any](s *[]T) (spare []T) {
	spare, *s = (*s)[len(*s):], slices.Clip(*s)
	return spare
}
