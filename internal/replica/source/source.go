// Package source is the one way in which a replica chooses the peer that it fetches from,
// whether it wants entries of the log, a checkpoint or single files. It reads no clock.
//
// The caller lists the candidates, the best first, and a [Chooser] takes the first that it has not
// tried. It keeps that source until the source fails, or is so much slower than another that changing
// would end the work sooner. The only way to learn a peer's speed is to fetch from it, so one that has
// not been tried is hoped to be fast. Each is thus tried only if the work is long. One that has
// done badly may have had a bad moment, so a slow source is left for it again, at doubling intervals.
package source

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	// Silence is how long an answer may take: a few round trips, and a stall of TCP. The
	// other times that fetching needs are derived from it.
	Silence = 2 * timing.Repeat
	// maxPatience bounds [Chooser.Patience].
	maxPatience = 4 * Silence
	// maxRest bounds the time between a source's chances.
	maxRest = 1024 * leastSpan
	// A source's speed is measured over spans of at least leastSpan. They grow to 1/spansPerTenure of
	// the time for which it has been the source, so that a short dip does not undo long work.
	leastSpan      = 3 * Silence / 2
	spansPerTenure = 8
	// A source is far slower than another if that is farFactor times as fast.
	farFactor = 4
)

// None stands for no source.
const None protocol.Host = protocol.Hosts

// A Candidate is a peer that can send what is wanted.
type Candidate struct {
	Host protocol.Host
	// Reserve says that fetching from it would harm live traffic or be slow, so it is used only if the others fail.
	Reserve bool
	// Lossy says that its link keeps losing frames, so it is used only if there is no other.
	Lossy bool
}

// Work is what is being fetched.
type Work struct {
	LeftBytes int64
	// StakeBytes have come from the present source, and would have to be fetched again from another.
	StakeBytes int64
	// HopedBytesPerSecond is the speed at which a source that has not been tried may send.
	HopedBytesPerSecond int
	// Awaited says that the group has no majority until the work is done, so a reserve is better than a slow source.
	Awaited bool
}

// A Chooser remembers how the sources of one piece of work have done. The zero value has tried none.
type Chooser struct {
	source   protocol.Host
	chosen   bool
	records  [protocol.Hosts]record
	leftAt   [protocol.Hosts]time.Duration // when each last ceased to be the source
	turns    [protocol.Hosts]int
	silent   [protocol.Hosts]bool
	failures int

	chosenAt, spanAt time.Duration
	spanBytes        int
	lastSpeed        float64 // in the span before this one; negative if there was none
}

type record struct {
	tried bool
	speed float64 // in bytes a second; 0 if it has failed
}

// Source returns the present source, or [None].
func (c *Chooser) Source() protocol.Host {
	if !c.chosen {
		return None
	}
	return c.source
}

// Take makes a host the source.
func (c *Chooser) Take(now time.Duration, host protocol.Host) {
	if c.source != None {
		c.leftAt[c.source] = now
	}
	c.source, c.chosen = host, host != None
	if c.chosen {
		c.turns[host]++
	}
	c.chosenAt, c.spanAt, c.spanBytes, c.lastSpeed = now, now, 0, -1
}

// Received counts bytes that have come from a host.
func (c *Chooser) Received(from protocol.Host, bytes int) {
	c.silent[from] = false
	if from == c.Source() {
		c.spanBytes += bytes
	}
}

// Fail gives up the present source, which has fallen silent or sent something useless.
func (c *Chooser) Fail() {
	if c.chosen {
		c.records[c.source], c.chosen = record{tried: true}, false
		c.failures++
	}
}

// FellSilent notes that a host has left requests unanswered. That is held against it until it next sends something.
func (c *Chooser) FellSilent(host protocol.Host) { c.silent[host] = true }

// Order lists the candidates in the order in which to ask them for something that the source
// may lack. The source comes first, and those that are silent come last.
func (c *Chooser) Order(candidates []Candidate) []protocol.Host {
	var hosts, silent []protocol.Host
	for _, k := range candidates {
		switch {
		case c.silent[k.Host]:
			silent = append(silent, k.Host)
		case k.Host == c.Source():
			hosts = slices.Insert(hosts, 0, k.Host)
		default:
			hosts = append(hosts, k.Host)
		}
	}
	return append(hosts, silent...)
}

// Patience returns how long to wait for an answer. Once all the other candidates have failed it doubles
// with each failure, in case it is our own link that is slow, which repeating the request would choke.
func (c *Chooser) Patience(candidates []Candidate) time.Duration {
	if slices.ContainsFunc(usable(candidates), func(k Candidate) bool { return k.Host != c.Source() && !c.Failed(k) }) {
		return Silence
	}
	return timing.Backoff(Silence, maxPatience, c.failures)
}

// Failed reports whether a candidate has been given up.
func (c *Chooser) Failed(k Candidate) bool { return c.records[k.Host] == record{tried: true} }

func usable(candidates []Candidate) []Candidate {
	if steady := slices.DeleteFunc(slices.Clone(candidates), func(k Candidate) bool { return k.Lossy }); len(steady) > 0 {
		return steady
	}
	return candidates
}

// Choose keeps the source or changes it, and reports whether it has changed.
func (c *Chooser) Choose(now time.Duration, candidates []Candidate, work Work) (changed bool) {
	was := c.Source()
	candidates = usable(candidates)
	present := slices.IndexFunc(candidates, func(k Candidate) bool { return k.Host == was })
	untried := slices.IndexFunc(candidates, func(k Candidate) bool { return !k.Reserve && !c.records[k.Host].tried })
	switch {
	case present < 0:
		c.Take(now, c.first(candidates, work))
	case work.StakeBytes == 0 && untried >= 0 && untried < present: // a better one has appeared
		c.Take(now, candidates[untried].Host)
	case c.measure(now):
		if better, speed := c.challenger(now, candidates, work); worthChanging(c.records[was].speed, speed, work) {
			c.Take(now, better)
		}
	}
	return c.Source() != was
}

// challenger returns the candidate that is most likely to be faster than the present source, and its likely speed.
// Less is hoped of a reserve, and of one that gets a second chance.
func (c *Chooser) challenger(now time.Duration, candidates []Candidate, work Work) (host protocol.Host, speed float64) {
	host = None
	hope := float64(work.HopedBytesPerSecond)
	for _, k := range candidates {
		r := c.records[k.Host]
		rested := now-c.leftAt[k.Host] >= timing.Backoff(leastSpan, maxRest, c.turns[k.Host]) && work.StakeBytes*spansPerTenure <= work.LeftBytes
		expected := r.speed
		switch {
		case k.Host == c.source || k.Reserve && !work.Awaited:
			continue
		case !r.tried && !k.Reserve:
			expected = hope
		case !r.tried || rested && r.speed*farFactor < c.records[c.source].speed:
			expected = hope / farFactor
		}
		if expected > speed {
			host, speed = k.Host, expected
		}
	}
	return host, speed
}

// first returns the best candidate. If all have failed, each gets another turn.
func (c *Chooser) first(candidates []Candidate, work Work) protocol.Host {
	preferred := slices.DeleteFunc(slices.Clone(candidates), func(k Candidate) bool { return k.Reserve })
	for _, list := range [][]Candidate{preferred, candidates} {
		if host, _ := c.fastest(list, work); host != None {
			return host
		}
	}
	if len(candidates) == 0 {
		return None
	}
	c.records = [protocol.Hosts]record{}
	return c.first(candidates, work)
}

// fastest returns the candidate that should be fastest, and the first among equals. It leaves out those that have failed.
func (c *Chooser) fastest(candidates []Candidate, work Work) (host protocol.Host, speed float64) {
	host = None
	for _, k := range candidates {
		expected := float64(max(work.HopedBytesPerSecond, 1))
		if r := c.records[k.Host]; r.tried {
			expected = r.speed
		}
		if expected > speed {
			host, speed = k.Host, expected
		}
	}
	return host, speed
}

// measure reports whether it has just recorded the source's speed. It does not while
// that is still growing, as it is at first, or while the source is silent, which the caller times.
func (c *Chooser) measure(now time.Duration) bool {
	span := now - c.spanAt
	if span < max(leastSpan, (now-c.chosenAt)/spansPerTenure) {
		return false
	}
	speed, last := float64(c.spanBytes)/span.Seconds(), c.lastSpeed
	c.spanAt, c.spanBytes, c.lastSpeed = now, 0, speed
	if last <= 0 || speed > 1.5*last {
		return false
	}
	c.records[c.source] = record{tried: true, speed: max(speed, last)}
	return true
}

// worthChanging counts the time that the new source needs to reach its speed, and the work that is lost.
func worthChanging(present, other float64, work Work) bool {
	staying := float64(work.LeftBytes) / present
	changing := float64(work.LeftBytes+work.StakeBytes)/other + 2*leastSpan.Seconds()
	return other >= farFactor*present && changing < staying/2
}
