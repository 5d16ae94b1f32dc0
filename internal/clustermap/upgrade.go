package clustermap

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
)

// finalise raises the level by one. A node whose program does not work at the new level stops, so
// each must have said that it does, unless its site is excused. Every group must have a sound majority at the other sites.
func (m *Map) finalise(level release.Level, without protocol.SiteSet, facts Facts) error {
	switch at := m.Topology.Level; {
	case level <= at:
		return fmt.Errorf("the cluster is already at level %d", at)
	case level > at+1:
		return fmt.Errorf("the cluster is at level %d, and cannot skip level %d: upgrade to the release of that level first", at, at+1)
	}
	if err := CheckExcused(without); err != nil {
		return err
	}
	heard := map[protocol.Node]bool{}
	for _, r := range facts.Reports {
		heard[r.Node] = true
	}
	for _, r := range slices.Concat(facts.Reports, facts.Copies) {
		if !r.WorksAt(level) && !without.Has(r.Node.Site) {
			return fmt.Errorf("%s runs %s, which would stop at level %d: restart it with the new release", r.Node, r.Program, level)
		}
	}
	status := m.Diagnose(facts.Reports)
	for _, node := range m.InService() {
		if !heard[node] && !without.Has(node.Site) {
			return fmt.Errorf("%s does not answer, so its release is not known: start it, or excuse its site with --without %s", node, node.Site)
		}
	}
	for _, node := range m.InService() {
		if sound := slices.DeleteFunc(status.SoundSites(node), without.Has); len(sound) < protocol.Majority {
			return fmt.Errorf("%s would be left with only %d sites that it can count on: see `kestrel status`", health.GroupName(node), len(sound))
		}
	}
	m.Topology.Level = level
	m.dateIssuer(m.Topology.IssuerDate)
	return nil
}

// CheckExcused returns an error if an upgrade cannot do without so many sites.
func CheckExcused(without protocol.SiteSet) error {
	if without.Len() > protocol.Sites-protocol.Majority {
		return errors.New("payments need three sites, so at most two can be excused")
	}
	return nil
}

// An UpgradeStep is what an operator should do next, to bring the cluster to some program.
type UpgradeStep string

// The steps.
const (
	RestartSite UpgradeStep = "restart"
	AwaitSites  UpgradeStep = "wait"
	RaiseLevel  UpgradeStep = "finalise"
	UpgradeDone UpgradeStep = "done"
	RestartAll  UpgradeStep = "restart-all" // some nodes are of a release without levels
)

// An Upgrade says how far the cluster is on its way to some program, which may be an older one.
type Upgrade struct {
	Level  release.Level               `json:"cluster_level"`
	Target health.Program              `json:"target"`
	Sites  [protocol.Sites]SiteUpgrade `json:"sites"`
	Next   UpgradeStep                 `json:"next"`
	// Site is the one to restart, or to wait for. It is empty if the wait is for an excused site to return.
	Site string `json:"site,omitempty"`
	// Needed says that the site is sound and is next, but that payments would stop without it.
	Needed bool `json:"-"`
	// OldBackups names those that run a program which would stop at the target's level, or whose program is not known.
	OldBackups []string `json:"old_backups,omitempty"`
}

// A SiteUpgrade is one site's part in that.
type SiteUpgrade struct {
	Name     string           `json:"name"`
	Releases []health.Release `json:"releases"`       // of the nodes that answer
	Leads    int              `json:"leads"`          // groups
	Lack     string           `json:"lack,omitempty"` // why the groups cannot count on it
	Excused  bool             `json:"excused"`
}

// PlanUpgrade is [Map.PlanRestarts] for the nodes that run another program than the target.
func (m *Map) PlanUpgrade(target health.Program, without protocol.SiteSet, reports []health.Report) Upgrade {
	u := m.PlanRestarts(without, reports, func(r health.Report) bool { return r.Program != target })
	if u.Target = target; u.Next == UpgradeDone && target.Levels.Newest > u.Level {
		u.Next = RaiseLevel
	}
	for _, b := range m.Diagnose(reports).Backups {
		if u.Level < target.Levels.Newest && !b.Program.WorksAt(target.Levels.Newest) {
			u.OldBackups = append(u.OldBackups, b.Name)
		}
	}
	return u
}

// PlanRestarts goes by the nodes' reports. A site may restart once all the others can be counted on, apart from those that are excused.
// One that has only just started cannot, or the delays of the restarts would add up. Three must remain, and payments must settle there.
// The site that leads most goes last, so that its groups are handed to the new release once.
func (m *Map) PlanRestarts(without protocol.SiteSet, reports []health.Report, needsOne func(health.Report) bool) Upgrade {
	u, status := Upgrade{Level: m.Topology.Level}, m.Diagnose(reports)
	var pending, lacking []protocol.Site
	var sound protocol.SiteSet
	for site := range protocol.Site(protocol.Sites) {
		own := slices.DeleteFunc(slices.Clone(reports), func(r health.Report) bool { return r.Node.Site != site })
		s := SiteUpgrade{Name: site.String(), Releases: health.Releases(own), Lack: status.Lack(site), Excused: without.Has(site)}
		s.Leads = len(slices.DeleteFunc(slices.Clone(own), func(r health.Report) bool { return !r.Leads() }))
		if s.Lack == "" && slices.ContainsFunc(reports, needsOne) && slices.ContainsFunc(own, func(r health.Report) bool { return r.JustStarted }) {
			s.Lack = "it has only just started"
		}
		if u.Sites[site] = s; s.Excused {
			continue
		}
		switch {
		case s.Lack == "":
			sound |= protocol.SetOf(site)
		case len(s.Releases) == 0: // the others may be waiting for it
			lacking = slices.Insert(lacking, 0, site)
		default:
			lacking = append(lacking, site)
		}
		if slices.ContainsFunc(own, needsOne) {
			pending = append(pending, site)
		}
	}
	slices.SortStableFunc(pending, func(a, b protocol.Site) int { return cmp.Compare(u.Sites[a].Leads, u.Sites[b].Leads) })
	due := slices.DeleteFunc(slices.Clone(pending), func(site protocol.Site) bool {
		othersLack := slices.ContainsFunc(lacking, func(other protocol.Site) bool { return other != site })
		return othersLack || (sound&^protocol.SetOf(site)).Len() < protocol.Majority
	})
	next := slices.IndexFunc(due, func(site protocol.Site) bool { return status.Spares(without | protocol.SetOf(site)) })
	switch {
	case slices.ContainsFunc(reports, func(r health.Report) bool { return r.Release == "" && !without.Has(r.Node.Site) }):
		u.Next = RestartAll
	case next >= 0:
		u.Next, u.Site = RestartSite, due[next].String()
	case len(due) > 0:
		u.Next, u.Site, u.Needed = AwaitSites, due[0].String(), true
	case len(lacking) > 0:
		u.Next, u.Site = AwaitSites, lacking[0].String()
	case len(pending) > 0:
		u.Next = AwaitSites
	default:
		u.Next = UpgradeDone
	}
	return u
}
