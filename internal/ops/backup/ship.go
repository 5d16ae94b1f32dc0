package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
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
	// askTimeout bounds a small request to a node.
	askTimeout = timing.GiveUp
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
}

// A Config says what is shipped where.
type Config struct {
	Cluster    *cluster.Cluster // which adopts the maps that Nodes finds
	Credential *pki.Credential
	Nodes      Nodes
	Store      store.Store
	Place      string // of the store, as the operator has named it
	Log        *slog.Logger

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
	if err := s.resume(ctx); err != nil {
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

// resume takes up the index at its last record that can be read.
func (s *shipper) resume(ctx context.Context) error {
	numbers, err := s.reader.numbers(ctx, indexFolder)
	if err != nil || len(numbers) == 0 {
		s.next = Record{Store: rand.Text(), Number: 1, Logs: map[Group]Log{}}
		if err == nil && s.hadStoreHere(ctx) {
			err = errStoreGone
		}
		return err
	}
	last := numbers[len(numbers)-1]
	for _, number := range slices.Backward(numbers[max(len(numbers)-maxDamagedEnd, 0):]) {
		var record storedRecord
		if record, err = s.reader.record(ctx, number); isDamage(err) {
			s.noteDamage(err)
			continue
		} else if err != nil {
			return err
		}
		if s.restoredSince(record.Setup.MapVersion) {
			return errRestored
		}
		s.written, s.next = record.Record, record.Record
		s.next.Number, s.next.Runs, s.next.Logs, s.next.Previous = last+1, nil, maps.Clone(record.Logs), Sum{}
		if number == last {
			s.next.Previous = record.sum
		}
		s.adoptStoredMap(ctx, record.Setup.Map)
		return s.followFromBase(ctx)
	}
	return fmt.Errorf("%w. If this is another cluster's store, name this one's own, or a new one", err)
}

// followFromBase has all changes of the map since the newest base accounted for again.
func (s *shipper) followFromBase(ctx context.Context) (err error) {
	if s.next.Base.Number == 0 {
		return nil
	}
	if s.followed, err = s.reader.mapAtBase(ctx, s.next.Base); isDamage(err) {
		s.noteDamage(err)
		return nil
	}
	return err
}

var errStoreGone = errors.New("the store is empty, but the cluster remembers that this backup has written to it: mount its file system. To begin afresh, name another directory or prefix")

// hadStoreHere asks the map's replicas, and goes by most of the first three that answer. A store on a file
// system that is not mounted looks empty, and one that was begun there would vanish under the mount.
func (s *shipper) hadStoreHere(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answers, status := make(chan error, protocol.Sites), s.status()
	for site := range protocol.Site(protocol.Sites) {
		s.working.Go(func() { answers <- s.Nodes.Tell(ctx, s.mapReplica(site), status) })
	}
	yes, no := 0, 0
	for range protocol.Sites {
		if err := <-answers; errors.Is(err, admin.ErrOtherStore) {
			yes++
		} else if err == nil {
			no++
		}
		if yes+no == protocol.Majority {
			break
		}
	}
	return yes > no
}

func (s *shipper) mapReplica(site protocol.Site) admin.Host {
	node := protocol.Node{Role: protocol.Map, Site: site}
	return admin.Host{Node: node, Endpoint: s.Cluster.Endpoint(node)}
}

// restoredSince reports whether the cluster file is of a restore that came after a version of the map.
// That version would hide the new nodes. Only a restore founds any but the map's with the first version of an epoch.
func (s *shipper) restoredSince(version uint64) bool {
	for node, at := range s.Cluster.Nodes {
		if node.Role != protocol.Map && at.Generation > version && at.Generation == clustermap.FirstVersion(clustermap.EpochOf(at.Generation)) {
			return true
		}
	}
	return false
}

// adoptStoredMap finds nodes that have moved since the cluster file was written. Without it, the file is all there is.
func (s *shipper) adoptStoredMap(ctx context.Context, ref Ref) {
	if text, err := s.reader.object(ctx, ref); err == nil {
		if m, err := (cluster.Notary{Network: s.Cluster.Genesis.Network, Trust: s.Credential.WithRetired()}).DecodeCopy(text, nil); err == nil {
			s.Cluster.Adopt(m)
		}
	}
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

var errTaken = errors.New("the name is taken by other content")

// putOnce stores an object, unless an earlier try has.
func (r Reader) putOnce(ctx context.Context, name string, content []byte) error {
	limited, cancel := context.WithTimeoutCause(ctx, storeTimeout, errStoreTimeout)
	defer cancel()
	err := r.Store.Put(limited, name, content)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	if stored, err := r.get(ctx, name); err != nil || bytes.Equal(stored, content) {
		return err
	}
	return errTaken
}

// put stores an object, however long that takes. It fails only if ctx ends, or with errTaken.
func (s *shipper) put(ctx context.Context, name string, content []byte) error {
	for {
		err := s.reader.putOnce(ctx, name, content)
		if err == nil || errors.Is(err, errTaken) || ctx.Err() != nil {
			return err
		}
		if s.troubles.raise(storeFails, fmt.Errorf("the store does not take %s: %w", name, err)); !sleep.For(ctx, shipInterval) {
			return ctx.Err()
		}
	}
}

// putObject stores an object under the name of its content.
func (s *shipper) putObject(ctx context.Context, number uint64, content []byte) (Ref, error) {
	ref := Ref{number, sha256.Sum256(content)}
	err := s.put(ctx, ref.String(), content)
	if errors.Is(err, errTaken) {
		s.noteDamage(&Damage{ref.String(), "its content does not match its name"})
		err = cmp.Or(s.Store.Delete(ctx, ref.String()), s.put(ctx, ref.String(), content))
	}
	return ref, err
}

func (s *shipper) noteDamage(err error) {
	s.troubles.raise(storeDamaged, err)
	s.distrusts.Store(true)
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
			err = fmt.Errorf("another backup has written %s: give each backup a store or a prefix of its own", name)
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
	if !anyway && maps.Equal(next.Logs, last.Logs) && next.Setup == last.Setup && next.Base == last.Base && next.Gap == last.Gap {
		last.CurrentAt = next.CurrentAt // since the store lacks nothing
		return Record{}, false
	}
	record := *next
	record.At = time.Now().UTC()
	next.Number, next.Runs, next.Logs = next.Number+1, nil, maps.Clone(next.Logs)
	return record, true
}

// followMap stores each version of the map that it sees, and has a stream for each of its groups.
func (s *shipper) followMap(ctx context.Context) {
	var storing sync.Mutex // the store must not hold up the following
	confirmedAt := time.Now()
	for ok := true; ok; ok = sleep.For(ctx, pollInterval) {
		askedAt := time.Now()
		m, err := s.Nodes.Latest(ctx)
		switch {
		case errors.Is(err, wire.ErrVersion) || m.Version == 0 && admin.IsFinal(err):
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
	status.Place, status.Empty = fmt.Sprintf("%x", sha256.Sum256([]byte(s.Place))), s.written.Number == 0
	status.BehindMS = time.Since(cmp.Or(s.written.CurrentAt, s.began)).Milliseconds()
	if gap := cmp.Or(s.next.Gap, s.written.Gap); gap != "" {
		status.Troubles = append(slices.DeleteFunc(status.Troubles, func(t string) bool { return t == gap }), gap+", so the store is of no use for later payments until the next base")
	}
	if age := time.Since(status.BaseAt); !status.BaseAt.IsZero() && age > 2*max(s.BaseEvery, DefaultBaseEvery) {
		status.Troubles = append(status.Troubles, fmt.Sprintf("its newest base is %s old", age.Round(time.Minute)))
	}
	return status
}
