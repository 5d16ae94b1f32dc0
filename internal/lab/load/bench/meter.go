package bench

import (
	"context"
	"maps"
	"os"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/load/figures"
	"kestrel.example/kestrel/internal/lab/local"
	"kestrel.example/kestrel/internal/protocol"
)

const megabyte = 1e6

var roles = []protocol.Role{protocol.Validator, protocol.Coordinator, protocol.Shard}

// A meter measures a local cluster's nodes from when it is made, as the kernel sees them.
type meter struct {
	cluster *local.Cluster
	before  map[protocol.Role]local.Usage
	rows    []figures.Row
}

func newMeter(c *local.Cluster) *meter {
	m := &meter{cluster: c, before: map[protocol.Role]local.Usage{}}
	for _, role := range roles {
		m.before[role] = m.usage(role)
	}
	return m
}

func (m *meter) usage(role protocol.Role) local.Usage {
	return m.cluster.Usage(m.cluster.Config.Layout().Nodes(role)...)
}

// sample adds a row at the end of each second: each role's sums over all five sites.
func (m *meter) sample(ctx context.Context, start time.Time) {
	last := maps.Clone(m.before)
	for sleep.Until(ctx, start.Add(time.Duration(len(m.rows)+1)*time.Second)) {
		row := figures.Row{}
		for _, role := range roles {
			usage := m.usage(role)
			row[role.String()+"_cores"] = figures.Round((usage.CPU - last[role].CPU).Seconds())
			row[role.String()+"_memory_mb"] = figures.Round(float64(usage.ResidentBytes) / megabyte)
			if role != protocol.Validator {
				row[role.String()+"_disk_mb"] = figures.Round(float64(m.diskBytes(role)) / megabyte)
			}
			last[role] = usage
		}
		m.rows = append(m.rows, row)
	}
}

// diskBytes leaves out any file that is removed while it looks.
func (m *meter) diskBytes(role protocol.Role) (total int64) {
	for _, node := range m.cluster.Config.Layout().Nodes(role) {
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
	s := &figures.Servers{CPUSeconds: map[string]float64{}}
	for _, role := range roles {
		usage := m.usage(role)
		s.CPUSeconds[role.String()] = (usage.CPU - m.before[role].CPU).Seconds()
		s.WrittenBytes += usage.WrittenBytes - m.before[role].WrittenBytes
	}
	for _, report := range m.cluster.Reports(ctx) {
		if report.Shard != nil && report.Shard.Coins > 0 {
			resident := m.cluster.Usage(report.Node).ResidentBytes
			s.ShardBytesPerCoin = max(s.ShardBytesPerCoin, float64(resident)/float64(report.Shard.Coins))
		}
	}
	return s
}
