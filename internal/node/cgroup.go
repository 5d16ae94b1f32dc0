package node

import (
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
)

// cgroupVersions says where each version of cgroups keeps a limit, and what counts towards it that the kernel cannot take back.
var cgroupVersions = []struct {
	controller, mount, limit string
	used                     []string
}{
	{"", "sys/fs/cgroup", "memory.max", []string{"anon", "shmem"}},
	{"memory", "sys/fs/cgroup/memory", "memory.limit_in_bytes", []string{"total_rss", "total_shmem"}},
}

// noCgroupLimitBytes is below what version 1 gives as the limit of a cgroup that has none.
const noCgroupLimitBytes = 1 << 62

// cgroupStepBytes is the unit in which other processes' memory is counted, so that a reported limit seldom changes.
const cgroupStepBytes = leastReserveBytes / 4

// cgroupLeftBytes returns how much memory other processes leave to this one, in the tightest of the cgroups that hold it.
func cgroupLeftBytes(root fs.FS) (left int64, limited bool) {
	read := func(name ...string) string {
		text, _ := fs.ReadFile(root, path.Join(name...)) // a system without these files has no such limit
		return strings.TrimSpace(string(text))
	}
	left = math.MaxInt64
	for line := range strings.SplitSeq(read("proc/self/cgroup"), "\n") {
		_, line, _ = strings.Cut(line, ":")
		controllers, own, _ := strings.Cut(line, ":")
		for _, version := range cgroupVersions {
			if !slices.Contains(strings.Split(controllers, ","), version.controller) {
				continue
			}
			dir := version.mount
			for name := range strings.SplitSeq(strings.TrimSuffix(own, "/"), "/") {
				dir = path.Join(dir, name)
				if limit, err := strconv.ParseInt(read(dir, version.limit), 10, 64); err == nil && limit < noCgroupLimitBytes {
					others := sumOfRows(read(dir, "memory.stat"), version.used...) - sumOfRows(read("proc/self/status"), "RssAnon:")<<10
					left, limited = min(left, limit-max(others, 0)/cgroupStepBytes*cgroupStepBytes), true
				}
			}
		}
	}
	return left, limited
}

// sumOfRows adds up the numbers that follow some names, in a text that has a name and a number on each line.
func sumOfRows(text string, names ...string) (sum int64) {
	for line := range strings.Lines(text) {
		if row := strings.Fields(line); len(row) > 1 && slices.Contains(names, row[0]) {
			n, _ := strconv.ParseInt(row[1], 10, 64)
			sum += n
		}
	}
	return sum
}
