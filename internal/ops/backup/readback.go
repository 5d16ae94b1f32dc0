package backup

import (
	"context"
	"errors"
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

// readBack keeps reading what a replay from the newest base would need. Damage raises an alarm, and brings on a new base.
func (s *shipper) readBack(ctx context.Context) {
	for rest := leastRest; sleep.For(ctx, rest); {
		var newest, now Record
		s.locked(func() { newest = s.written })
		began := time.Now()
		err := s.checkNewest(ctx, newest)
		rest = max(leastRest, (restShare-1)*time.Since(began))
		s.locked(func() { now = s.next })
		switch {
		case err == nil || ctx.Err() != nil:
		case now.Base != newest.Base: // that one may have been pruned since
			rest = leastRest
		case isDamage(err):
			s.noteDamage(err)
			// The damage stays until a new base has left it behind, and must bring on only that one.
			await(ctx, func() bool { return s.state().Base != newest.Base })
		default:
			s.troubles.raise(storeFails, fmt.Errorf("reading the store back: %w", err))
			rest = leastRest
		}
	}
}

// checkNewest reads only one of the volumes of old outcomes, since there may be years of them.
func (s *shipper) checkNewest(ctx context.Context, newest Record) error {
	if newest.Base.Number == 0 {
		return nil
	}
	base, err := s.reader.base(ctx, newest.Base)
	if err != nil {
		return err
	}
	files := base.files()
	rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	volume := slices.IndexFunc(files, func(f File) bool { return outcome.IsVolume(f.Blob) })
	for i, file := range files {
		if i == volume || !outcome.IsVolume(file.Blob) {
			if err := s.reader.checkFile(ctx, file, s.pace); err != nil {
				return err
			}
		}
	}
	for _, ref := range newest.Setup.refs() {
		err = errors.Join(err, s.reader.checkObject(ctx, ref, s.pace))
	}
	reader := s.reader
	reader.Trust = s.Credential.Latest().Trust
	for record, recordErr := range reader.records(ctx, newest.Base.Number, newest.Number) {
		err = errors.Join(err, recordErr)
		for i := 0; i < len(record.Runs) && err == nil; i++ {
			err = s.reader.checkObject(ctx, record.Runs[i].Object, s.pace)
		}
		if err != nil {
			break
		}
	}
	return err
}
