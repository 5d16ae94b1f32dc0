package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// shipInterval is the time between runs of one log. Replicas are asked how far they are, and the index is written, twice as often.
	shipInterval = time.Second
	pollInterval = shipInterval / 2
	// askTimeout bounds a small request to a node whose round trip is not known.
	askTimeout = timing.LongestRoundTrip + timing.Failover
	// quietInterval is the time between records while nothing is new.
	quietInterval = timing.Recover
	// maxUnlistedRuns bounds those that wait for a record.
	maxUnlistedRuns = 4096
	// maxDamagedEnd is how many records at the end of the index may be unreadable, in a store that is carried on.
	maxDamagedEnd = 64

	// DefaultBaseEvery and DefaultBytesPerSecond suit the peak: 5 GB of checkpoints from two sites take under three minutes an hour.
	DefaultBaseEvery      = time.Hour
	DefaultBytesPerSecond = 64 << 20
)

// Nodes is what a backup asks of a cluster; see [admin.BackupClient].
type Nodes interface {
	Latest(context.Context) (*clustermap.Map, error)
	KeepLog(ctx context.Context, h admin.Host, stored uint64) (directory.Span, error)
	Run(ctx context.Context, h admin.Host, form admin.Form, after, through uint64) ([]byte, error)
	Borrow(ctx context.Context, h admin.Host, least uint64) (directory.Loan, error)
	Piece(ctx context.Context, h admin.Host, form admin.Form, blob storage.Blob, number int64) ([]byte, error)
	Audit(context.Context, admin.Host) (admin.Audited, error)
	Tell(context.Context, admin.Host, admin.BackupStatus) error
	SitesLead() (lead time.Duration, known bool)
}

// A Config says what is shipped where.
type Config struct {
	Cluster    *cluster.Cluster // which adopts the maps that Nodes finds
	Credential *pki.Credential
	Nodes      Nodes
	Store      store.Store
	Place      string // of the store, as the operator has named it: any endpoint, a space, and the name
	Log        *slog.Logger
	// CheckPlace, if set, has the last word on whether a store is begun there.
	CheckPlace func() error

	BaseEvery      time.Duration
	BytesPerSecond int // at which checkpoints are copied, and at which the store is read back. Logs have no limit.
}

// A shipper is one run of a backup.
type shipper struct {
	Config
	reader   Reader
	began    time.Time
	limiter  *rate.Limiter
	troubles troubles
	fail     func(error)
	working  sync.WaitGroup

	mu      sync.Mutex
	next    Record // gathers what has been stored since the last record was begun
	written Record // the last that is durable
	streams map[Group]*stream
	// followed is the map whose groups are accounted for. It was still the newest at followedAt, so no other group had worked by then.
	followed   *clustermap.Map
	followedAt time.Time
	// restarts counts the times that a log has begun afresh. A base must see none.
	restarts int

	// distrusts says that damage has been found, so that the next base must read whatever it would share with the last.
	distrusts atomic.Bool
}

// Ship runs a backup until ctx ends. Once it has begun, it ends by itself only if it must not go on. All else is an alarm in the cluster's status.
func Ship(outer context.Context, cfg Config) error {
	ctx, fail := context.WithCancelCause(outer)
	s := &shipper{
		Config: cfg, reader: Reader{cfg.Store, cfg.Credential.Trust, cfg.Cluster.Genesis.Digest()}, began: time.Now(), fail: fail,
		limiter: rate.NewLimiter(rate.Limit(cfg.BytesPerSecond), admin.PieceBytes), troubles: troubles{log: cfg.Log}, streams: map[Group]*stream{},
	}
	if err := s.open(ctx); err != nil {
		fail(err)
	} else {
		s.Log.Info("backup started", "record", s.next.Number, "base", s.next.Base.Number)
		for _, work := range []func(context.Context){s.followMap, s.writeIndex, s.takeBases, s.readBack} {
			s.working.Go(func() { work(ctx) })
		}
		for site := range protocol.Site(protocol.Sites) {
			s.working.Go(func() { s.tell(ctx, site) })
		}
	}
	if s.working.Wait(); outer.Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}

// state returns a copy of the record that is gathering.
func (s *shipper) state() Record {
	s.mu.Lock()
	defer s.mu.Unlock()
	record := s.next
	record.Logs = maps.Clone(record.Logs)
	return record
}

func (s *shipper) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

// persist repeats a write, however long that takes. It fails only if ctx ends, or with errTaken.
func (s *shipper) persist(ctx context.Context, write func() error) error {
	for {
		err := write()
		if errors.Is(err, store.ErrKeysExpired) || errors.Is(err, store.ErrUnconditional) { // its unit starts it again, and reads its settings afresh
			s.fail(err)
		}
		if err == nil || errors.Is(err, errTaken) || ctx.Err() != nil {
			return err
		}
		if s.troubles.raise(storeFails, err); !sleep.For(ctx, shipInterval) {
			return ctx.Err()
		}
	}
}

func (s *shipper) put(ctx context.Context, name string, content []byte) error {
	return s.persist(ctx, func() error { return s.reader.putOnce(ctx, name, content) })
}

// putObject stores an object under the name of its content.
func (s *shipper) putObject(ctx context.Context, number uint64, content []byte) (ref Ref, err error) {
	err = s.persist(ctx, func() (err error) {
		ref, err = s.reader.putObject(ctx, number, content, s.noteDamage)
		return err
	})
	return ref, err
}

func (s *shipper) noteDamage(err error) {
	s.troubles.raise(storeDamaged, err)
	s.locked(func() {
		s.next.Damage = err.Error()
		s.distrusts.Store(true)
	})
}

func errShared(name string) error {
	return fmt.Errorf("another backup has written %s: give each backup a store or a prefix of its own", name)
}

// writeIndex is the only writer of the index.
func (s *shipper) writeIndex(ctx context.Context) {
	for writtenAt := (time.Time{}); sleep.For(ctx, pollInterval); {
		record, due := s.closeRecord(time.Since(writtenAt) >= quietInterval)
		if !due {
			continue
		}
		name := numbered(indexFolder, record.Number)
		text, err := sign(s.Credential, s.reader.Ledger, name, record)
		if err == nil {
			err = s.put(ctx, name, text)
		}
		if errors.Is(err, errTaken) {
			err = errShared(name)
		}
		if err != nil {
			s.fail(err)
			return
		}
		writtenAt = time.Now()
		s.locked(func() { s.written, s.next.Previous = record, sha256.Sum256(text) })
	}
}

// closeRecord returns the next record, if it has anything new or is wanted anyway.
func (s *shipper) closeRecord(anyway bool) (_ Record, due bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next, last := &s.next, &s.written
	if next.Setup.MapVersion == 0 {
		return Record{}, false
	}
	currentAt := s.followedAt
	for _, st := range s.streams {
		if st.currentAt.Before(currentAt) {
			currentAt = st.currentAt
		}
	}
	if !currentAt.IsZero() { // even if it is earlier, or a clock that had once been ahead would hide any lag
		next.CurrentAt = currentAt
	}
	if next.Alarms = s.troubles.lasting(); !anyway && next.repeats(last) {
		last.CurrentAt = next.CurrentAt // since the store lacks nothing
		return Record{}, false
	}
	record := *next
	lead, known := s.Nodes.SitesLead()
	record.At, record.SitesLead, record.ClocksCompared = time.Now().UTC(), lead, known
	next.Number, next.Runs, next.Logs = next.Number+1, nil, maps.Clone(next.Logs)
	return record, true
}

// repeats reports whether a record differs from another only in its times, and in the words of its alarms.
func (r *Record) repeats(last *Record) bool {
	sameContent := maps.Equal(r.Logs, last.Logs) && r.Setup == last.Setup && r.Base == last.Base
	sameAlarms := r.Gap == last.Gap && r.Damage == last.Damage && maps.EqualFunc(r.Alarms, last.Alarms, func(Alarm, Alarm) bool { return true })
	return sameContent && sameAlarms
}

// followMap stores each version of the map that it sees, and has a stream for each of its groups.
func (s *shipper) followMap(ctx context.Context) {
	var storing sync.Mutex // the store must not hold up the following
	confirmedAt := time.Now()
	for ok := true; ok; ok = sleep.For(ctx, pollInterval) {
		askedAt := time.Now()
		m, err := s.Nodes.Latest(ctx)
		switch {
		case mustStop(m, err):
			s.fail(err)
		case m.Version == 0 || admin.IsFinal(err):
			s.troubles.raise(nodesFail, fmt.Errorf("no node gives the map: %w", err))
		case !s.isOfStore(m):
			s.fail(errRestored)
		default:
			if s.followGroups(ctx, m); err == nil {
				confirmedAt = askedAt
				s.locked(func() { s.followedAt = askedAt })
			} else if time.Since(confirmedAt) > timing.Recover && ctx.Err() == nil {
				s.troubles.raise(nodesFail, fmt.Errorf("it cannot tell whether groups have been added: %w", err))
			}
			if m.Version > s.state().Setup.MapVersion && storing.TryLock() {
				s.working.Go(func() {
					defer storing.Unlock()
					if err := s.putSetup(ctx, m); err != nil && ctx.Err() == nil {
						s.troubles.raise(storeFails, err)
					}
				})
			}
		}
	}
}

// mustStop reports whether what [Nodes.Latest] has returned shows that this program or its credential will never do.
func mustStop(m *clustermap.Map, err error) bool {
	return errors.Is(err, wire.ErrVersion) || m.Version == 0 && admin.IsFinal(err)
}

var errRestored = errors.New("the cluster has been restored, and this store has the logs of another founding: keep it, and name a new store or prefix")

// isOfStore reports whether a map is of the build that the store holds. A new store takes that of the first map.
func (s *shipper) isOfStore(m *clustermap.Map) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	build := m.Topology.LastRestore().Build
	if s.next.Number == 1 && len(s.streams) == 0 {
		s.next.Build = build
	}
	return s.next.Build == build
}

func (s *shipper) putSetup(ctx context.Context, m *clustermap.Map) error {
	if !s.isOfStore(m) {
		return errRestored
	}
	file, fileErr := os.ReadFile(s.Cluster.Path())
	authority, authorityErr := os.ReadFile(s.Cluster.CAPath())
	if err := cmp.Or(fileErr, authorityErr); err != nil {
		return err
	}
	setup, number := Setup{MapVersion: m.Version}, s.state().Number
	for ref, content := range map[*Ref][]byte{&setup.Map: cluster.EncodeCopy(m), &setup.ClusterFile: file, &setup.Authority: authority} {
		var err error
		if *ref, err = s.putObject(ctx, number, content); err != nil {
			return err
		}
	}
	s.locked(func() {
		if setup.MapVersion >= s.next.Setup.MapVersion {
			s.next.Setup = setup
		}
	})
	return nil
}

// tell keeps one replica of the map informed.
func (s *shipper) tell(ctx context.Context, site protocol.Site) {
	for sleep.For(ctx, shipInterval) {
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		_ = s.Nodes.Tell(asking, s.mapReplica(site), s.status()) // a node that hears nothing says so
		cancel()
	}
}

func (s *shipper) status() admin.BackupStatus {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := admin.BackupStatus{Store: s.next.Store, BaseAt: s.written.Base.At, Troubles: s.troubles.list(), Program: health.OwnProgram()}
	status.Place, status.Empty = s.places()[0], s.written.Number == 0
	status.BehindMS = time.Since(cmp.Or(s.written.CurrentAt, s.began)).Milliseconds()
	if gap := cmp.Or(s.next.Gap, s.written.Gap); gap != "" {
		status.Troubles = append(slices.DeleteFunc(status.Troubles, func(t string) bool { return t == gap }), gap+", so the store is of no use for later payments until the next base")
	}
	if nodes := s.unreached(); len(nodes) > 0 {
		status.Troubles = append(status.Troubles, fmt.Sprintf("it gets no log from %d of the replicas, such as %s", len(nodes), nodes[0]))
	}
	if age := time.Since(status.BaseAt); !status.BaseAt.IsZero() && age > 2*max(s.BaseEvery, DefaultBaseEvery) {
		status.Troubles = append(status.Troubles, fmt.Sprintf("its newest base is %s old", age.Round(time.Minute)))
	}
	return status
}
