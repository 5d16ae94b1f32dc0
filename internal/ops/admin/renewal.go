package admin

import (
	"context"
	"sync"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
)

// ShowRenewal shows a renewed credential to every node, which then refuses those before it. It returns once all have seen it or left the map, or ctx ends.
func (c *Client) ShowRenewal(ctx context.Context) {
	if !c.credential.IsRenewed() {
		return
	}
	var showing sync.WaitGroup
	for _, node := range c.cluster.AllNodes() {
		showing.Go(func() {
			for failures := 0; ; failures++ {
				_, _, err := c.do(ctx, c.newerCopy().to(node).once())
				if _, listed := c.cluster.Map().Nodes[node]; err == nil || !listed || !sleep.For(ctx, timing.Backoff(PollInterval, RequestTimeout, failures)) {
					return
				}
			}
		})
		sleep.For(ctx, commitPoll) // or hundreds of handshakes would compete with the node's start
	}
	showing.Wait()
}
