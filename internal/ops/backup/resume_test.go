package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
)

// swap puts other objects at the store's place, as mounting or unmounting does, and returns those that were there.
func (m *memory) swap(objects map[string][]byte) map[string][]byte {
	m.Lock()
	defer m.Unlock()
	m.objects, objects = objects, m.objects
	return objects
}

func TestABackupWritesNothingWhileItsStoreIsAwayAndThenCarriesOn(t *testing.T) {
	withRig(t, func(r *rig) {
		r.ship(8 * second)
		time.Sleep(10*second + second/4)
		mounted := r.store.swap(map[string][]byte{})
		time.Sleep(20 * second)
		if stray := r.store.swap(mounted); len(stray) > 0 || r.status().BehindMS < 19_000 {
			r.t.Errorf("it has written %d objects elsewhere, and says that it is %d ms behind", len(stray), r.status().BehindMS)
		}
		r.wantTrouble("mount its file system")
		time.Sleep(15 * second)
		r.wantWhole()
		r.wantCurrent()
		r.wantTrouble("")
	})
}

func TestOnlyAStoreOfAnEarlierReleaseIsCarriedOnWithoutItsIdentity(t *testing.T) {
	withRig(t, func(r *rig) {
		run := func() error {
			kill := r.ship(time.Hour)
			time.Sleep(6 * second)
			return kill()
		}
		must(0, run())
		last := r.newest()
		must(0, r.store.Delete(r.t.Context(), store.IdentityName))
		if err := run(); !strings.Contains(fmt.Sprint(err), last.Store) || r.newest().Number != last.Number {
			r.t.Fatalf("without its identity, it ends with %v", err)
		}

		last.Number, last.Previous, last.Runs, last.Identified = last.Number+1, Sum{}, nil, false
		must(0, r.reader().PutRecord(r.t.Context(), r.credential, last))
		r.wantWhole()
		must(0, run())
		r.wantWhole()
		if r.wantCurrent(); must(store.Identity(r.t.Context(), r.store)) != last.Store {
			r.t.Error("the store has not been given its identity")
		}
	})
}

// remembering is a cluster whose map's replicas at some sites know that the backup has had a store at its place.
type remembering struct {
	*rig
	sites protocol.SiteSet
}

func (m remembering) Tell(ctx context.Context, h admin.Host, status admin.BackupStatus) error {
	_, err := m.reach(ctx, h)
	if err == nil && status.Empty && m.sites.Has(h.Site) {
		return admin.ErrOtherStore
	}
	return err
}

func TestNoStoreIsBegunUntilTheMapSaysThatThereWasNone(t *testing.T) {
	for sites, want := range map[protocol.SiteSet]error{0: nil, protocol.SetOf(0): nil, protocol.SetOf(3, 4): errStoreGone} {
		withRig(t, func(r *rig) {
			r.silent = protocol.SetOf(2, 3, 4)
			kill := r.shipFrom(remembering{r, sites}, time.Hour)
			if time.Sleep(time.Minute); len(r.store.clone().objects) > 0 {
				r.t.Error("a store was begun on two replicas' word")
			}
			r.set(func() { r.silent = 0 })
			time.Sleep(10 * second)
			if err, objects := kill(), len(r.store.clone().objects); !errors.Is(err, want) || (objects > 0) != (want == nil) {
				r.t.Errorf("if sites %v remember a store, it writes %d objects and ends with %v", sites, objects, err)
			}
		})
	}
}

func TestTheStoredMapGivesWayToTheClusterFileOfALaterFounding(t *testing.T) {
	withRig(t, func(r *rig) {
		stored := r.Map().Next()
		must(0, must(cluster.ReadOffline(r.OfflineDir(), r.Cluster)).SignFirst(r.Cluster, stored))
		ref := must(r.reader().PutObject(r.t.Context(), 1, cluster.EncodeCopy(stored)))
		for generation, want := range map[uint64]uint64{0: stored.Version, clustermap.FirstVersion(1): 0} {
			s, node := r.shipper(), protocol.Node{Role: protocol.Map}
			s.Cluster, s.Credential = must(cluster.Load(r.Path())), r.credential
			endpoint := s.Cluster.Nodes[node]
			endpoint.Generation = generation
			s.Cluster.Nodes[node] = endpoint
			if s.adoptStoredMap(r.t.Context(), ref); s.Cluster.Map().Version != want {
				r.t.Errorf("with replicas of generation %d, it goes by version %d", generation, s.Cluster.Map().Version)
			}
		}
	})
}
