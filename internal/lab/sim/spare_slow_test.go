//go:build long || tooling

package sim

import (
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

// Each fault strikes the two sites that lead nothing. Then as many other sites vanish as the status has said can be spared.
func TestTheSitesThatTheStatusCanSpareMayBeLost(t *testing.T) {
	for name, strike := range map[string]func(d drama, site protocol.Site){
		"hung-disk": func(d drama, site protocol.Site) { hungDisk.inject(d.injector, d.cluster.at([]int{int(site)})) },
		"deaf":      func(d drama, site protocol.Site) { d.Cut(world.FromSite(site).Reversed()) },
		"mute":      func(d drama, site protocol.Site) { d.Cut(world.FromSite(site)) },
		"large-in":  func(d drama, site protocol.Site) { d.DropLarge(world.FromSite(site).Reversed(), 1400) },
		"large-out": func(d drama, site protocol.Site) { d.DropLarge(world.FromSite(site), 1400) },
	} {
		t.Run(name, func(t *testing.T) { loseWhatCanBeSpared(t, strike) })
	}
}
