package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A timeline sums up a load once a second, and prints that to [Options.Timeline].
type timeline struct {
	run  *run
	load *load

	latest         second
	first, counted totals // at the start, and at the end of the latest second
	stopped        bool
}

// A second's waits are those that ended in it, and those still going on at its end.
type second struct {
	end                  time.Duration
	p50, p99, longest    time.Duration
	evictions, stepDowns int
	handedOverAt         time.Duration // the end of the latest second in which a leader handed over
}

// totals count from the start of a run.
type totals struct {
	evictions, stepDowns, handOvers int
	elections, copies               int
	siteBytes                       []int
	busy                            []time.Duration // by node
}

func newTimeline(l *load) *timeline { return &timeline{run: l.run, load: l} }

func (t *timeline) start() {
	t.printf("%s\nWaits are in ms. Leaders are by group, coordinators first. Link and cpu are the busiest's, in percent.", t.run.result.Recovery.setting())
	t.printf("  time    sent settled waiting    p50    p99 longest link cpu of              leaders")
	t.first = t.totals()
	t.counted, t.latest.end, t.load.ended, t.load.longest = t.first, t.run.Now(), nil, 0
	t.run.After(time.Second, t.endSecond)
}

func (t *timeline) stop() { t.stopped = true }

func (t *timeline) totals() (all totals) {
	c := t.run.cluster
	for _, group := range c.groups {
		log := group[0].log.group
		all.evictions, all.elections = all.evictions+len(log.endedTerms[evictionMessage]), all.elections+len(log.leaders)
		all.stepDowns, all.handOvers = all.stepDowns+len(log.endedTerms[stepDownMessage]), all.handOvers+len(log.endedTerms[handOverMessage])
	}
	for _, client := range t.load.provider.clients {
		all.copies += int(client.counters.Copies.Load())
	}
	for _, uplink := range c.uplinks {
		all.siteBytes = append(all.siteBytes, uplink.Carried)
	}
	for _, n := range c.nodes {
		all.busy = append(all.busy, n.Processor.Busy)
	}
	return all
}

// changes counts the evictions and the new leaders since the start.
func (t *timeline) changes() (evictions, elections int) {
	now := t.totals()
	return now.evictions - t.first.evictions, now.elections - t.first.elections
}

func (t *timeline) endSecond() {
	if t.stopped {
		return
	}
	t.run.After(time.Second, t.endSecond)
	now, l, before := t.run.Now(), t.load, t.counted
	waits, settled := l.ended, len(l.ended)
	for _, w := range l.open {
		if !w.ended {
			waits = append(waits, now-w.due)
		}
	}
	waits = append(waits, 0) // so that there is one
	slices.Sort(waits)
	l.ended, t.counted = waits[:0], t.totals()
	s := second{
		end: now, p50: waits[len(waits)/2], p99: waits[len(waits)*99/100], longest: waits[len(waits)-1],
		evictions: t.counted.evictions - before.evictions, stepDowns: t.counted.stepDowns - before.stepDowns, handedOverAt: t.latest.handedOverAt,
	}
	if t.counted.handOvers > before.handOvers {
		s.handedOverAt = now
	}
	t.latest = s
	if t.run.Timeline == nil {
		return
	}
	link, busy, busiest := 0, time.Duration(0), ""
	for site, uplink := range t.run.cluster.uplinks {
		link = max(link, 100*(t.counted.siteBytes[site]-before.siteBytes[site])/uplink.BytesPerSecond)
	}
	for i := range before.busy {
		if took := t.counted.busy[i] - before.busy[i]; took > busy {
			busy, busiest = took, t.run.cluster.nodes[i].String()
		}
	}
	t.printf("%6.0f %7d %7d %7d %6d %6d %7d %4d %3d %-15s %s%s%s%s", now.Seconds(), t.counted.copies-before.copies, settled, l.waiting,
		s.p50.Milliseconds(), s.p99.Milliseconds(), s.longest.Milliseconds(), link, 100*busy/time.Second, busiest, t.leaders(),
		strings.Repeat(" elected", t.counted.elections-before.elections), strings.Repeat(" EVICTED", s.evictions), strings.Repeat(" STEPPED-DOWN", s.stepDowns))
}

// leaders names the site of each group's newest leader, or has a dash if none leads.
func (t *timeline) leaders() string {
	var b strings.Builder
	for _, group := range t.run.cluster.groups {
		site, term := "-", uint64(0)
		for _, n := range group {
			if n.Up() && !n.Paused() && n.log.term > term && n.leads() {
				site, term = n.Node.Site.String(), n.log.term
			}
		}
		b.WriteString(site)
	}
	return b.String()
}

func (t *timeline) untilNext() time.Duration { return t.latest.end + time.Second - t.run.Now() }

// calmSince reports whether the latest second began after a moment, and had no backlog.
func (t *timeline) calmSince(moment time.Duration) bool {
	s := t.latest
	return s.end-time.Second >= moment && s.p99 < calmWait && s.longest <= waitLimit
}

func (t *timeline) note(format string, args ...any) {
	t.run.tracef(format, args...)
	t.printf("%8.1f %s", t.run.Now().Seconds(), fmt.Sprintf(format, args...))
}

func (t *timeline) printf(format string, args ...any) {
	if t.run.Timeline != nil {
		fmt.Fprintf(t.run.Timeline, format+"\n", args...)
	}
}
