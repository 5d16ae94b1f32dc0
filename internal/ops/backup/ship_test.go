package backup

import (
	"context"
	"crypto/sha256"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

const second = time.Second

var firstShard = Group{protocol.Shard, 0}

func TestABaseCountsOnlyOnceTheLogsAreStoredBeyondItsAudit(t *testing.T) {
	withRig(t, func(r *rig) {
		r.ship(time.Hour)
		for time.Sleep(second); r.newest().Base.Number == 0; time.Sleep(second / 10) {
		}
		base := must(r.reader().base(context.Background(), r.newest().Base))
		for _, h := range r.wantWhole() {
			if a, b := h.Checkpoints[0], h.Checkpoints[1]; h.Closing < base.Audit || base.Audit < max(a.At.Index, b.At.Index) || a.Site == b.Site || a.Site == 4 || b.Site == 4 {
				r.t.Errorf("%s has checkpoints of %s at %d and %s at %d, an audit at %d, and closes at %d", h.group, a.Site, a.At.Index, b.Site, b.At.Index, base.Audit, h.Closing)
			}
		}
		time.Sleep(5 * second)
		r.wantCurrent()
		r.wantTrouble("")
		r.set(func() {
			if kept := r.kept[firstShard.at(2)]; kept > r.newest().Logs[firstShard].Last.Index || kept+30 < r.applied() {
				r.t.Errorf("a replica at entry %d is told to keep what follows %d", r.applied(), kept)
			}
		})
	})
}

func TestShippingStaysUnderFiveSecondsBehindWhileTwoSitesVanish(t *testing.T) {
	withRig(t, func(r *rig) {
		r.ship(8 * second)
		time.Sleep(10 * second)
		r.set(func() { r.silent = protocol.SetOf(0, 1) })
		vanishedAt := time.Now()
		for range 200 {
			time.Sleep(second / 10)
			r.wantCurrent()
		}
		if r.wantWhole(); !r.newest().Base.At.After(vanishedAt) {
			r.t.Error("three sites gave no base")
		}
		r.set(func() { r.silent = protocol.SetOf(0, 1, 2) })
		if time.Sleep(15 * second); r.status().BehindMS < 12000 {
			r.t.Errorf("with two sites, which may be cut off from the rest, it claims to be %d ms behind", r.status().BehindMS)
		}
	})
}

func TestOneSitesWordPutsNothingInTheStoredLog(t *testing.T) {
	withRig(t, func(r *rig) {
		r.liars = protocol.SetOf(0) // the nearest
		r.ship(4 * second)
		time.Sleep(30 * second)
		r.wantWhole()
		r.wantCurrent()
		r.wantTrouble("differ")
	})
}

func TestAGapRaisesAnAlarmAndBringsANewBase(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := r.ship(time.Hour)
		time.Sleep(10 * second)
		kill()
		time.Sleep(20 * second)
		r.set(func() { r.dropped = r.applied() - 20 })
		r.ship(time.Hour)
		old := r.newest().Base
		for r.newest().Gap == "" {
			time.Sleep(second / 10)
		}
		if _, err := r.problems(r.reader()); err == nil || !strings.Contains(err.Error(), "dropped entries") {
			r.t.Errorf("with a gap since the only base, a check gives %v", err)
		}
		for len(r.status().Troubles) == 0 && r.newest().Base == old {
			time.Sleep(second / 10)
		}
		r.wantTrouble("dropped entries")
		if time.Sleep(10 * second); r.newest().Base == old {
			r.t.Error("there is no new base")
		}
		r.wantWhole()
		r.wantTrouble("dropped entries")
		time.Sleep(lasts[logGap])
		r.wantTrouble("")
	})
}

func TestAStoreThatIsFullOrHangsRaisesAnAlarmAndLosesNothing(t *testing.T) {
	withRig(t, func(r *rig) {
		r.ship(time.Hour)
		time.Sleep(10 * second)
		r.store.setHook(func(context.Context, string) (bool, error) { return false, syscall.ENOSPC })
		time.Sleep(3 * second)
		r.wantTrouble("no space")
		r.store.setHook(func(ctx context.Context, _ string) (bool, error) { <-ctx.Done(); return true, ctx.Err() })
		if time.Sleep(15 * second); r.status().BehindMS < 15000 {
			r.t.Errorf("it says that it is %d ms behind", r.status().BehindMS)
		}
		r.store.setHook(nil)
		time.Sleep(store.Patience + 5*second)
		r.wantWhole()
		r.wantCurrent()
		r.wantTrouble("")
	})
}

func TestEveryMissingOrAlteredObjectIsNamed(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := r.ship(time.Hour)
		time.Sleep(6 * second)
		kill()
		r.wantWhole()
		last := numbered(indexFolder, r.newest().Number)
		for name, content := range r.store.objects {
			for _, altered := range [][]byte{nil, content[:len(content)-1], slices.Concat(content[:len(content)/4], []byte{content[len(content)/4] ^ 1}, content[len(content)/4+1:])} {
				reader, damaged := r.reader(), r.store.clone()
				if reader.Store, damaged.objects[name] = damaged, altered; altered == nil {
					delete(damaged.objects, name)
				}
				// Without its last record, an index is that of a backup which stopped a moment before.
				if _, err := r.problems(reader); (err == nil || !strings.Contains(err.Error(), name)) && (name != last || altered != nil) {
					r.t.Errorf("with %d of the %d bytes of %s, a check gives %v", len(altered), len(content), name, err)
				}
			}
		}
	})
}

func TestDamageRaisesAnAlarmAndTheNextBaseSharesNoDamagedFile(t *testing.T) {
	withRig(t, func(r *rig) {
		r.ship(time.Hour)
		time.Sleep(10 * second)
		old := r.newest().Base
		for _, file := range must(r.reader().base(context.Background(), old)).files() {
			if strings.HasPrefix(file.Label, "volume") {
				r.store.Delete(context.Background(), must(r.reader().pieces(context.Background(), file))[0].String())
			}
		}
		time.Sleep(20 * second)
		r.wantTrouble("it is missing")
		if bases := must(r.reader().Bases(context.Background(), r.newest())); len(bases) != 2 {
			r.t.Errorf("there are %d bases", len(bases))
		}
		must(Prune(context.Background(), r.reader(), r.credential, time.Now()))
		r.wantWhole()
	})
}

func TestAFileIsFetchedOnceButNeverTakenOnOneSitesWordForAnother(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := r.ship(2 * second)
		time.Sleep(30 * second)
		if kill(); r.fetched["volume-1-to-2"] != 2 {
			r.t.Errorf("the two groups' volumes were fetched %d times", r.fetched["volume-1-to-2"])
		}

		// A thief's file, with the name and checksum of the true one, is in the last base.
		h := must(r.Borrow(context.Background(), hostOf(firstShard, 1), 0))
		forged := Ref{1, Sum{1}}
		files := newCopier(r.shipper(), &Base{Groups: map[Group]BaseGroup{firstShard: {Checkpoints: [2]Checkpoint{{Site: 0, Files: []File{{h.Blobs[0], forged}}}}}}})
		if cp := must(files.copyCheckpoint(context.Background(), hostOf(firstShard, 1), h, 99)); cp.Files[0].Pieces == forged {
			r.t.Error("the checkpoint of site b has the file that site a gave")
		}
	})
}

func TestPruningSparesWhatABaseUnderWaySharesAndCanBeKilled(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := r.ship(2 * second)
		time.Sleep(6 * second)
		for range 60 {
			time.Sleep(second / 3)
			if pruned, err := Prune(context.Background(), r.reader(), r.credential, time.Now()); err != nil || len(pruned.Kept) != 1 {
				r.t.Fatalf("it kept %v: %v", pruned.Kept, err)
			}
			r.wantWhole()
		}
		time.Sleep(10 * second)
		kill()
		r.wantTrouble("")

		whole := r.store.clone()
		removable := must(Prune(context.Background(), r.reader(), nil, time.Now())).Removed
		if removable == 0 || len(r.store.objects) != len(whole.objects) {
			r.t.Fatalf("a dry run would remove %d objects, and has left %d of %d", removable, len(r.store.objects), len(whole.objects))
		}
		for changes := int64(0); changes < int64(removable); changes += 1 + changes {
			var made atomic.Int64
			r.store = whole.clone()
			r.store.setHook(func(context.Context, string) (bool, error) {
				if made.Add(1) > changes {
					return false, context.Canceled
				}
				return true, nil
			})
			if _, err := Prune(context.Background(), r.reader(), r.credential, time.Now()); err == nil {
				r.t.Fatal("it was not killed")
			}
			r.wantWhole()
			r.store.setHook(nil)
			must(Prune(context.Background(), r.reader(), r.credential, time.Now()))
			if r.wantWhole(); len(r.store.objects) != len(whole.objects)-removable+1 {
				r.t.Errorf("killed after %d changes and run again, it leaves %d objects of %d", changes, len(r.store.objects), len(whole.objects))
			}
		}

		r.store = whole.clone()
		lost := must(r.reader().pieces(context.Background(), must(r.reader().base(context.Background(), r.newest().Base)).files()[0]))[0].String()
		delete(r.store.objects, lost)
		if _, err := Prune(context.Background(), r.reader(), r.credential, time.Now()); err == nil || !strings.Contains(err.Error(), lost) || len(r.store.objects) != len(whole.objects)-1 {
			r.t.Errorf("with the newest base damaged, it gives %v and leaves %d objects of %d", err, len(r.store.objects), len(whole.objects))
		}
	})
}

func TestGroupsThatComeAndGoAreShippedFromTheirStartToTheirEnd(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := r.ship(time.Hour)
		time.Sleep(10 * second)
		added, old := Group{protocol.Shard, 1}, r.newest().Base
		r.setShards(0, 1)
		for r.newest().Logs[added].Last.Term == 0 {
			time.Sleep(second / 10)
		}
		if histories := r.wantWhole(); r.newest().Base != old || len(histories) != 3 || histories[2].runs[0].After != storage.Origin {
			r.t.Fatalf("the first base has %d histories", len(histories))
		}
		if time.Sleep(10 * second); r.wantWhole()[2].Closing == 0 {
			r.t.Error("no base has the shard that was added")
		}

		r.setShards(1)
		removedAt := r.applied()
		for !r.newest().Logs[firstShard].Ended {
			time.Sleep(second / 10)
		}
		if newest := r.newest(); newest.Logs[firstShard].Last.Index < removedAt || newest.Gap != "" {
			r.t.Errorf("a shard was removed at entry %d, and its log is %+v; the gap is %q", removedAt, newest.Logs[firstShard], newest.Gap)
		}
		if time.Sleep(10 * second); len(r.wantWhole()) != 2 {
			r.t.Error("the newest base has the shard that was removed")
		}

		kill()
		r.setShards(2) // while no backup runs
		r.ship(time.Hour)
		time.Sleep(2 * second)
		r.wantTrouble("shard-1 was removed")
	})
}

func TestASlowNetworkOnlyDelaysABackup(t *testing.T) {
	withRig(t, func(r *rig) {
		r.roundTrip = 1500 * time.Millisecond
		r.ship(time.Hour)
		time.Sleep(time.Minute)
		r.wantWhole()
	})
}

// Bug 2490.
func TestABaseThatIsDatedAheadHoldsUpNoOther(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := r.ship(time.Hour)
		time.Sleep(20 * second)
		kill()
		record := r.newest()
		ahead := record.Base.Number
		record.Previous = sha256.Sum256(must(r.store.Get(context.Background(), numbered(indexFolder, record.Number))))
		record.Number, record.Runs, record.Base.At = record.Number+1, nil, time.Now().AddDate(1, 0, 0)
		name := numbered(indexFolder, record.Number)
		if err := r.shipper().put(context.Background(), name, must(sign(r.credential, r.reader().Ledger, name, record))); err != nil {
			t.Fatal(err)
		}

		r.ship(time.Hour)
		time.Sleep(20 * second)
		next := r.newest().Base
		if next.Number == ahead {
			t.Fatalf("the newest base is still the one of %v", next.At)
		}
		time.Sleep(time.Minute)
		if r.newest().Base.Number != next.Number {
			t.Error("yet another base was taken, before its time")
		}
		r.wantTrouble("")
		r.wantWhole()
	})
}
