package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// Changes lists the changes that a run can make to a local cluster.
var Changes = []string{"add-shard", "drain-shard", "add-coordinator", "add-validator", "move-replica", restart, rotateAuthority, backUp}

// restart is the change that restarts each site in turn, as an upgrade does.
const restart = "restart"

// rotateAuthority is the change that replaces every certificate, with three rounds of restarts.
const rotateAuthority = "rotate-authority"

// changeLimit is how long a change is waited for.
const changeLimit = 5 * time.Minute

// makeChange runs the operator's commands. It drains the last shard, and moves the first shard's leader.
// It closes begun once the cluster has accepted or refused the change.
func (s *script) makeChange(ctx context.Context, change string, at time.Time, begun chan<- struct{}) {
	noteBegun := sync.OnceFunc(func() { close(begun) })
	defer noteBegun()
	if !sleep.Until(ctx, at) {
		return
	}
	run := ctx
	ctx, cancel := context.WithTimeout(ctx, changeLimit)
	defer cancel()
	s.locked(func() { s.change.BeganS = time.Since(s.StartAt).Round(time.Millisecond).Seconds() })
	if change == backUp {
		s.beginBackup(ctx, run, at, noteBegun)
		return
	}
	if change == restart {
		if s.restartSites(ctx, noteBegun) {
			s.noteDone(change, at)
		}
		return
	}
	if change == rotateAuthority {
		if s.rotate(ctx, noteBegun) {
			s.noteDone(change, at)
		}
		return
	}
	args := []string{change}
	switch change {
	case "drain-shard":
		args = append(args, fmt.Sprint(s.cluster.Genesis.Shards-1))
	case "move-replica":
		first := protocol.Node{Role: protocol.Shard}
		args = append(args, first.At(s.cluster.Ranking(first)[0]).String(), local.Host)
	}
	s.mark(fmt.Sprint(args, " begins"))
	job, err := s.local.Begin(ctx, args...)
	noteBegun()
	if err != nil {
		s.injector.Fail(fmt.Errorf("%s did not begin: %w", change, err))
		return
	}
	if err := s.local.Await(ctx, job.Number); err != nil {
		s.mark(fmt.Sprint(change, " is not done: ", err))
		return
	}
	for change == "add-coordinator" && !slices.ContainsFunc(s.local.Reports(ctx), s.isNewHome) {
		if !sleep.For(ctx, wholePoll) {
			return
		}
	}
	s.noteDone(change, at)
}

func (s *script) noteDone(change string, began time.Time) {
	s.mark(change + " is done")
	s.locked(func() { s.change.Done, s.change.TookS = true, figures.Round(time.Since(began).Seconds()) })
}

// restartSites follows docs/operating.md: a site restarts only when all five are whole, and the one
// that leads most goes last. The run's fault begins once the first site is back, and the rest go on
// whenever that rule lets them. It reports whether all have restarted and are whole.
func (s *script) restartSites(ctx context.Context, firstIsBack func()) bool {
	for _, site := range slices.Backward(s.mostLeading(ctx)) {
		s.mark(fmt.Sprint("site ", site, " restarts"))
		nodes := s.local.At(site)
		s.local.Stop(nodes...)
		if err := s.local.Restart(nodes...); err != nil {
			s.injector.Fail(err)
			return false
		}
		if !s.awaitWhole(ctx, changeLimit) {
			return false
		}
		firstIsBack()
		select {
		case <-s.struck:
		case <-ctx.Done():
		}
		if !s.local.Whole(ctx) && !s.awaitWhole(ctx, changeLimit) {
			return false
		}
	}
	return true
}

// isNewHome reports whether a node is of an added coordinator that has settled payments.
func (s *script) isNewHome(r health.Report) bool {
	return r.Coordinator != nil && int(r.Node.Group) >= s.cluster.Genesis.Coordinators && r.Coordinator.LiveOutcomes > 0
}
