package bank

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A meter adds up the processor time of some processes and their children. One that has ended counts as it was when last read.
type meter struct {
	mu   sync.Mutex
	part map[int]string
	used map[int]time.Duration
}

func (m *meter) watch(part string, pid int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.part == nil {
		m.part, m.used = make(map[int]string), make(map[int]time.Duration)
	}
	m.part[pid] = part
}

// read returns each part's time so far.
func (m *meter) read() map[string]time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	sums := make(map[string]time.Duration)
	for pid, part := range m.part {
		if used, running := timeOf(pid); running {
			children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
			for _, child := range strings.Fields(string(children)) {
				number, _ := strconv.Atoi(child)
				more, _ := timeOf(number)
				used += more
			}
			m.used[pid] = max(m.used[pid], used)
		}
		sums[part] += m.used[pid]
	}
	return sums
}

// since returns the microseconds for each of so many things, since an earlier reading.
func (m *meter) since(before map[string]time.Duration, count int) (all float64, byPart map[string]float64) {
	byPart = make(map[string]float64)
	for part, used := range m.read() {
		byPart[part] = float64((used - before[part]).Microseconds() / int64(max(count, 1)))
		all += byPart[part]
	}
	return all, byPart
}

// timeOf counts the children that have ended too.
func timeOf(pid int) (used time.Duration, running bool) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0, false
	}
	const firstAfterName, userTicks, childrensSystemTicks = 3, 14, 17 // as proc(5) numbers the fields
	const tick = 10 * time.Millisecond
	for _, field := range bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])[userTicks-firstAfterName : childrensSystemTicks-firstAfterName+1] {
		ticks, _ := strconv.Atoi(string(field))
		used += time.Duration(ticks) * tick
	}
	return used, true
}
