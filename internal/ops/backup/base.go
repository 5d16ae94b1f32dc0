package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
)

const (
	// groupsAtOnce is how many groups' checkpoints are copied at a time.
	groupsAtOnce = 4
	// borrowPatience is how long a replica may take to save and confirm a checkpoint.
	borrowPatience = 2 * timing.Recover
	auditTimeout   = 10 * time.Minute
	// closingPatience is how long the log is awaited up to an index that only one replica claims to have applied.
	closingPatience = 5 * shipInterval
	// A base that has failed is tried again after a pause, which doubles up to longestBasePause.
	longestBasePause = 5 * time.Minute
)

var errChanged = errors.New("a log began afresh, or the map's groups changed, meanwhile")

// takeBases takes a base whenever the newest is old, or is no longer enough.
func (s *shipper) takeBases(ctx context.Context) {
	var last *Base
	if ref := s.state().Base; ref.Number != 0 {
		var err error
		if last, err = s.reader.base(ctx, ref); isDamage(err) {
			s.noteDamage(err)
		}
	}
	files := newCopier(s, last)
	if err := files.resume(ctx); err != nil && ctx.Err() == nil {
		s.Log.Warn("what an interrupted base had copied cannot be read, so it is copied again", "error", err)
	}
	var triedAt time.Time
	for failures, restarts := 0, 0; sleep.For(ctx, pollInterval); {
		s.locked(func() {
			if s.restarts != restarts { // the store is of no use after a gap, so earlier failures must not hold its base up
				failures, restarts = 0, s.restarts
			}
		})
		if time.Since(triedAt) < timing.Backoff(pollInterval, longestBasePause, failures) {
			continue
		}
		state, groups := s.state(), groupsOf(s.Cluster.Map())
		fits := last != nil && slices.Equal(groups, slices.SortedFunc(maps.Keys(last.Groups), Group.Compare))
		age := time.Since(state.Base.At) // below zero if a clock was ahead, and the base may then be of any age
		if fits && state.Gap == "" && !s.distrusts.Load() && 0 <= age && age < s.BaseEvery {
			continue
		}
		if s.distrusts.Swap(false) {
			files.distrust()
			last = nil // so that it is tried again if this fails
		}
		base, err := s.takeBase(ctx, files)
		switch triedAt = time.Now(); {
		case err == nil:
			last, files, failures = base, newCopier(s, base), 0
			s.troubles.end(baseFails)
			s.dropCopied(ctx)
		case errors.Is(err, errChanged) || ctx.Err() != nil:
		default:
			if failures++; failures > 1 { // one may well meet an election
				s.troubles.raise(baseFails, fmt.Errorf("taking a base: %w", err))
			} else {
				s.Log.Warn("a base has failed: trying again", "error", err)
			}
		}
	}
}

// A beginning is how the logs stood when a base began.
type beginning struct {
	Record
	streams  map[Group]*stream
	restarts int
}

// shipsAll reports whether the logs that are being shipped are exactly those of the map. The caller holds the lock.
func (s *shipper) shipsAll() bool {
	groups := groupsOf(s.Cluster.Map())
	return len(groups) == len(s.streams) && !slices.ContainsFunc(groups, func(g Group) bool { return s.streams[g] == nil || s.streams[g].currentAt.IsZero() })
}

// changedSince reports whether a base can no longer count. The caller holds the lock.
func (s *shipper) changedSince(began *beginning) bool {
	return !s.shipsAll() || s.restarts != began.restarts || !maps.Equal(s.streams, began.streams)
}

// listsBreaks reports whether the index has every gap and every end of a log, which a new base would wipe from the record that is
// gathering. The caller holds the lock.
func (s *shipper) listsBreaks() bool {
	for group, log := range s.next.Logs {
		if log.Ended && log != s.written.Logs[group] {
			return false
		}
	}
	return s.next.Gap == s.written.Gap
}

// takeBase copies the checkpoints, then runs an audit, and then waits for the logs. Those are being shipped from before the checkpoints.
func (s *shipper) takeBase(ctx context.Context, files *copier) (_ *Base, failure error) {
	var ready bool
	var streams []*stream
	s.locked(func() { ready, streams = s.shipsAll() && s.listsBreaks(), slices.Collect(maps.Values(s.streams)) })
	if !ready || slices.ContainsFunc(streams, func(st *stream) bool { return len(st.answering()) < 2 }) { // which has its own alarm
		return nil, errChanged
	}
	// The last setup may have been damaged, so none of this base's records may name it.
	if err := s.putSetup(ctx, s.Cluster.Map()); err != nil {
		return nil, err
	}
	var began *beginning
	s.locked(func() {
		if s.shipsAll() {
			began = &beginning{s.next, maps.Clone(s.streams), s.restarts}
			began.Logs = maps.Clone(began.Logs)
		}
	})
	if began == nil {
		return nil, errChanged
	}
	ctx, abandon := context.WithCancelCause(ctx)
	defer func() {
		if failure != nil {
			failure = cmp.Or(context.Cause(ctx), failure)
		}
		abandon(nil)
	}()
	s.working.Go(func() {
		await(ctx, func() (changed bool) {
			s.locked(func() { changed = s.changedSince(began) })
			return changed
		})
		abandon(errChanged)
	})
	base := &Base{Groups: map[Group]BaseGroup{}, Previous: began.Base}
	var mu sync.Mutex
	copying, copyingCtx := errgroup.WithContext(ctx)
	copying.SetLimit(groupsAtOnce)
	for group, st := range began.streams {
		copying.Go(func() error {
			checkpoints, err := st.copyCheckpoints(copyingCtx, files, began)
			mu.Lock()
			defer mu.Unlock()
			base.Groups[group] = BaseGroup{Checkpoints: checkpoints}
			return err
		})
	}
	err := copying.Wait()
	if err == nil {
		base.Audit, err = s.audit(ctx)
	}
	if err == nil {
		err = s.close(ctx, began, base)
	}
	if err != nil {
		return nil, err
	}
	object, err := s.putObject(ctx, began.Number, encode(base))
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changedSince(began) {
		return nil, errChanged
	}
	s.next.Base, s.next.Gap = BaseRef{object.Number, time.Now().UTC(), object.Sum}, ""
	if !s.distrusts.Load() { // or else more was found while this base was under way
		s.next.Damage = ""
	}
	maps.DeleteFunc(s.next.Logs, func(group Group, _ Log) bool { return began.Logs[group].Ended })
	s.Log.Info("a base is complete", "base", object.Number, "audit", base.Audit)
	return base, nil
}

// copyCheckpoints copies those of two sites. It draws them afresh for each base, so that no one site can spoil every base.
func (st *stream) copyCheckpoints(ctx context.Context, files *copier, began *beginning) (copied [2]Checkpoint, failure error) {
	replicas, least := st.answering(), began.Logs[st.group].Last.Index
	rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	if i := slices.IndexFunc(replicas, func(r replica) bool { return r.Leads }); i >= 0 {
		replicas[i], replicas[len(replicas)-1] = replicas[len(replicas)-1], replicas[i]
	}
	count, failure := 0, errors.New("fewer than two of its replicas answer")
	for _, r := range replicas {
		loan, err := st.borrow(ctx, r.Host, least, r.timeout())
		if err == nil {
			copied[count], err = files.copyCheckpoint(ctx, r.Host, loan, began.Number)
		}
		if err != nil {
			failure = err
		} else if count++; count == len(copied) {
			return copied, nil
		}
	}
	return copied, fmt.Errorf("copying the checkpoints of %s: %w", st.group, failure)
}

// borrow waits for a checkpoint from which the stored log leads on.
func (st *stream) borrow(ctx context.Context, h admin.Host, least uint64, timeout time.Duration) (directory.Loan, error) {
	ctx, cancel := context.WithTimeout(ctx, borrowPatience)
	defer cancel()
	for {
		asking, cancel := context.WithTimeout(ctx, timeout)
		loan, err := st.Nodes.Borrow(asking, h, least)
		silent := asking.Err() != nil
		if cancel(); err == nil {
			if loan.At.Index < least || len(loan.Blobs) == 0 || !await(ctx, func() bool { return st.appliedByTwo() >= loan.At.Index }) {
				err = fmt.Errorf("%s has lent a checkpoint at entry %d, which is not one that was asked for", h.Node, loan.At.Index)
			}
			return loan, err
		}
		if silent || !slices.ContainsFunc(st.answering(), func(r replica) bool { return r.Host == h }) || !sleep.For(ctx, pollInterval/2) {
			return loan, err
		}
	}
}

func (st *stream) appliedByTwo() uint64 {
	if applied := ascending(st.answering(), func(r replica) uint64 { return r.Applied }); len(applied) >= 2 {
		return applied[len(applied)-2]
	}
	return 0
}

// await reports whether a condition came true before ctx ended.
func await(ctx context.Context, condition func() bool) bool {
	for !condition() {
		if !sleep.For(ctx, timing.Tick) {
			return false
		}
	}
	return true
}

// audit has some validator run one. Only [Verify] can tell whether the number that it gives is true.
func (s *shipper) audit(ctx context.Context) (number uint64, failure error) {
	validators := s.Cluster.NodesOf(protocol.Validator)
	rand.Shuffle(len(validators), func(i, j int) { validators[i], validators[j] = validators[j], validators[i] })
	for _, validator := range validators {
		var st *stream
		s.locked(func() { st = s.streams[Group{protocol.Coordinator, protocol.AuditGroup}] })
		replicas := st.answering()
		beside := slices.IndexFunc(replicas, func(r replica) bool { return r.Site == validator.Site })
		if beside < 0 {
			continue
		}
		// An audit may take minutes, so it is the replica at the validator's site that shows whether that has vanished.
		asking, cancel := context.WithTimeout(replicas[beside].answers, auditTimeout)
		audited, err := s.Nodes.Audit(asking, admin.Host{Node: validator, Endpoint: s.Cluster.Endpoint(validator)})
		if cancel(); err == nil && audited.Balanced {
			return audited.Number, nil
		}
		failure = cmp.Or(err, fmt.Errorf("audit %d, run by %s, did not balance", audited.Number, validator))
	}
	return 0, cmp.Or(ctx.Err(), failure, errors.New("no site answers that could run an audit"))
}

// close waits until every log is stored beyond the end of the audit, and notes how far that is. A shard's view can be read only
// once it has resolved all that came before the marker, and a coordinator's supply once it has decided the orders of the cut.
func (s *shipper) close(ctx context.Context, began *beginning, base *Base) error {
	auditedAt, claimed := time.Now(), map[Group]uint64{}
	var failure error
	closed := await(ctx, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		closed := s.followedAt.After(auditedAt) // or else the audit may have read a shard that the base lacks
		for group, st := range began.streams {
			if _, known := claimed[group]; !known && st.currentAt.After(auditedAt) {
				claimed[group] = st.claimed
			}
			g := base.Groups[group]
			g.Closing = s.next.Logs[group].Last.Index
			base.Groups[group] = g
			if !st.removedAt.IsZero() {
				failure = errChanged
			}
			goal, known := claimed[group]
			closed = closed && known && g.Closing >= max(g.Checkpoints[0].At.Index, g.Checkpoints[1].At.Index) &&
				(g.Closing >= goal || time.Since(auditedAt) >= closingPatience)
		}
		return closed || failure != nil
	})
	if !closed {
		return ctx.Err()
	}
	return failure
}
