package node

import (
	"log/slog"
	"math"
	"os"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"kestrel.example/kestrel/internal/ops/cluster"
)

func TestSetAndHeapTogetherStayWithinAShardsLimit(t *testing.T) {
	original := debug.SetMemoryLimit(-1)
	for _, limit := range []int64{512 << 20, 2 << 30, 8 << 30} {
		memory := shareMemory(limit)
		memory.boundHeap()
		heap, limits := debug.SetMemoryLimit(original), memory.limits()
		if limits.SetBytes < limit/2 || heap >= limit-limits.SetBytes || int64(limits.ViewHashes)*32 >= heap {
			t.Errorf("a limit of %d gives a heap of %d and %+v", limit, heap, limits)
		}
	}
}

func TestAShardGoesByItsCgroupsLimitIfThatIsLower(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct {
		own    int64
		cgroup uint64
		err    error
		want   int64
		warns  bool
	}{
		{8 * gib, 4 * gib, nil, 4 * gib, true},
		{0, 4 * gib, nil, 4 * gib, false},
		{4 * gib, 8 * gib, nil, 4 * gib, false},
		{0, math.MaxUint64, nil, 0, false},
		{8 * gib, 0, memlimit.ErrNoLimit, 8 * gib, false},
		{0, 0, memlimit.ErrCgroupsNotSupported, 0, false},
		{8 * gib, 0, os.ErrPermission, 8 * gib, true},
	} {
		var log strings.Builder
		n := node{Options: Options{Cluster: new(cluster.Cluster), Log: slog.New(slog.NewTextHandler(&log, nil))}}
		n.Cluster.Tunables.ShardMemoryLimitBytes = c.own
		if got := n.shardLimitBytes(func() (uint64, error) { return c.cgroup, c.err }); got != c.want || (log.Len() > 0) != c.warns {
			t.Errorf("%+v gave %d, and logged %q", c, got, &log)
		}
	}
}
