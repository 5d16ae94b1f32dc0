//go:build long || tooling

package backup

import (
	"context"
	"testing"
	"time"
)

func TestTheBaseThatFollowsADamagedMapLeavesItBehind(t *testing.T) {
	withRig(t, func(r *rig) {
		r.ship(time.Hour)
		time.Sleep(10 * second)
		r.store.Delete(context.Background(), r.newest().Setup.Map.String())
		time.Sleep(20 * second)
		r.wantTrouble("it is missing")
		if _, err := Prune(context.Background(), r.reader(), r.credential, time.Now()); err != nil {
			r.t.Fatal(err)
		}
		r.wantWhole()
	})
}

func TestAStoreClaimsNoPaymentsWithoutABaseOrAcrossAGap(t *testing.T) {
	withRig(t, func(r *rig) {
		kill := r.ship(time.Hour)
		time.Sleep(10 * second)
		kill()
		time.Sleep(10 * second)
		r.set(func() { r.dropped = r.applied() })
		r.ship(time.Hour)
		time.Sleep(30 * second)
		var baseless, gapped, whole int
		for record, err := range r.reader().records(context.Background(), 1, r.newest().Number) {
			var want time.Time
			switch {
			case err != nil:
				r.t.Fatal(err)
			case record.CurrentAt.IsZero():
			case record.Base.Number == 0:
				baseless++
			case record.Gap != "":
				gapped++
			default:
				whole, want = whole+1, record.CurrentAt
			}
			var got time.Time
			if source, err := r.reader().SourceAt(context.Background(), record); err == nil {
				got = source.WholeUpTo()
			}
			if !got.Equal(want) {
				r.t.Errorf("record %d, with base %d and the gap %q, claims all payments up to %s", record.Number, record.Base.Number, record.Gap, got)
			}
		}
		if baseless == 0 || gapped == 0 || whole == 0 {
			r.t.Errorf("%d records have no base, %d have a gap, and %d are whole", baseless, gapped, whole)
		}
	})
}
