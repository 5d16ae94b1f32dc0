package backup

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A Source is what a restore takes from a store: a base, and each group's log since.
type Source struct {
	Newest Record
	Base   BaseRef
	Audit  uint64
	Logs   []*StoredLog
	Lacks  string // the first of the reasons, if any, for which it cannot be said to have all payments up to any time
}

// A StoredLog is one group's part of a [Source].
type StoredLog struct {
	Group Group
	From  Checkpoint       // which has no files if the group was added after the base
	Last  storage.Position // up to which the entries lead on from there
	At    time.Time        // when the last of them was listed
	Ended string           // why the log ends before what the store lists, if it does
	// Complete says that the group was drained and removed, and that all its log is here.
	Complete bool
	// OneClock says that At is by the backup's clock, which it may not have compared with the sites': it was of an earlier release, or had heard too few.
	OneClock bool

	sitesLead time.Duration // see [Record.SitesLead]
	reader    Reader
	history   history
}

// ListedAt returns At by the sites' clocks. Those outvote the backup's, unless the reader's own shows that they were ahead.
func (l *StoredLog) ListedAt(now time.Time) time.Time {
	if bySites := l.At.Add(l.sitesLead); l.sitesLead < 0 || !bySites.After(now) {
		return bySites
	}
	return l.At
}

// takeClocks doubts a bare lead of zero, which is also what 1952eb96 wrote when it did not know.
func (l *StoredLog) takeClocks(r Record) {
	l.sitesLead, l.OneClock = r.SitesLead, r.SitesLead == 0 && !r.ClocksCompared
}

// NewLog returns the log of a group of which the store has only the files of its first checkpoint, if those.
func (r Reader) NewLog(group Group, first []File) *StoredLog {
	return &StoredLog{Group: group, From: Checkpoint{At: storage.Origin, Files: first}, Last: storage.Origin, reader: r, history: history{group: group}}
}

// OpenSource reads the index from a base on, which is the newest if its number is zero. Whatever is missing or damaged is an error,
// now or when it is read. Only the objects in endBefore are not read: the index, or one group's log, ends before each.
func (r Reader) OpenSource(ctx context.Context, wanted uint64, endBefore []string) (*Source, error) {
	numbers, err := r.numbers(ctx, indexFolder)
	if err != nil || len(numbers) == 0 {
		return nil, cmp.Or(err, ErrNoBase)
	}
	last, unused := numbers[len(numbers)-1], map[string]bool{}
	for _, name := range endBefore {
		if number, ok := numberIn(name); ok && number > 1 && name == numbered(indexFolder, number) {
			last = min(last, number-1)
		} else {
			unused[name] = true
		}
	}
	newest, err := r.endAt(ctx, last, numbers)
	if err != nil {
		return nil, err
	}
	return r.sourceAt(ctx, newest, wanted, unused)
}

// SourceAt returns the source that ends with a record, from that record's base. It is for a caller that will not read
// the objects itself, so it also counts any damage that the backup has found, unless that has been mended.
func (r Reader) SourceAt(ctx context.Context, newest Record) (*Source, error) {
	s, err := r.sourceAt(ctx, newest, 0, nil)
	if name, _, damaged := strings.Cut(newest.Damage, " "); err == nil && damaged && !r.isSound(ctx, name) {
		s.lack("the backup has found that " + newest.Damage)
	}
	return s, err
}

// isSound reports whether a name is that of a record or an object which reads as it should.
func (r Reader) isSound(ctx context.Context, name string) bool {
	number, _ := numberIn(name)
	if name == numbered(indexFolder, number) {
		_, err := r.record(ctx, number)
		return err == nil
	}
	ref := Ref{Number: number}
	if _, sum, _ := strings.Cut(wholeName(name), "-"); ref.Sum.UnmarshalText([]byte(sum)) != nil {
		return false
	}
	_, err := r.object(ctx, ref)
	return err == nil
}

// sourceAt returns the source that ends with a record, and before some runs. It empties the set of their names.
func (r Reader) sourceAt(ctx context.Context, newest Record, wanted uint64, unused map[string]bool) (_ *Source, err error) {
	s := &Source{Newest: newest}
	if s.Base, err = r.findBase(ctx, s.Newest, wanted); err != nil {
		return nil, err
	}
	base, err := r.base(ctx, s.Base)
	if err != nil {
		return nil, err
	}
	logs := map[Group]*StoredLog{}
	for group, g := range base.Groups {
		l := r.NewLog(group, nil)
		_, l.From = g.inOrder()
		l.Last, l.At, l.history.BaseGroup, logs[group] = l.From.At, s.Base.At, g, l
		l.takeClocks(newest)
	}
	for record, err := range r.records(ctx, s.Base.Number, newest.Number) {
		if err != nil {
			return nil, err
		}
		for _, run := range record.Runs {
			if logs[run.Group] == nil {
				logs[run.Group] = r.NewLog(run.Group, nil)
			}
			logs[run.Group].add(run, record, unused[run.Object.String()])
			delete(unused, run.Object.String())
		}
		s.takeWord(record, logs)
	}
	if err := s.addUnseen(ctx, r, logs); err != nil {
		return nil, err
	}
	for name := range unused {
		return nil, fmt.Errorf("%s is neither a record of the index nor a run of log since base %d, so no log can end before it", name, s.Base.Number)
	}
	s.Audit, s.Logs = base.Audit, slices.SortedFunc(maps.Values(logs), func(a, b *StoredLog) int { return a.Group.Compare(b.Group) })
	return s, nil
}

// findBase goes back by the index, so that a later base which is damaged does not hide it.
func (r Reader) findBase(ctx context.Context, newest Record, wanted uint64) (BaseRef, error) {
	ref := newest.Base
	for wanted != 0 && ref.Number > wanted {
		record, err := r.record(ctx, ref.Number)
		if err != nil || record.Base.Number >= ref.Number {
			base, baseErr := r.base(ctx, ref)
			if baseErr != nil {
				return ref, baseErr
			}
			record.Base = base.Previous
		}
		ref = record.Base
	}
	if wanted != 0 && ref.Number != wanted {
		return ref, fmt.Errorf("the store has no base %d: `kestrel backup status` lists those that it has", wanted)
	} else if ref.Number == 0 {
		return ref, ErrNoBase
	}
	return ref, nil
}

func (l *StoredLog) add(run Run, listing Record, excluded bool) {
	switch {
	case l.Ended != "":
	case excluded:
		l.Ended = fmt.Sprint("it was told to end before ", run.Object)
	case run.After.Index > l.Last.Index:
		l.Ended = fmt.Sprintf("the backup never had entries %d to %d", l.Last.Index+1, run.After.Index)
	default:
		if l.history.runs = append(l.history.runs, run); run.Last.Index > l.Last.Index {
			l.Last, l.At = run.Last, listing.At
			l.takeClocks(listing)
		}
	}
}

// Open returns the checkpoint, and a directory that has its files.
func (l *StoredLog) Open(ctx context.Context) (storage.FS, storage.Checkpoint, error) {
	dir := newStoredDir(ctx, l.reader, l.From.Files)
	cp, err := dir.load(l.From.Files)
	return dir, cp, err
}

// Entries yields those after the checkpoint.
func (l *StoredLog) Entries(ctx context.Context) iter.Seq2[storage.Entry, error] {
	return l.reader.entries(ctx, l.history.runs, l.From.At, l.Last.Index)
}

// Check compares the contents of the base's two checkpoints, and reads the sealed outcomes, which no replay does.
func (l *StoredLog) Check(ctx context.Context, machines Machines) (err error) {
	defer Stopped(&err)
	if l.Last.Index < l.history.Closing {
		return fmt.Errorf("its log ends at entry %d, and the base needs it up to %d", l.Last.Index, l.history.Closing)
	}
	if l.history.Closing != 0 {
		p, err := replayer{l.reader, machines}.start(ctx, &l.history)
		if err != nil {
			return err
		}
		p.Close()
	}
	if l.Group.Role != protocol.Coordinator {
		return nil
	}
	files := l.From.Files
	for _, err := range inOrder(len(files), readAhead, func(i int) (any, error) { return nil, l.reader.CopyFile(ctx, files[i], new(storage.ReadOnlyDir)) }) {
		if err != nil {
			return err
		}
	}
	return nil
}

// Object returns one whose content matches its name.
func (r Reader) Object(ctx context.Context, ref Ref) ([]byte, error) { return r.object(ctx, ref) }
