package coordinator

import (
	"cmp"
	"iter"
	"slices"

	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// A standing is what the leader knows of 64 attempts of a batch. Each field is one word of a [bitmap].
type standing struct {
	awaited             uint64 // some vote has yet to come
	absent, busy, moved uint64 // some shard has voted so

	// An attempt is in one of these, or in none if its Admit refused it.
	undecided, confirmed, rejected, retried uint64

	unproposed uint64 // this leader has decided it, and no entry says so yet
}

// doomed returns the attempts that are known never to confirm.
func (s *standing) doomed() uint64 {
	return (s.absent | s.busy | s.moved | ^s.undecided) &^ s.confirmed
}

func (s *standing) refused() uint64 { return ^(s.undecided | s.confirmed | s.rejected | s.retried) }

// standingOf returns how up to 64 attempts stand, by what the log says of them.
func standingOf(fates []fate) standing {
	var with [refused + 1]uint64
	for i, f := range fates {
		with[f.verdict] |= 1 << i
	}
	return standing{undecided: with[undecided], confirmed: with[confirmed], rejected: with[rejected], retried: with[retried]}
}

// auditNumbers knows the largest audit number among each attempt's votes. Those of one batch are nearly always all the same.
type auditNumbers struct {
	given []numbered // by descending number
	sum   guard.Sum
}

type numbered struct {
	number   uint64
	attempts bitmap
}

// auditNumbersOf returns those that the log has. A faulty leader may have made them all differ, so it sums them only once.
func auditNumbersOf(fates []fate) (a auditNumbers) {
	for i, f := range fates {
		a.with(f.number, (len(fates)+63)/64).add(uint32(i))
	}
	a.sum = a.freshSum()
	return a
}

// with returns the attempts that have been given a number.
func (a *auditNumbers) with(number uint64, words int) bitmap {
	at, found := slices.BinarySearchFunc(a.given, number, func(n numbered, number uint64) int { return cmp.Compare(number, n.number) })
	if !found {
		a.given = slices.Insert(a.given, at, numbered{number, make(bitmap, words)})
	}
	return a.given[at].attempts
}

func (a *auditNumbers) freshSum() (sum guard.Sum) {
	for _, n := range a.given {
		sum = sum.And(guard.Sum(n.number)).And(guard.Items(n.attempts))
	}
	return sum
}

// add notes that some attempts have a vote with a number.
func (a *auditNumbers) add(number uint64, attempts bitmap) {
	a.sum.Check(a.freshSum())
	given := a.with(number, len(attempts))
	for n, word := range attempts {
		given[n] |= word
	}
	a.sum = a.freshSum()
}

// divide yields some attempts by their numbers. It uses up their bitmap, and reuses the one that it yields.
func (a *auditNumbers) divide(attempts bitmap) iter.Seq2[uint64, bitmap] {
	return func(yield func(uint64, bitmap) bool) {
		a.sum.Check(a.freshSum())
		share := make(bitmap, len(attempts))
		for _, given := range a.given {
			for n, word := range given.attempts {
				share[n], attempts[n] = attempts[n]&word, attempts[n]&^word
			}
			if !yield(given.number, share) {
				return
			}
		}
		yield(0, attempts)
	}
}
