package backup

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/ops/store"
)

const (
	// readAhead is how many large objects are fetched at once, and recordsAhead how many records.
	readAhead    = 4
	recordsAhead = 32
)

// ErrNoBase says that a store is of no use yet.
var ErrNoBase = errors.New("the store has no base yet: check its name, and let `kestrel backup run` finish one")

// A Reader reads one cluster's store, and checks all that it reads. What fails is a [Damage].
type Reader struct {
	Store  store.Store
	Trust  pki.Trust
	Ledger Sum
}

// A storedRecord is a record, and the sum by which the next names it.
type storedRecord struct {
	Record
	sum       Sum
	byRetired bool // its signer's authority is
}

func (r Reader) record(ctx context.Context, number uint64) (record storedRecord, err error) {
	name := numbered(indexFolder, number)
	text, err := r.get(ctx, name)
	if err == nil {
		record.sum, err = sha256.Sum256(text), unsign(r.Trust, r.Ledger, name, text, &record.Record)
		var envelope signed
		record.byRetired = json.Unmarshal(text, &envelope) == nil && len(r.Trust.Retired()) > 0 && !envelope.isUnder(r.Trust)
	}
	return record, err
}

// records yields those from one number to another, or why each cannot be used.
func (r Reader) records(ctx context.Context, first, last uint64) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		var previous Sum
		for record, err := range inOrder(int(max(last+1, first)-first), recordsAhead, func(i int) (storedRecord, error) { return r.record(ctx, first+uint64(i)) }) {
			if err == nil && previous != (Sum{}) && record.Previous != (Sum{}) && record.Previous != previous {
				err = &Damage{numbered(indexFolder, record.Number), "it does not follow the record before it, as when two backups share a store"}
			}
			if previous = record.sum; err != nil {
				previous = Sum{}
			}
			if !yield(record.Record, err) {
				return
			}
		}
	}
}

// numbers lists those of the records or marks in a folder, ascending.
func (r Reader) numbers(ctx context.Context, folder string) (numbers []uint64, _ error) {
	names, err := r.Store.List(ctx, folder)
	for _, name := range names {
		if number, ok := numberIn(name); ok && name == numbered(folder, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// Newest returns the last record of the index.
func (r Reader) Newest(ctx context.Context) (Record, error) {
	numbers, err := r.numbers(ctx, indexFolder)
	if err != nil {
		return Record{}, err
	} else if len(numbers) == 0 {
		return Record{}, ErrNoBase
	}
	return r.endAt(ctx, numbers[len(numbers)-1], numbers)
}

// endAt returns a record that is to be the last of an index. An authority may have been retired because it was stolen. So what it
// signed counts only if a record of a present authority comes later, and so vouches for it, or if the store has no such record at all.
func (r Reader) endAt(ctx context.Context, last uint64, numbers []uint64) (Record, error) {
	end, err := r.record(ctx, last)
	if err != nil || !end.byRetired {
		return end.Record, err
	}
	count, _ := slices.BinarySearch(numbers, last)
	for earlier, err := range inOrder(count, recordsAhead, func(i int) (storedRecord, error) { return r.record(ctx, numbers[count-1-i]) }) {
		if err == nil && !earlier.byRetired {
			return Record{}, &Damage{numbered(indexFolder, earlier.Number+1), "it is signed under a retired authority, which the backup had left"}
		} else if err != nil && !isDamage(err) {
			return Record{}, err
		}
	}
	return end.Record, nil
}

// firstKept returns the number of the first record that has not been pruned.
func (r Reader) firstKept(ctx context.Context) (uint64, error) {
	marks, err := r.numbers(ctx, prunedFolder)
	if err != nil || len(marks) == 0 {
		return 1, err
	}
	first := marks[len(marks)-1]
	name := numbered(prunedFolder, first)
	text, err := r.get(ctx, name)
	if err == nil {
		err = unsign(r.Trust, r.Ledger, name, text, new(time.Time))
	}
	return first, err
}

func (r Reader) base(ctx context.Context, ref BaseRef) (*Base, error) {
	text, err := r.object(ctx, ref.object())
	if err != nil {
		return nil, err
	}
	base := new(Base)
	return base, json.Unmarshal(text, base)
}

// Bases lists those that have not been pruned, from a record's own back to the oldest. After an error it lists the later ones.
func (r Reader) Bases(ctx context.Context, newest Record) (bases []BaseRef, _ error) {
	first, err := r.firstKept(ctx)
	for ref := newest.Base; err == nil && ref.Number >= first; {
		var base *Base
		bases = append(bases, ref)
		if base, err = r.base(ctx, ref); err == nil {
			ref = base.Previous
		}
	}
	return bases, err
}

func (r Reader) pieces(ctx context.Context, file File) (pieces []Ref, _ error) {
	list, err := r.object(ctx, file.Pieces)
	if err != nil {
		return nil, err
	} else if int64(len(list)) != admin.Pieces(file.Blob)*sha256.Size {
		return nil, &Damage{file.Pieces.String(), "it does not list the pieces of " + file.Name()}
	}
	for sum := range slices.Chunk(list, sha256.Size) {
		pieces = append(pieces, Ref{file.Pieces.Number, Sum(sum)})
	}
	return pieces, nil
}

// inOrder yields the results of n pieces of work in their order, and has some under way at once. None outlives it.
func inOrder[T any](n, ahead int, work func(i int) (T, error)) iter.Seq2[T, error] {
	type result struct {
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		var begun []chan result
		defer func() {
			for _, done := range begun {
				<-done
			}
		}()
		for i := range n {
			for next := i + len(begun); next < min(i+ahead, n); next++ {
				done := make(chan result, 1)
				begun = append(begun, done)
				go func() {
					value, err := work(next)
					done <- result{value, err}
				}()
			}
			r := <-begun[0]
			if begun = begun[1:]; !yield(r.value, r.err) {
				return
			}
		}
	}
}
