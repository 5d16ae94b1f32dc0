package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// gapPatience is how long entries that most replicas have dropped are asked for, in case two others still have them.
	gapPatience = 5 * shipInterval
	// A replica whose run has failed or been slow is asked last for a while.
	slowRun  = timing.Settle
	shunTime = time.Minute
	// unreachedTime is how long a replica may give no answer before the status names it.
	unreachedTime = time.Minute
	// A step fetches up to maxStepRuns, one after another, and writes up to maxRunsAtOnce meanwhile.
	maxStepRuns   = 16
	maxRunsAtOnce = 4
	// maxGoals bounds those that a stream keeps. Once it has so many, each new one takes the place of the last.
	maxGoals = 64
)

// A stream ships one group's log. All but the group and the shipper is under the shipper's lock.
type stream struct {
	*shipper
	group     Group
	replicas  [protocol.Sites]replica
	currentAt time.Time // see [Record.CurrentAt]
	claimed   uint64    // the most that any one replica said it had applied by then
	goals     []goal    // that the stored log has yet to reach, oldest first
	removedAt time.Time // when the map was first seen without the group
	removedIn uint64    // the version of that map
}

// A goal is how far a log must be stored to lack nothing that was committed by some time.
type goal struct {
	at             time.Time
	index, claimed uint64
	mapVersion     uint64 // that two of the replicas went by. It may have groups that an earlier one lacks.
}

// A replica is how one of a group's five last answered.
type replica struct {
	admin.Host
	directory.Span
	askedAt      time.Time // for that answer; zero if it gave none
	answeredAt   time.Time // when it last gave one, or else when the stream began
	took         time.Duration
	shunnedUntil time.Time
	// settledAt is since when we have known the site's vote to be at this host. It is zero while the vote passes to another.
	settledAt time.Time
	// answers ends when the replica falls silent, so that no transfer waits for a site that has vanished.
	answers context.Context
}

// followGroups starts a stream for each new group, and tells the others where their replicas are now.
func (s *shipper) followGroups(ctx context.Context, m *clustermap.Map) {
	s.mu.Lock()
	defer s.mu.Unlock()
	groups := groupsOf(m)
	for _, group := range groups {
		if s.streams[group] == nil {
			st := &stream{shipper: s, group: group}
			s.streams[group] = st
			s.working.Go(func() { st.run(ctx) })
		}
		for site := range protocol.Site(protocol.Sites) {
			s.streams[group].place(group.at(site), m)
		}
	}
	for group, st := range s.streams {
		if !slices.Contains(groups, group) && st.removedAt.IsZero() {
			st.removedAt, st.removedIn = time.Now(), m.Version
		}
	}
	for group, log := range s.next.Logs {
		if s.streams[group] == nil && !log.Ended {
			s.endLog(group, false)
		}
	}
	for _, group := range RemovedBetween(cmp.Or(s.followed, m), m) {
		if _, logged := s.next.Logs[group]; !logged && s.streams[group] == nil {
			s.endLog(group, false)
		}
	}
	s.followed = m
}

// place notes where a map has one of the replicas. The caller holds the lock.
// A host that has lost its vote may not know that, so what it has said since the last map was current proves nothing.
func (st *stream) place(node protocol.Node, m *clustermap.Map) {
	r, host, swaps := &st.replicas[node.Site], admin.Host{Node: node, Endpoint: m.Nodes[node]}, m.Swaps(node)
	if !r.settledAt.IsZero() && (swaps || r.Host != host) {
		r.settledAt, st.goals = time.Time{}, nil
		if st.currentAt.After(st.followedAt) {
			st.currentAt = st.followedAt
		}
	}
	if r.Host = host; r.settledAt.IsZero() && !swaps {
		r.settledAt = time.Now()
	}
}

// endLog records that a group has left the map. The caller holds the lock.
func (s *shipper) endLog(group Group, whole bool) {
	log := s.next.Logs[group]
	if log.Ended = true; !whole {
		s.noteGap(fmt.Sprintf("%s was removed before its log had been copied beyond entry %d", group, log.Last.Index))
	}
	s.next.Logs[group] = log
	delete(s.streams, group)
}

// noteGap is for a caller that holds the lock.
func (s *shipper) noteGap(what string) {
	if s.restarts++; s.next.Base.Number != 0 {
		s.troubles.raise(logGap, errors.New(what)) // so that it is seen, however soon the next base comes
		s.next.Gap = cmp.Or(s.next.Gap, what)
	}
}

func (st *stream) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var polling sync.WaitGroup
	defer polling.Wait()
	defer cancel()
	for site := range protocol.Site(protocol.Sites) {
		polling.Go(func() { st.poll(ctx, site) })
	}
	movedAt := time.Now()
	// All streams keep to one beat, so that their runs share a record.
	for sleep.Until(ctx, time.Now().Truncate(shipInterval).Add(shipInterval)) && !st.hasEnded() {
		for more := true; more && ctx.Err() == nil; {
			var err error
			if more, err = st.step(ctx, time.Since(movedAt) >= gapPatience); err == nil {
				movedAt = time.Now()
			} else if time.Since(movedAt) >= gapPatience+shipInterval && ctx.Err() == nil {
				st.troubles.raise(nodesFail, fmt.Errorf("copying the log of %s: %w", st.group, err))
			}
		}
	}
}

// hasEnded ends the stream of a group that has been removed, once all its log is stored or its replicas have surely gone.
func (st *stream) hasEnded() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	whole := st.currentAt.After(st.removedAt)
	if st.removedAt.IsZero() || !whole && time.Since(st.removedAt) < 2*admin.LingerTime {
		return false
	}
	st.endLog(st.group, whole)
	return true
}

// poll keeps asking a replica how far it is, and tells it how much of its log is still needed.
func (st *stream) poll(ctx context.Context, site protocol.Site) {
	r, silence := &st.replicas[site], func() {}
	defer func() { silence() }()
	st.locked(func() { r.answeredAt = time.Now() })
	for ok := true; ok; ok = sleep.For(ctx, pollInterval) {
		var host admin.Host
		var stored uint64
		var askedAt time.Time
		patience := shipInterval
		st.locked(func() {
			if host, stored, askedAt = r.Host, st.written.Logs[st.group].Last.Index, time.Now(); !r.askedAt.IsZero() {
				patience = max(patience, 2*r.took)
			}
		})
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		stop := time.AfterFunc(patience, silence)
		span, err := st.Nodes.KeepLog(asking, host, stored)
		cancel()
		if stop.Stop(); err != nil {
			silence()
			askedAt = time.Time{}
		}
		st.locked(func() {
			if r.Span, r.askedAt, r.took = span, askedAt, time.Since(askedAt); err == nil && (r.answers == nil || r.answers.Err() != nil) {
				r.answers, silence = context.WithCancel(ctx)
			}
			if err == nil {
				r.answeredAt = time.Now()
			}
		})
		st.addGoal()
	}
}

// unreached lists the replicas that have long given no answer. The caller holds the lock.
func (s *shipper) unreached() (nodes []protocol.Node) {
	for _, st := range s.streams {
		for _, r := range st.replicas {
			if !r.answeredAt.IsZero() && time.Since(r.answeredAt) >= unreachedTime {
				nodes = append(nodes, r.Node)
			}
		}
	}
	slices.SortFunc(nodes, protocol.Node.Compare)
	return nodes
}

func (r replica) silent() bool { return r.askedAt.IsZero() || r.answers.Err() != nil }

// showsEnd reports whether its answer is that of one of the group's five voters, with all that it ever saved.
func (r replica) showsEnd() bool {
	return !r.Unproven && !r.Fences(r.Span) && !r.settledAt.IsZero() && !r.askedAt.Before(r.settledAt)
}

// end returns the index of the last entry that it has.
func (r replica) end() uint64 { return max(r.Saved, r.Applied) }

// timeout bounds a small request to a replica that answers.
func (r replica) timeout() time.Duration { return timing.Stretch(timing.GiveUp, 2, r.took) }

// answering returns the replicas that answer, the best source first. The leader's link is the one that payments fill.
func (st *stream) answering() (replicas []replica) {
	st.locked(func() { replicas = slices.Clone(st.replicas[:]) })
	now := time.Now()
	cost := func(r replica) time.Duration {
		if now.Before(r.shunnedUntil) {
			return r.took + 2*askTimeout
		} else if r.Leads {
			return r.took + askTimeout
		}
		return r.took
	}
	replicas = slices.DeleteFunc(replicas, replica.silent)
	slices.SortStableFunc(replicas, func(a, b replica) int { return cmp.Compare(cost(a), cost(b)) })
	return replicas
}

func ascending(replicas []replica, of func(replica) uint64) (values []uint64) {
	for _, r := range replicas {
		values = append(values, of(r))
	}
	slices.Sort(values)
	return values
}

// step stores some runs, and reports whether there is more to store now. It goes by no one replica's word of where the log begins or ends.
func (st *stream) step(ctx context.Context, outOfPatience bool) (more bool, err error) {
	replicas := st.answering()
	if len(replicas) < 2 {
		return false, errors.New("fewer than two of its replicas answer")
	}
	start := ascending(replicas, func(r replica) uint64 { return r.Base })[min(protocol.Majority, len(replicas))-1]
	applied := ascending(replicas, func(r replica) uint64 { return r.Applied })
	through := applied[len(applied)-2]
	state := st.state()
	log, begun := state.Logs[st.group]
	if !begun {
		log = st.begin(start)
	}
	if len(state.Runs) >= maxUnlistedRuns {
		return false, nil
	}
	runs, err := st.copyRuns(ctx, replicas, log, through)
	switch {
	case runs > 0: // the next step meets any error again
		return runs > 1 || err != nil || st.state().Logs[st.group].Last.Index < through, nil
	case err == nil:
		st.reach(log.Last.Index)
	case ctx.Err() == nil && outOfPatience && log.Last.Index < start && len(replicas) >= protocol.Majority:
		st.begin(start)
		return true, nil
	}
	return false, err
}

// copyRuns fetches each run while the ones before it are being written, since a write takes longest. It lists them in order, and
// returns how many it has listed. A write fails only as the backup ends.
func (st *stream) copyRuns(ctx context.Context, replicas []replica, log Log, through uint64) (listed int, err error) {
	type write struct {
		Run
		done chan error
	}
	writes := make(chan *write, maxRunsAtOnce-2) // beside the one that is awaited, and the one that waits for room here
	go func() {
		defer close(writes)
		for runs := 0; runs < maxStepRuns && log.Last.Index < through; runs++ {
			w := &write{done: make(chan error, 1)}
			var content []byte
			if w.Run, content, err = st.fetch(ctx, replicas, log, through); err != nil {
				return
			}
			log = Log{Last: w.Last, Run: sha256.Sum256(content)}
			go func() {
				var err error
				w.Object, err = st.putObject(ctx, st.state().Number, content)
				w.done <- err
			}()
			writes <- w
		}
	}()
	var failed error
	for w := range writes {
		if failed = cmp.Or(failed, <-w.done); failed == nil {
			st.locked(func() {
				st.next.Runs, st.next.Logs[st.group] = append(st.next.Runs, w.Run), Log{Last: w.Last, Run: w.Object.Sum}
			})
			st.reach(w.Last.Index)
			listed++
		}
	}
	return listed, cmp.Or(err, failed)
}

// addGoal notes where the replicas' latest answers say that the log ends.
func (st *stream) addGoal() {
	st.mu.Lock()
	defer st.mu.Unlock()
	replicas := slices.DeleteFunc(slices.Clone(st.replicas[:]), func(r replica) bool { return r.silent() || !r.showsEnd() })
	slices.SortFunc(replicas, func(a, b replica) int { return cmp.Compare(a.end(), b.end()) })
	third, found := firstMajority(replicas)
	if !found { // two alone may be cut off from the rest
		return
	}
	applied := ascending(replicas, func(r replica) uint64 { return r.Applied })
	saved := ascending(replicas, replica.end)
	versions := ascending(replicas, func(r replica) uint64 { return r.MapVersion })
	askedAt := slices.MinFunc(replicas, func(a, b replica) int { return a.askedAt.Compare(b.askedAt) }).askedAt
	// Any two may lag, so of three that answer only the furthest shows where the log ends, though its word alone stores nothing.
	g := goal{askedAt, max(applied[len(applied)-2], saved[third]), applied[len(applied)-1], versions[len(versions)-2]}
	// A replica takes the map that removes its shard only once it has applied all the shard's work. It then hears
	// its peers no more, so the rest of what it has saved is never applied.
	left := slices.DeleteFunc(replicas, func(r replica) bool { return st.removedIn == 0 || r.MapVersion < st.removedIn })
	slices.SortFunc(left, func(a, b replica) int { return cmp.Compare(a.Applied, b.Applied) })
	if furthest, found := firstMajority(left); found {
		g.index = max(applied[len(applied)-2], left[furthest].Applied)
	}
	st.goals = append(st.goals[:min(len(st.goals), maxGoals-1)], g)
}

// firstMajority returns the first of some replicas that makes three with two before it, none of which knows another to be fenced.
// A replica may not know that a clone or a new identity has its vote, but then one of any two other voters does.
// A liar can so exclude only itself.
func firstMajority(replicas []replica) (third int, found bool) {
	agree := func(a, b replica) bool { return !a.Fences(b.Span) && !b.Fences(a.Span) }
	for third, c := range replicas {
		for second, b := range replicas[:third] {
			if agree(b, c) && slices.ContainsFunc(replicas[:second], func(a replica) bool { return agree(a, b) && agree(a, c) }) {
				return third, true
			}
		}
	}
	return 0, false
}

// reach notes how far the log is stored. The newest goal may always be a little ahead, and an older one may rest on a lie, or
// on entries that were never committed. So the latest that has been reached counts, and ends all before it.
func (st *stream) reach(stored uint64) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for i, g := range slices.Backward(st.goals) {
		if g.index <= stored && g.mapVersion <= st.followed.Version {
			st.currentAt, st.claimed, st.goals = g.at, g.claimed, st.goals[i+1:]
			return
		}
	}
	if len(st.goals) > 0 && st.goals[0].mapVersion > st.followed.Version && time.Since(st.goals[0].at) > timing.Recover {
		st.troubles.raise(nodesFail, fmt.Errorf("%s goes by a later map than this backup can get: if the map was founded again, restart the backup with the new cluster.toml", st.group))
	}
}

// begin has the log go on after an index. That leaves a gap, unless it is where the log of a new group begins.
func (st *stream) begin(after uint64) Log {
	st.mu.Lock()
	defer st.mu.Unlock()
	if stored := max(st.next.Logs[st.group].Last.Index, storage.Origin.Index); stored < after {
		st.noteGap(fmt.Sprintf("the replicas of %s dropped entries %d to %d before they had been copied", st.group, stored+1, after))
	}
	st.next.Logs[st.group] = Log{Last: storage.Position{Index: after}}
	return st.next.Logs[st.group]
}

// fetch returns the next run, once a second site has given the same sum.
func (st *stream) fetch(ctx context.Context, replicas []replica, log Log, through uint64) (Run, []byte, error) {
	after := log.Last.Index
	replicas = slices.DeleteFunc(slices.Clone(replicas), func(r replica) bool { return r.Base > after || r.Applied <= after })
	if len(replicas) < 2 {
		return Run{}, nil, fmt.Errorf("fewer than two replicas have entry %d", after+1)
	}
	applied := ascending(replicas, func(r replica) uint64 { return r.Applied })
	through = min(through, applied[len(applied)-2])
	var failure error
	for _, source := range replicas {
		content, err := st.read(ctx, source, admin.Content, after, through)
		if err != nil {
			failure = err
			continue
		}
		sum := sha256.Sum256(content)
		for _, second := range replicas {
			if second.Site == source.Site {
				continue
			}
			theirs, err := st.read(ctx, second, admin.Sum, after, through)
			if err == nil && bytes.Equal(theirs, sum[:]) {
				run, err := storage.ParseRun(content)
				if err != nil || len(run.Entries) == 0 || run.After.Index != after || log.Last.Term != 0 && run.After != log.Last {
					err = fmt.Errorf("the log of %s does not lead on from entry %d in the store: the cluster has gone back to old disks", st.group, after)
					st.troubles.raise(sitesDiffer, err)
				}
				return Run{Group: st.group, After: run.After, Last: run.Last(), Sites: [2]protocol.Site{source.Site, second.Site}, Previous: log.Run}, content, err
			} else if err == nil {
				err = fmt.Errorf("the logs of %s and %s differ after entry %d: one of them is faulty or stolen", source.Node, second.Node, after)
				st.troubles.raise(sitesDiffer, err)
			}
			failure = err
		}
		st.shun(source)
	}
	return Run{}, nil, failure
}

// read asks one replica. That it has yet to apply all the entries is no fault of its own.
func (st *stream) read(ctx context.Context, r replica, form admin.Form, after, through uint64) ([]byte, error) {
	timeout := admin.TransferTimeout
	if form == admin.Sum || !time.Now().Before(r.shunnedUntil) { // a slow link gets its time once no better is left
		timeout = r.timeout()
	}
	asking, cancel := context.WithTimeout(r.answers, timeout)
	defer cancel()
	began := time.Now()
	content, err := st.Nodes.Run(asking, r.Host, form, after, through)
	if time.Since(began) >= slowRun {
		st.shun(r)
	}
	return content, cmp.Or(ctx.Err(), err)
}

func (st *stream) shun(r replica) {
	st.locked(func() { st.replicas[r.Site].shunnedUntil = time.Now().Add(shunTime) })
}
