package protocol

import (
	"iter"
	"math/bits"
	"slices"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// A Ballot is a shard's votes on the shares of one [Prepare], as two bitmaps. Those stop at
// the last vote that is not Yes, so the usual ballot costs the same however many shares it has.
type Ballot struct {
	shares int
	words  []voteWord // the last is not zero
}

// A voteWord has the low and the high bits of the votes on 64 shares.
type voteWord struct{ low, high uint64 }

// NewBallot returns a vote of Yes on each of so many shares.
func NewBallot(shares int) Ballot { return Ballot{shares: shares} }

// BallotOf returns the ballot that has some votes.
func BallotOf(votes ...Vote) Ballot {
	b := NewBallot(len(votes))
	for share, vote := range votes {
		b.Set(share, vote)
	}
	return b
}

// Len returns the number of votes.
func (b *Ballot) Len() int { return b.shares }

// At returns the vote on a share.
func (b *Ballot) At(share int) Vote {
	b.require(share)
	if share/64 >= len(b.words) {
		return Yes
	}
	w, bit := b.words[share/64], uint(share)%64
	return Vote(w.low>>bit&1 | w.high>>bit&1<<1)
}

func (b *Ballot) require(share int) {
	if uint(share) >= uint(b.shares) {
		panic("protocol: a ballot has no such share")
	}
}

// Set changes the vote on a share.
func (b *Ballot) Set(share int, vote Vote) {
	change, bit := uint64(b.At(share)^vote), uint(share)%64
	if change == 0 {
		return
	}
	b.words = append(b.words, make([]voteWord, max(share/64+1-len(b.words), 0))...)
	b.words[share/64].low ^= change & 1 << bit
	b.words[share/64].high ^= change >> 1 << bit
	for n := len(b.words); n > 0 && b.words[n-1] == (voteWord{}); n-- {
		b.words = b.words[:n-1]
	}
}

// Refusals yields the votes that are not Yes, with their shares, in order.
func (b *Ballot) Refusals() iter.Seq2[int, Vote] {
	return func(yield func(int, Vote) bool) {
		for n, w := range b.words {
			for left := w.low | w.high; left != 0; left &= left - 1 {
				if share := 64*n + bits.TrailingZeros64(left); !yield(share, b.At(share)) {
					return
				}
			}
		}
	}
}

// Votes lists the votes.
func (b *Ballot) Votes() []Vote {
	votes := slices.Repeat([]Vote{Yes}, b.shares)
	for share, vote := range b.Refusals() {
		votes[share] = vote
	}
	return votes
}

// Code writes or reads the ballot. Equal votes give equal bytes, which replicas compare.
func (b *Ballot) Code(c *wire.Codec) {
	if !c.Since(release.Columns) {
		b.codeRows(c)
		return
	}
	wire.UpTo(c, &b.shares, MaxBatchAttempts)
	wire.Slice(c, &b.words, 2, func(w *voteWord, c *wire.Codec) { wire.Numbers(c, &w.low, &w.high) })
	if n := len(b.words); n > 0 {
		last := bits.Len64(b.words[n-1].low | b.words[n-1].high)
		if fits := last > 0 && 64*(n-1)+last <= b.shares; c.Reading() && !fits {
			*b = Ballot{}
			c.Require(false)
		}
	}
}
