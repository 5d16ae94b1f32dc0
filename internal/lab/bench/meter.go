package bench

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/crypto/ed25519x8"
	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/lab/cputime"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const megabyte, bytesPerMbit = 1e6, 1e6 / 8

// A meter measures a local cluster's nodes from when it is made, as the kernel sees them.
type meter struct {
	cluster    *local.Cluster
	before     map[protocol.Role]local.Usage
	sentBefore []int64
	mark       func(label string)
	rows       []figures.Row

	mu        sync.Mutex
	terms     map[protocol.Node]uint64 // the highest of each group, by its replica at the first site
	elections int64
	leaders   string
	checks    checkCount
	machine   figures.Machine
}

func newMeter(ctx context.Context, c *local.Cluster, mark func(string)) *meter {
	m := &meter{cluster: c, mark: mark, before: map[protocol.Role]local.Usage{}, terms: map[protocol.Node]uint64{}}
	m.sentBefore = m.sent()
	m.countElections(c.Reports(ctx))
	for _, role := range m.roles() {
		m.before[role] = m.usage(role)
	}
	return m
}

func (m *meter) roles() (roles []protocol.Role) {
	for _, node := range m.cluster.EveryNode() {
		if !slices.Contains(roles, node.Role) {
			roles = append(roles, node.Role)
		}
	}
	return roles
}

func (m *meter) usage(role protocol.Role) local.Usage {
	return m.cluster.Usage(slices.DeleteFunc(m.cluster.EveryNode(), func(n protocol.Node) bool { return n.Role != role })...)
}

// sent returns the bytes that each site's servers have sent to other sites.
func (m *meter) sent() (bytes []int64) {
	for site := range protocol.Site(protocol.Sites) {
		bytes = append(bytes, m.cluster.WAN.Sent(wan.Sites(site), wan.Elsewhere(site)))
	}
	return bytes
}

func minus(a, b []int64) (difference []int64) {
	for i := range a {
		difference = append(difference, a[i]-b[i])
	}
	return difference
}

// countElections returns how many terms have begun so far, and marks a change of leaders. It also counts the checks and the stages.
func (m *meter) countElections(reports []health.Report) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.checks.add(reports)
	m.machine.Note(cputime.Read(), reports)
	for _, r := range reports {
		if before, known := m.terms[r.Node.At(0)]; r.Replica != nil && r.Node.Role != protocol.Map && r.Replica.Term > before {
			m.terms[r.Node.At(0)] = r.Replica.Term
			if known {
				m.elections += int64(r.Replica.Term - before)
			}
		}
	}
	if leaders := fmt.Sprint("leaders ", local.LeadersIn(reports)); leaders != m.leaders {
		if m.leaders != "" {
			m.mark(leaders)
		}
		m.leaders = leaders
	}
	return m.elections
}

// sample adds a row at the end of each second: each role's sums over all five sites.
func (m *meter) sample(ctx context.Context, start time.Time) {
	last, lastSent, lastElections := maps.Clone(m.before), m.sentBefore, int64(0)
	stalls, lastStolen := watchStalls(ctx, m.cluster.Config.Dir()), cputime.Read().Stolen
	for sleep.Until(ctx, start.Add(time.Duration(len(m.rows)+1)*time.Second)) {
		sent, nowStolen := m.sent(), cputime.Read().Stolen
		row := figures.Row{
			"busiest_site_mbit":        figures.Round(float64(slices.Max(minus(sent, lastSent))) / bytesPerMbit),
			figures.MachineStallColumn: float64(stalls.take().Milliseconds()),
			figures.StealColumn:        figures.Round((nowStolen - lastStolen).Seconds()),
		}
		for _, role := range m.roles() {
			usage := m.usage(role)
			row[role.String()+"_cores"] = figures.Round((usage.CPU - last[role].CPU).Seconds())
			row[role.String()+"_memory_mb"] = figures.Round(float64(usage.ResidentBytes) / megabyte)
			if role.HasLog() {
				row[role.String()+"_disk_mb"] = figures.Round(float64(m.diskBytes(role)) / megabyte)
			}
			last[role] = usage
		}
		brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second/2)
		elections := m.countElections(m.cluster.Reports(brief))
		cancel()
		row["elections"] = float64(elections - lastElections)
		lastSent, lastElections, lastStolen = sent, elections, nowStolen
		m.rows = append(m.rows, row)
	}
}

// diskBytes leaves out any file that is removed while it looks.
func (m *meter) diskBytes(role protocol.Role) (total int64) {
	for _, node := range m.cluster.Config.NodesOf(role) {
		entries, _ := os.ReadDir(m.cluster.Config.DataDir(node))
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
	}
	return total
}

// servers returns what has been used so far. Its bytes for each coin are the worst replica's.
func (m *meter) servers(ctx context.Context) *figures.Servers {
	reports := m.cluster.Reports(ctx)
	s := &figures.Servers{
		CPUSeconds: map[string]float64{}, WriteCalls: map[string]int64{}, IFMA: ed25519x8.UsesIFMA(),
		SiteBytes: minus(m.sent(), m.sentBefore), Elections: m.countElections(reports),
	}
	m.mu.Lock()
	s.Checks, s.Machines = m.checks.total, []figures.Machine{m.machine}
	s.Machines[0].Name, s.Machines[0].Stages = "this one", slices.Clone(m.machine.Stages)
	for _, sent := range s.SiteBytes {
		s.Machines[0].SentBytes += sent
	}
	m.mu.Unlock()
	for _, role := range m.roles() {
		usage := m.usage(role)
		s.CPUSeconds[role.String()] = (usage.CPU - m.before[role].CPU).Seconds()
		s.WriteCalls[role.String()] = usage.WriteCalls - m.before[role].WriteCalls
		s.WrittenBytes += usage.WrittenBytes - m.before[role].WrittenBytes
	}
	for _, report := range reports {
		if report.Shard != nil && report.Shard.Coins > 0 {
			resident := m.cluster.Usage(report.Node).ResidentBytes
			s.ShardBytesPerCoin = max(s.ShardBytesPerCoin, float64(resident)/float64(report.Shard.Coins))
		}
	}
	return s
}
