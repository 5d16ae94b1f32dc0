package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/money"
)

// expectIssuer changes the map, and waits until no coordinator can get a leader that expects another issuer.
//
// The first issuer can redeem without the authority coin. So if it is expected again, every coordinator
// must also be told whether a succession has settled, which only some of them know.
func (o operator) expectIssuer(ctx context.Context, m *clustermap.Map, issuer money.Owner, dryRun bool) (*clustermap.Map, error) {
	command := clustermap.Command{Verb: clustermap.ExpectIssuer, Issuer: issuer}
	if dryRun || m.Topology.Level < release.Guards {
		m, version, err := o.change(ctx, dryRun, command)
		if err != nil || dryRun {
			return m, err
		}
		return m, o.awaitMap(ctx, version, protocol.Coordinator)
	}
	isFirst := issuer == o.cluster.Genesis.Issuer()
	known := func(g coordinatorReports) bool { return !isFirst || g.successionsEnded() }
	reports, err := o.awaitCoordinators(ctx, "cannot say whether the issuer has changed", known)
	if err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	for {
		command.Overrules, command.IssuerChanged = reports.forgedVersion(o.cluster.Map().Version), reports.issuerChanged()
		m, version, err := o.change(ctx, false, command)
		if err != nil {
			return nil, err
		}
		done := func(g coordinatorReports) bool { return g.haveLogged(version) && known(g) }
		if reports, err = o.awaitCoordinators(ctx, "may still take another issuer's orders", done); err != nil {
			return nil, fmt.Errorf("the map has the change, but %w", err)
		}
		if !isFirst || command.IssuerChanged || !reports.issuerChanged() { // or else a succession has settled meanwhile
			return m, nil
		}
	}
}

// awaitCoordinators returns the reports of all coordinators, once each group's meet a condition. lack says what is wrong with a group whose do not.
func (o operator) awaitCoordinators(ctx context.Context, lack string, meet func(coordinatorReports) bool) (coordinatorReports, error) {
	waiting, cancel := o.withChangeTimeout(ctx)
	defer cancel()
	for {
		m, reports, err := o.nodes.Survey(ctx, surveyTimeout)
		var all coordinatorReports
		groups := map[uint16]coordinatorReports{}
		for _, r := range reports {
			if r.Node.Role == protocol.Coordinator && r.Coordinator != nil {
				all, groups[r.Node.Group] = append(all, r.Coordinator), append(groups[r.Node.Group], r.Coordinator)
			}
		}
		at := slices.IndexFunc(m.Topology.Coordinators, func(group uint16) bool { return !meet(groups[group]) })
		if at < 0 {
			return all, nil
		}
		if !sleep.For(waiting, admin.PollInterval) {
			group := health.GroupName(protocol.Node{Role: protocol.Coordinator, Group: m.Topology.Coordinators[at]})
			return nil, fmt.Errorf("%s %s: see `kestrel status`, and run this again: %w", group, lack, cmp.Or(err, context.Cause(waiting)))
		}
	}
}

type coordinatorReports []*health.Coordinator

func (reports coordinatorReports) successionsEnded() bool {
	return slices.ContainsFunc(reports, func(c *health.Coordinator) bool { return c.SuccessionsEnded })
}

func (reports coordinatorReports) issuerChanged() bool {
	return slices.ContainsFunc(reports, func(c *health.Coordinator) bool { return c.IssuerChanged })
}

// haveLogged takes two replicas' word, since one may be stolen.
func (reports coordinatorReports) haveLogged(version uint64) bool {
	return len(slices.DeleteFunc(slices.Clone(reports), func(c *health.Coordinator) bool { return c.IssuerVersion != version })) >= 2
}

// forgedVersion returns a version that is logged with an issuer, and that the map has yet to reach, or else zero.
func (reports coordinatorReports) forgedVersion(reached uint64) uint64 {
	for _, c := range reports {
		if c.IssuerVersion > reached && reports.haveLogged(c.IssuerVersion) {
			return c.IssuerVersion
		}
	}
	return 0
}
