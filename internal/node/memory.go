package node

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/shard"
)

const (
	// shardReserveBytes is the memory that a shard may need beside its set: the
	// log's tail, a checkpoint being written, an audit's view and queues.
	shardReserveBytes = 1 << 30
	// A shard reserves 1/reserveShare of its limit if that is more, since its audits take longer.
	reserveShare = 16
	// leastReserveBytes is assumed however low the limit is. With less the
	// collector would never rest.
	leastReserveBytes = 256 << 20
)

// A shardMemory is a shard's limit, shared out. The zero value has no limit.
type shardMemory struct{ setBytes, reserveBytes int64 }

func shareMemory(limitBytes int64) shardMemory {
	if limitBytes == 0 {
		return shardMemory{}
	}
	reserve := min(limitBytes/2, max(shardReserveBytes, limitBytes/reserveShare))
	return shardMemory{limitBytes - reserve, max(reserve, leastReserveBytes)}
}

// shardLimitBytes returns the memory limit of the node's cluster file, or that of its cgroup if that is lower. The five replicas hold
// the same coins, so kernels that were left to enforce the lower limit would kill all of them at once, and again at every start.
func (n *node) shardLimitBytes(fromCgroup func() (uint64, error)) int64 {
	own := n.Cluster.Tunables.ShardMemoryLimitBytes
	cgroup, err := fromCgroup()
	switch {
	case errors.Is(err, memlimit.ErrNoLimit), errors.Is(err, memlimit.ErrNoCgroup), errors.Is(err, memlimit.ErrCgroupsNotSupported):
	case err != nil:
		n.Log.Warn("cannot read the cgroup's memory limit: make sure that shard_memory_limit_bytes is no higher", "error", err)
	case own == 0 && cgroup < math.MaxInt64:
		return int64(cgroup)
	case cgroup < uint64(own):
		n.Log.Warn("the cgroup allows less memory than shard_memory_limit_bytes, so the shard goes by the cgroup's limit", "bytes", cgroup)
		return int64(cgroup)
	}
	return own
}

// setBytesBeside returns the set's limit, lowered if other processes now use some of the memory of our cgroups.
func (m shardMemory) setBytesBeside(root fs.FS) int64 {
	left, limited := cgroupLeftBytes(root)
	if !limited {
		return m.setBytes
	}
	return min(cmp.Or(m.setBytes, math.MaxInt64), shareMemory(max(left, 1)).setBytes)
}

// limits give an audit's view half of the reserve.
func (m shardMemory) limits() shard.Limits {
	return shard.Limits{SetBytes: m.setBytes, ViewHashes: int(m.reserveBytes / 2 / int64(protocol.HashBytes))}
}

// boundHeap keeps garbage within the reserve, less an eighth for what the runtime
// does not count. Left alone, the collector lets the heap grow to twice what is in
// use. The set is not on the heap.
func (m shardMemory) boundHeap() {
	if m.reserveBytes > 0 {
		debug.SetMemoryLimit(min(m.reserveBytes/8*7, debug.SetMemoryLimit(-1)))
	}
}

const (
	// ballastBytes is about a second of a busy validator's or coordinator's garbage.
	ballastBytes = 32 << 20
	// validatorGCPercent is by how much a validator's heap may grow between collections. The buffers of ended calls are found
	// a cycle late, and are up to half of that growth. So with Go's usual 100, callers could make the heap four times what they hold, and with this twice.
	validatorGCPercent = 50
	// heapSampleBytes are allocated between the samples of the heap's profile. With Go's 512 KiB, nearly every large frame has its stack traced.
	heapSampleBytes = 4 << 20
)

// boundGarbage has the collector run as a role needs, unless the operator has set GOGC.
func boundGarbage(role protocol.Role) {
	runtime.MemProfileRate = heapSampleBytes
	if role == protocol.Validator && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(validatorGCPercent)
	}
}

// ballast returns memory to keep and never touch. The collector counts it as in
// use, and so no longer runs many times a second on a small heap. A shard does
// without, because its memory is what coins cost.
func ballast(role protocol.Role) []byte {
	switch role {
	case protocol.Shard:
		return nil
	case protocol.Validator:
		return make([]byte, ballastBytes*100/validatorGCPercent)
	}
	return make([]byte, ballastBytes)
}
