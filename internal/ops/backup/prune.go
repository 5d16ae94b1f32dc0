package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/ops/store"
)

// Pruned says what [Prune] has done, or would do.
type Pruned struct {
	Kept    []BaseRef `json:"kept"`    // newest first
	Removed int       `json:"removed"` // objects and records
}

// Prune removes the bases that were completed before a time, but never the newest, and all that only they need. A backup may be running.
// It removes nothing if any object of the bases that stay is missing, or if any that a restore from the newest would read is altered.
// It spares what builds use. With no credential, it only says what it would do.
func Prune(ctx context.Context, r Reader, credential *pki.Credential, before time.Time) (Pruned, error) {
	newest, err := r.Newest(ctx)
	if err == nil && newest.Base.Number == 0 {
		err = ErrNoBase
	}
	if err != nil {
		return Pruned{}, err
	}
	kept, needed, err := r.needed(ctx, newest, before)
	if err != nil {
		return Pruned{}, fmt.Errorf("nothing was removed, since what would stay cannot be read: %w", err)
	}
	first := kept[len(kept)-1].Number
	var needless []string
	missing := maps.Clone(needed)
	// Work that the index has yet to list has a number after the newest base's.
	for folder, limit := range map[string]uint64{objectsFolder: newest.Base.Number, copiedFolder: newest.Base.Number + 1, indexFolder: first, prunedFolder: first} {
		names, err := r.Store.List(ctx, folder)
		if err != nil {
			return Pruned{}, err
		}
		for _, name := range names {
			if number, ours := numberIn(name); ours && number < limit && !needed[wholeName(name)] {
				needless = append(needless, name)
			}
			delete(missing, name)
		}
	}
	if len(missing) > 0 {
		return Pruned{}, fmt.Errorf("nothing was removed, since what would stay is not whole: %w", &Damage{slices.Min(slices.Collect(maps.Keys(missing))), "it is missing"})
	}
	if err := r.checkRestorable(ctx, newest); err != nil {
		return Pruned{}, fmt.Errorf("nothing was removed, since what would stay is not whole: %w", err)
	}
	built, err := r.usedByBuilds(ctx) // last, since the reading takes long
	if err != nil {
		return Pruned{}, fmt.Errorf("nothing was removed, since the builds cannot be read: %w", err)
	}
	if needless = slices.DeleteFunc(needless, func(name string) bool { return built[wholeName(name)] }); credential != nil {
		err = r.remove(ctx, credential, first, needless)
	}
	return Pruned{kept, len(needless)}, err
}

// checkRestorable reads a record's base, and all that the index lists from there to the record.
func (r Reader) checkRestorable(ctx context.Context, newest Record) error {
	base, err := r.base(ctx, newest.Base)
	if err != nil {
		return err
	}
	files, unpaced := base.files(), func(context.Context, int) error { return nil }
	for _, err := range inOrder(len(files), 4*readAhead, func(i int) (any, error) { return nil, r.checkFile(ctx, files[i], unpaced) }) {
		if err != nil {
			return err
		}
	}
	return r.checkSinceBase(ctx, newest, unpaced)
}

// needed returns the bases that stay, and the names of the objects that they and the logs since need.
func (r Reader) needed(ctx context.Context, newest Record, before time.Time) (kept []BaseRef, names map[string]bool, _ error) {
	first, err := r.firstKept(ctx)
	if err != nil {
		return nil, nil, err
	}
	names = map[string]bool{}
	need := func(refs ...Ref) {
		for _, ref := range refs {
			names[ref.String()] = true
		}
	}
	listed := map[Ref]bool{}
	for ref := newest.Base; kept == nil || ref.Number >= first && !ref.At.Before(before); {
		base, err := r.base(ctx, ref)
		if err != nil {
			return nil, nil, err
		}
		files := slices.DeleteFunc(base.files(), func(f File) bool { return listed[f.Pieces] })
		for pieces, err := range inOrder(len(files), recordsAhead, func(i int) ([]Ref, error) { return r.pieces(ctx, files[i]) }) {
			if need(pieces...); err != nil {
				return nil, nil, err
			}
		}
		for _, file := range files {
			listed[file.Pieces] = true
			need(file.Pieces)
		}
		need(ref.object())
		kept, ref = append(kept, ref), base.Previous
	}
	for record, err := range r.records(ctx, kept[len(kept)-1].Number, newest.Number) {
		if need(record.Setup.refs()...); err != nil {
			return nil, nil, err
		}
		for _, run := range record.Runs {
			need(run.Object)
		}
	}
	return kept, names, nil
}

// remove writes the mark first, so that a pruning which is killed leaves nothing that looks like damage. A full store
// first gives up needless objects, from the oldest on, until the mark fits. A kill just then leaves a base damaged that was to go.
func (r Reader) remove(ctx context.Context, credential *pki.Credential, first uint64, names []string) error {
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(path.Base(a), path.Base(b)) }) // each begins with its number
	mark := numbered(prunedFolder, first)
	text, err := sign(credential, r.Ledger, mark, time.Now().UTC())
	if err != nil {
		return err
	}
	err = r.putOnce(ctx, mark, text)
	for _, name := range names {
		if store.IsFull(err) && !strings.HasPrefix(name, prunedFolder) { // the last mark counts until this one is there
			if err = r.Store.Delete(ctx, name); err == nil {
				err = r.putOnce(ctx, mark, text)
			}
		}
	}
	if store.IsFull(err) {
		return fmt.Errorf("%w. Removing the old bases made no room, as under a snapshot, and they now look damaged: make room, and prune again with the same --keep", err)
	} else if err != nil && !errors.Is(err, errTaken) { // by an earlier pruning's
		return err
	}
	for _, err := range inOrder(len(names), recordsAhead, func(i int) (any, error) { return nil, r.Store.Delete(ctx, names[i]) }) {
		if err != nil {
			return err
		}
	}
	return nil
}
