package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/coordinator/outcome"
)

const (
	// The store is read back for one part in restShare of the time, and no more often than every leastRest.
	restShare = 10
	leastRest = 5 * time.Second
	// volumesTime is for how long one pass goes on to the next volume.
	volumesTime = 2 * time.Minute
)

// A pacer is called with the size of each object that has been read.
type pacer func(ctx context.Context, bytes int) error

func (r Reader) checkObject(ctx context.Context, ref Ref, pace pacer) error {
	content, err := r.object(ctx, ref)
	if err != nil {
		return err
	}
	return pace(ctx, len(content))
}

func (r Reader) checkFile(ctx context.Context, file File, pace pacer) error {
	pieces, err := r.pieces(ctx, file)
	for i := 0; i < len(pieces) && err == nil; i++ {
		err = r.checkObject(ctx, pieces[i], pace)
	}
	return err
}

// checkSinceBase reads the records from a record's base up to itself, and all that they list.
func (r Reader) checkSinceBase(ctx context.Context, newest Record, pace pacer) error {
	var setup Setup
	for record, err := range r.records(ctx, newest.Base.Number, newest.Number) {
		if err != nil {
			return err
		}
		var refs []Ref
		if record.Setup != setup {
			setup, refs = record.Setup, record.Setup.refs()
		}
		for _, run := range record.Runs {
			refs = append(refs, run.Object)
		}
		for _, err := range inOrder(len(refs), readAhead, func(i int) (any, error) { return nil, r.checkObject(ctx, refs[i], pace) }) {
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckPresent returns a [Damage] if the store lacks a piece of some files. It reads only their lists of pieces.
func (r Reader) CheckPresent(ctx context.Context, files []File) error {
	names, err := r.Store.List(ctx, objectsFolder)
	if err != nil {
		return err
	}
	for pieces, err := range inOrder(len(files), recordsAhead, func(i int) ([]Ref, error) { return r.pieces(ctx, files[i]) }) {
		if err != nil {
			return err
		}
		for _, piece := range pieces {
			if _, present := slices.BinarySearch(names, piece.String()); !present {
				return &Damage{piece.String(), "it is missing"}
			}
		}
	}
	return nil
}

// readBack keeps reading what a replay from the newest base would need. Damage raises an alarm, and brings on a new base.
func (s *shipper) readBack(ctx context.Context) {
	turn := int(rand.Int32()) // so that a backup which is often restarted does not always read the same volumes
	for rest := leastRest; sleep.For(ctx, rest); {
		var newest Record
		if s.locked(func() { newest = s.written }); newest.Base.Number == 0 || newest.Damage != "" || s.state().Damage != "" {
			continue // known damage stays until a new base has left it behind, and must bring on only that one
		}
		reader, began := s.reader, time.Now()
		reader.Trust = s.Credential.Latest().Trust
		err := reader.checkInTurn(ctx, newest, &turn, s.pace)
		if rest = leastRest; err == nil || ctx.Err() != nil {
			rest = max(leastRest, (restShare-1)*time.Since(began))
		} else if first, markErr := reader.firstKept(ctx); markErr == nil && first > newest.Base.Number {
			continue // that base has been pruned meanwhile
		} else if isDamage(err) {
			s.noteDamage(err)
		} else {
			s.troubles.raise(storeFails, fmt.Errorf("reading the store back: %w", err))
		}
	}
}

// checkInTurn reads all that a restore from a record's base would, except for the volumes of old outcomes, of which there may be years.
// It sees that those are there, and reads them in turn for volumesTime.
func (r Reader) checkInTurn(ctx context.Context, newest Record, turn *int, pace pacer) error {
	base, err := r.base(ctx, newest.Base)
	if err != nil {
		return err
	}
	var volumes []File
	for _, file := range base.files() {
		if outcome.IsVolume(file.Blob) {
			volumes = append(volumes, file)
		} else if err := r.checkFile(ctx, file, pace); err != nil {
			return err
		}
	}
	if len(volumes) > 0 {
		err = r.CheckPresent(ctx, volumes)
	}
	for i, began := 0, time.Now(); i < len(volumes) && err == nil && time.Since(began) < volumesTime; i++ {
		*turn++
		err = r.checkFile(ctx, volumes[*turn%len(volumes)], pace)
	}
	if err != nil {
		return err
	}
	return r.checkSinceBase(ctx, newest, pace)
}
