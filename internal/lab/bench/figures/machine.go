package figures

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/cputime"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// A Machine is how one machine spent a run, and what its nodes waited for. The map's are left out, since no payment waits for them.
type Machine struct {
	Name      string         `json:"name"`
	Time      cputime.Totals `json:"time"`
	SentBytes int64          `json:"sent_bytes"`
	Stages    []NodeStage    `json:"stages"`
	// Trips has the least round trip that its replicas saw from each site to each other.
	Trips [protocol.Sites][protocol.Sites]time.Duration `json:"trips"`

	began cputime.Totals
	last  map[stageKey]health.Waits
}

type stageKey struct {
	Node  protocol.Node `json:"node"`
	Stage health.Stage  `json:"stage"`
	Peer  string        `json:"peer,omitempty"`
}

// A NodeStage is all of one node's waits at one stage.
type NodeStage struct {
	stageKey
	Waits health.Waits `json:"waits"`
}

// Note takes a reading of the machine and its nodes. The first is where the counting begins. What
// a node gathered between the last reading and its own end is lost, so take one every second.
func (m *Machine) Note(now cputime.Totals, reports []health.Report) {
	first := m.last == nil
	if first {
		m.began, m.last = now, map[stageKey]health.Waits{}
	}
	m.Time = now.Since(m.began)
	for _, r := range reports {
		if r.Node.Role == protocol.Map {
			continue
		}
		for peer, us := range r.Links.RoundTripUS {
			least := &m.Trips[r.Node.Site][peer]
			*least = leastOf(*least, time.Duration(us)*time.Microsecond)
		}
		for _, w := range r.Stages {
			key := stageKey{r.Node, w.Stage, w.Peer}
			before := m.last[key]
			if !w.All.Follows(before) {
				before = health.Waits{}
			}
			if m.last[key] = w.All; !first && w.All != before {
				m.waitsAt(key).AddGrowth(before, w.All)
			}
		}
	}
}

func (m *Machine) waitsAt(key stageKey) *health.Waits {
	i := slices.IndexFunc(m.Stages, func(s NodeStage) bool { return s.stageKey == key })
	if i < 0 {
		i, m.Stages = len(m.Stages), append(m.Stages, NodeStage{stageKey: key})
	}
	return &m.Stages[i].Waits
}

// leastOf takes zero for unknown.
func leastOf(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}
