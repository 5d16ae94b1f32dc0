package node

import (
	"fmt"
	"testing"
	"testing/fstest"
)

// Three replicas grow in step, in cgroups of their own under one that has a limit. The page cache must not count.
func TestShardsThatShareACgroupAreFullBeforeItIs(t *testing.T) {
	const limit, sharers, step = 16 << 30, 3, 64 << 20
	for _, c := range []struct{ membership, parent, limitFile, none, stat string }{
		{"0::/all/one\n", "sys/fs/cgroup/all/", "memory.max", "max", "anon %d\nfile 9000000000\nshmem 0\n"},
		{"5:cpu:/\n4:memory:/all/one\n0::/\n", "sys/fs/cgroup/memory/all/", "memory.limit_in_bytes", "9223372036854771712", "rss 1\ntotal_cache 9000000000\ntotal_rss %d\n"},
	} {
		fullAt := func(sharers int64) (set int64) {
			for ; ; set += step {
				root := fstest.MapFS{
					"proc/self/cgroup":              {Data: []byte(c.membership)},
					"proc/self/status":              {Data: fmt.Appendf(nil, "Name:\tkestrel\nRssAnon:\t%d kB\n", set>>10)},
					c.parent + c.limitFile:          {Data: fmt.Appendln(nil, limit)},
					c.parent + "one/" + c.limitFile: {Data: []byte(c.none)},
					c.parent + "memory.stat":        {Data: fmt.Appendf(nil, c.stat, sharers*set)},
				}
				if set >= shareMemory(limit).setBytesBeside(root) {
					return set
				}
			}
		}
		if free := limit - sharers*fullAt(sharers); free != shardReserveBytes {
			t.Errorf("%s: they are full with %d bytes free", c.limitFile, free)
		}
		if alone := fullAt(1); alone != shareMemory(limit).setBytes {
			t.Errorf("%s: one alone is full at %d bytes", c.limitFile, alone)
		}
	}
	if got := shareMemory(0).setBytesBeside(fstest.MapFS{}); got != 0 {
		t.Errorf("without cgroups the limit is %d", got)
	}
}
