//go:build long || tooling

package replica

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Bug 752. Every time that the lead passed through the preferred site, that site's probation doubled.
func TestThePreferredSiteLeadsAgainSoonAfterLongBlame(t *testing.T) {
	g := newGroup(t)
	for range 500 {
		for _, n := range g.nodes {
			n.host.Do(n.Blame)
		}
		g.Run(200 * time.Millisecond)
	}
	for !g.d.leads() {
		g.e.host.Do(g.e.Blame)
		g.Run(200 * time.Millisecond)
	}
	g.await(time.Minute, "a to lead", g.a.leads)
}

// Bug 753. A router that holds little drops the packets of whichever site leads, and shows no queue.
func TestLossesThatFollowTheLeadMoveItOnlyTwiceAndBack(t *testing.T) {
	g := newGroup(t)
	var scores [protocol.Sites]int
	for range 200 {
		for site, n := range g.nodes {
			if n.leads() {
				scores[site] = min(scores[site]+1, 10)
			} else {
				scores[site] = max(scores[site]-1, 0)
			}
			switch scores[site] {
			case 10:
				n.leakTo(everySite)
			case 0:
				n.leakTo(0)
			}
		}
		g.Run(100 * time.Millisecond)
	}
	g.require(len(g.terms) == 4 && g.a.leads(), "the terms were %v", g.terms)
}

func TestThreeSitesThatAreAllLeakyOrAllStoppingKeepALeader(t *testing.T) {
	for name, harm := range map[string]func(*node){
		"leaky":    func(n *node) { n.leakTo(everySite) },
		"stopping": func(n *node) { n.host.Do(n.HandOver) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			g.crash(g.d, g.e)
			g.Run(2 * time.Second)
			for _, n := range g.nodes[:protocol.Majority] {
				harm(n)
				g.Run(time.Second)
			}
			terms := len(g.terms)
			g.Run(time.Minute)
			g.require(len(g.terms) == terms && g.c.leads(), "the terms were %v", g.terms)
		})
	}
}
