package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A node is named as a cause if it was held up for this share of the time, or if its syncs take this long.
const (
	notableHoldUp = 0.1
	notableSyncMS = 25
)

// A Delay is the wait at one stage in the last few seconds, over all nodes. Payments that still wait count too.
type Delay struct {
	Stage  Stage   `json:"stage"`
	For    string  `json:"for"` // what payments wait for there
	MeanMS float64 `json:"mean_ms"`
	P99MS  float64 `json:"p99_ms"`
	// Slowest is the node with the longest mean, or for [Voting] the shard.
	Slowest       string  `json:"slowest"`
	SlowestMeanMS float64 `json:"slowest_mean_ms"`
}

// meanings say what a wait at each stage is for. The other stages are only parts of these.
var meanings = map[Stage]string{
	InQueue: "a worker", Verifying: "a batch to fill and be verified", Stamping: "a checker's stamp", Settling: "the coordinator's answer",
	Starting: "room in a batch", Voting: "a shard's votes", Replicating: "a majority to save each entry", Witnessing: "a witness",
}

func (w StageWaits) meanMS() float64 { return w.Recent.WithOpen(w.Open, Waits.MeanMS) }

// findDelays says where the wait goes. The map's group is left out, since no payment waits for it.
func (s *Status) findDelays(reports []Report) {
	reports = slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return r.Node.Role == protocol.Map })
	for _, stage := range Stages {
		if delay := delayAt(stage, reports); delay.Slowest != "" && delay.For != "" {
			s.Delays = append(s.Delays, delay)
		}
	}
	// Settling is the sum of the stages that follow it, so it names nobody.
	parts := slices.DeleteFunc(slices.Clone(s.Delays), func(d Delay) bool { return d.Stage == Settling })
	if len(parts) == 0 {
		return
	}
	worst := slices.MaxFunc(parts, func(a, b Delay) int { return cmp.Compare(a.SlowestMeanMS, b.SlowestMeanMS) })
	if worst.Stage == Voting {
		s.Slowest = fmt.Sprintf("The longest wait is for the votes of %s: %.0f ms.", worst.Slowest, worst.SlowestMeanMS)
	} else {
		s.Slowest = fmt.Sprintf("The longest wait is at %s, for %s: %.0f ms.", worst.Slowest, worst.For, worst.SlowestMeanMS)
	}
	s.Slowest += hindrance(reports, "%s had no processor, or too much to do, for up to %.0f%% of the time.", 100*notableHoldUp, func(r Report) float64 {
		held := r.StageOf(HeldUp)
		return min(100*held.Recent.Total.Seconds()/max(held.Span, time.Second).Seconds(), 100)
	})
	s.Slowest += hindrance(reports, "%s took up to %.0f ms for each sync of the disk.", notableSyncMS, func(r Report) float64 { return r.StageOf(Syncing).meanMS() })
}

func delayAt(stage Stage, reports []Report) Delay {
	var all StageWaits
	byName := map[string]StageWaits{}
	for _, r := range reports {
		for _, w := range r.Stages {
			if name := cmp.Or(w.Peer, r.Node.String()); w.Stage == stage {
				all, byName[name] = all.with(w), byName[name].with(w)
			}
		}
	}
	d := Delay{Stage: stage, For: meanings[stage], MeanMS: all.meanMS(), P99MS: all.Recent.WithOpen(all.Open, Waits.P99MS)}
	for name, w := range byName {
		if mean := w.meanMS(); cmp.Or(cmp.Compare(mean, d.SlowestMeanMS), cmp.Compare(d.Slowest, name)) > 0 {
			d.Slowest, d.SlowestMeanMS = name, mean
		}
	}
	return d
}

func (w StageWaits) with(other StageWaits) StageWaits {
	w.Recent, w.Open = w.Recent.Plus(other.Recent), w.Open.Plus(other.Open)
	return w
}

// hindrance returns a sentence on the nodes whose figure is notable and near the worst, or nothing if there are none.
func hindrance(reports []Report, format string, notable float64, figure func(Report) float64) string {
	ranked := slices.SortedStableFunc(slices.Values(reports), func(a, b Report) int { return cmp.Compare(figure(b), figure(a)) })
	worst := figure(ranked[0])
	var names []string
	for _, r := range ranked {
		if figure(r) >= max(notable, worst/2) {
			names = append(names, r.Node.String())
		}
	}
	if len(names) == 0 {
		return ""
	}
	return " " + fmt.Sprintf(format, list(names), worst)
}
