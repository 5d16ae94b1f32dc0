package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
)

// A world is a rig whose map changes whether or not the backup hears of it. It knows when each group worked.
type world struct {
	*rig
	// These are under the rig's lock.
	truth    *clustermap.Map
	mapAway  bool
	mapStale bool // replicas that the groups no longer obey answer for the map
	lives    map[Group]life
}

// A life has no end while the group is in the map.
type life struct{ from, to time.Time }

func newWorld(r *rig) *world {
	w := &world{rig: r, truth: r.Map(), lives: map[Group]life{}}
	for _, group := range groupsOf(w.truth) {
		w.lives[group] = life{from: r.began}
	}
	return w
}

func (w *world) Latest(context.Context) (_ *clustermap.Map, err error) {
	w.set(func() {
		if w.mapAway {
			err = errors.New("no replica of the map answers")
		} else if !w.mapStale {
			w.Adopt(w.truth)
		}
	})
	return w.Map(), err
}

func (w *world) KeepLog(ctx context.Context, h admin.Host, stored uint64) (directory.Span, error) {
	var l life
	if w.set(func() { l = w.lives[Group{h.Role, h.Group}] }); !l.to.IsZero() && time.Since(l.to) > admin.LingerTime {
		return directory.Span{}, syscall.ECONNREFUSED
	}
	span, err := w.rig.KeepLog(ctx, h, stored)
	w.set(func() {
		if w.mapStale { // otherwise they stand for an earlier release, which names no version
			span.MapVersion = w.truth.Version
		}
		if h.Site == 0 {
			span.MapVersion = math.MaxUint64 // one site's word must stop nothing
		}
	})
	return span, err
}

func (w *world) addShard() (number uint16) {
	w.set(func() {
		shards := w.truth.Topology.Shards
		number = max(w.truth.NextShard, slices.Max(shards)+1)
		w.truth, w.lives[Group{protocol.Shard, number}] = w.withShards(w.truth, append(slices.Clip(shards), number)...), life{from: time.Now()}
	})
	return number
}

func (w *world) removeShard(number uint16) {
	w.set(func() {
		group, rest := Group{protocol.Shard, number}, slices.DeleteFunc(slices.Clone(w.truth.Topology.Shards), func(n uint16) bool { return n == number })
		if len(rest) > 0 {
			w.truth, w.lives[group] = w.withShards(w.truth, rest...), life{w.lives[group].from, time.Now()}
		}
	})
}

// checkClaims compares what the store claims from each base with what the groups had committed. It returns the claim from the newest.
func (w *world) checkClaims() (newest time.Time) {
	w.t.Helper()
	ctx, reader := w.t.Context(), w.reader()
	reader.Store = w.store.clone()
	record, _ := reader.Newest(ctx)
	for i, base := range must(reader.Bases(ctx, record)) {
		source := must(reader.OpenSource(ctx, base.Number, nil))
		claim := source.WholeUpTo()
		if i == 0 {
			newest = claim
			if _, err := w.problems(reader); (err == nil) != (source.Err() == nil) {
				w.t.Fatalf("a check of the store gives %v, and a restore %v", err, source.Err())
			}
		}
		for _, group := range slices.SortedFunc(maps.Keys(w.lives), Group.Compare) {
			if err := w.lacks(source, group, claim); err != nil {
				w.t.Fatalf("from base %d, the store claims all payments up to %s, but %v", base.Number, claim.Sub(w.began), err)
			}
		}
	}
	return newest
}

// lacks says what a restore would miss of a group's work between the base's audit and a moment.
func (w *world) lacks(source *Source, group Group, upTo time.Time) error {
	l := w.lives[group]
	if !l.to.IsZero() && l.to.Before(upTo) {
		upTo = l.to
	}
	if !l.from.Before(upTo) || w.appliedAt(upTo) <= source.Audit {
		return nil
	}
	at := slices.IndexFunc(source.Logs, func(log *StoredLog) bool { return log.Group == group })
	if at < 0 {
		return fmt.Errorf("it has no log of %s", group)
	}
	if w.appliedAt(l.from) < source.Audit && len(source.Logs[at].From.Files) == 0 {
		return fmt.Errorf("it has no checkpoint of %s, which its audit read", group)
	}
	index := source.Logs[at].From.At.Index
	for entry, err := range source.Logs[at].Entries(w.t.Context()) {
		if index++; err != nil || !bytes.Equal(entry.Data, trueEntry(group, index)) {
			return fmt.Errorf("entry %d of %s is %q: %v", index, group, entry.Data, err)
		}
	}
	if index < w.appliedAt(upTo) {
		return fmt.Errorf("the log of %s ends at entry %d, and not %d", group, index, w.appliedAt(upTo))
	}
	return nil
}

// watch checks the store's claims for a while, and returns the last.
func (w *world) watch(length time.Duration) (claim time.Time) {
	w.t.Helper()
	for range length / second {
		time.Sleep(second)
		claim = w.checkClaims()
	}
	return claim
}

// absences are the ways in which a backup can miss what happens meanwhile.
func (w *world) absences(baseEvery time.Duration) map[string]func(meanwhile func()) {
	kill := w.shipFrom(w, baseEvery)
	cutOff := func(sites protocol.SiteSet) func(func()) {
		return func(meanwhile func()) {
			w.set(func() { w.mapAway, w.silent = true, sites })
			meanwhile()
			w.set(func() { w.mapAway, w.silent = false, 0 })
		}
	}
	return map[string]func(func()){
		"stopped": func(meanwhile func()) {
			must(0, kill())
			meanwhile()
			kill = w.shipFrom(w, baseEvery)
		},
		"cut off":              cutOff(protocol.SetOf(0, 1, 2, 3, 4)),
		"cut off from the map": cutOff(0),
		"unable to write the index": func(meanwhile func()) {
			w.store.setHook(func(ctx context.Context, name string) (bool, error) {
				if _, isNew := w.store.Get(ctx, name); isNew != nil && path.Dir(name) == indexFolder {
					return false, syscall.ENOSPC
				}
				return true, nil
			})
			meanwhile()
			w.store.setHook(nil)
		},
	}
}

var absences = []string{"stopped", "cut off", "cut off from the map", "unable to write the index"}

// An earlier release stored the later map, and noted no gap.
func TestAShardThatTheIndexNeverMentionsIsFoundAndBringsANewBase(t *testing.T) {
	withRig(t, func(r *rig) {
		w, ctx := newWorld(r), r.t.Context()
		kill := r.shipFrom(w, time.Hour)
		w.watch(6 * second)
		kill()
		added := w.addShard()
		time.Sleep(second)
		w.removeShard(added)
		record := r.newest()
		record.Number, record.Previous, record.Runs, record.CurrentAt = record.Number+1, Sum{}, nil, time.Now()
		record.Setup.Map, record.Setup.MapVersion = must(r.reader().PutObject(ctx, record.Number, cluster.EncodeCopy(w.truth))), w.truth.Version
		must(0, r.reader().PutRecord(ctx, r.credential, record))
		w.checkClaims()

		r.shipFrom(w, time.Hour)
		if claim := w.watch(10 * second); time.Since(claim) > 5*second || r.newest().Base == record.Base {
			r.t.Errorf("with base %d, it claims all payments up to %s", r.newest().Base.Number, claim)
		}
		r.wantTrouble("shard-1 was removed")
	})
}
