package health

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// A Program is what a node runs.
type Program struct {
	Release string         `json:"release"` // empty for one from before there were levels
	Levels  release.Levels `json:"levels"`  // at which it works
}

// OwnProgram returns the one that is running.
func OwnProgram() Program { return Program{release.Name(), release.Own()} }

// WorksAt reports whether the program can take part in a cluster at a level.
func (p Program) WorksAt(level release.Level) bool { return p.Release != "" && p.Levels.Has(level) }

// String is like "v2.0.0 (levels 0 and 1)". The name is a node's word, and so is escaped.
func (p Program) String() string {
	if p.Release == "" {
		return "a release without levels"
	}
	return fmt.Sprintf("%.80s (%s)", strings.Trim(strconv.Quote(p.Release), `"`), p.Levels)
}

// A Release is the nodes that run one program, and whose maps are at one level.
type Release struct {
	Program
	Level release.Level   `json:"level"`
	Nodes []protocol.Node `json:"nodes"`
}

// Releases sorts the nodes that have reported by their programs and levels.
func Releases(reports []Report) []Release {
	releases := []Release{}
	for _, r := range reports {
		at := slices.IndexFunc(releases, func(known Release) bool { return known.Program == r.Program && known.Level == r.Level })
		if at < 0 {
			at, releases = len(releases), append(releases, Release{Program: r.Program, Level: r.Level})
		}
		releases[at].Nodes = append(releases[at].Nodes, r.Node)
	}
	return releases
}

// Lack says why the groups could not count on a site while another restarts, or is empty if they could.
func (s Status) Lack(site protocol.Site) (lack string) {
	for _, g := range slices.Backward(s.Groups) {
		switch r, node := g.members[site], g.first.At(site); {
		case !g.sound(site):
			lack = fmt.Sprintf("%s is %s", node, cmp.Or(g.States[site], "not ready"))
		case r.Replica != nil && r.Replica.Unproven:
			lack = fmt.Sprintf("%s is unproven", node)
		}
	}
	return lack
}
