package wallet

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/money"
)

// sendMarksWhileAnswered is [Store.sendMarks] that goes on after patience has ended, for as long again as the cluster's answers have taken.
// A mark needs some ten round trips, and one that is cut short begins afresh, so with a fixed limit none would cross a slow link.
func (s *Store) sendMarksWhileAnswered(ctx, patience context.Context, c Cluster, how markMode) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timed := &timedCluster{Cluster: c}
	defer context.AfterFunc(patience, func() {
		for {
			more := time.Duration(timed.answering.Swap(0))
			if deadline, has := ctx.Deadline(); has {
				more = min(more, time.Until(deadline)-quickPatience) // which leaves the call time to answer
			}
			if more <= 0 || !sleep.For(ctx, more) {
				cancel(context.Cause(patience))
				return
			}
		}
	})()
	return s.sendMarks(ctx, timed, how)
}

// A timedCluster adds up how long the calls of a mark have taken that got their answers.
type timedCluster struct {
	Cluster
	answering atomic.Int64 // nanoseconds
}

func (c *timedCluster) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	began := time.Now()
	result, err := c.Cluster.Submit(ctx, raw)
	if err == nil && result.Final() {
		c.answering.Add(int64(time.Since(began)))
	}
	return result, err
}

func (c *timedCluster) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	began := time.Now()
	results, err := c.Cluster.Outcomes(ctx, refs...)
	if err == nil && !slices.ContainsFunc(results, isUnanswered) {
		c.answering.Add(int64(time.Since(began)))
	}
	return results, err
}
