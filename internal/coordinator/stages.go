package coordinator

import (
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// stageWaits times what payments wait for at a leader. Nothing is decided by it.
type stageWaits struct {
	start health.Meter
	votes map[uint16]*health.Meter // by shard
}

// started counts the wait of a batch's first attempts. Those that came together lie together.
func (w *stageWaits) started(now time.Duration, requests []*request) {
	for from, to := 0, 0; from < len(requests); from = to {
		first := requests[from]
		for to++; to < len(requests) && requests[to].arrivedAt == first.arrivedAt; {
			to++
		}
		if first.retries == 0 {
			w.start.Add(now, now-first.arrivedAt, to-from)
		}
	}
}

func (w *stageWaits) voted(now time.Duration, p *participant) {
	w.votesOf(p.shard).Add(now, now-p.askedAt, len(p.attemptOf))
}

func (w *stageWaits) votesOf(shard uint16) *health.Meter {
	if w.votes[shard] == nil {
		if w.votes == nil {
			w.votes = map[uint16]*health.Meter{}
		}
		w.votes[shard] = new(health.Meter)
	}
	return w.votes[shard]
}

func (rn *runner) describeStages(report *health.Report) {
	open := map[uint16]health.Waits{}
	for _, r := range rn.runs {
		for _, p := range r.participants {
			if waits := open[p.shard]; !p.voted {
				waits.Add(rn.now-p.askedAt, len(p.attemptOf))
				open[p.shard] = waits
			}
		}
	}
	report.Stages = append(report.Stages, rn.waits.start.Report(health.Starting, rn.now))
	for _, shard := range rn.topology.Shards {
		votes := rn.waits.votesOf(shard).Report(health.Voting, rn.now)
		votes.Peer, votes.Open = health.GroupName(protocol.Node{Role: protocol.Shard, Group: shard}), open[shard]
		report.Stages = append(report.Stages, votes)
	}
}
