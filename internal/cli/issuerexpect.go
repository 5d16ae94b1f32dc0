package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/money"
)

var errFirstIssuerReplaced = errors.New("that is the first issuer, which has been replaced, and must not be able to redeem again: expect the present one")

// expectIssuer changes the map, and waits until no coordinator can get a leader that expects another issuer.
func (o operator) expectIssuer(ctx context.Context, issuer money.Owner, dryRun bool) (*clustermap.Map, error) {
	m, reports, err := o.nodes.Survey(ctx, surveyTimeout)
	if err != nil {
		return nil, err
	}
	if o.isReplacedFirstIssuer(issuer, reports) {
		return nil, fmt.Errorf("nothing was changed: %w", errFirstIssuerReplaced)
	}
	if issuer == o.cluster.Genesis.Issuer() {
		if silent := groupsThatDoNotSay(m, reports, func(*health.Coordinator) bool { return true }); len(silent) > 0 {
			return nil, fmt.Errorf("nothing was changed: %s does not answer, so it is not known whether the first issuer has been replaced: see `kestrel status`", silent[0])
		}
	}
	m, version, err := o.change(ctx, dryRun, clustermap.Command{Verb: clustermap.ExpectIssuer, Issuer: issuer, Overrules: forgedVersion(m, reports)})
	switch {
	case err != nil || dryRun:
		return m, err
	case m.Topology.Level < release.Guards:
		return m, o.awaitMap(ctx, version, protocol.Coordinator)
	}
	return m, o.awaitLogs(ctx, m, issuer, version)
}

// isReplacedFirstIssuer takes two sites' word, so that one stolen replica cannot keep a change from being called off.
func (o operator) isReplacedFirstIssuer(issuer money.Owner, reports []health.Report) bool {
	return issuer == o.cluster.Genesis.Issuer() && twoSitesSay(reports, func(r health.Report) bool { return r.Coordinator.IssuerChanged })
}

// twoSitesSay looks at the reports of coordinators alone.
func twoSitesSay(reports []health.Report, says func(health.Report) bool) bool {
	sites := map[protocol.Site]bool{}
	for _, r := range reports {
		if r.Node.Role == protocol.Coordinator && r.Coordinator != nil && says(r) {
			sites[r.Node.Site] = true
		}
	}
	return len(sites) >= 2
}

// forgedVersion returns a version that some group has logged with an issuer, and that the map has yet to reach, or else zero.
func forgedVersion(m *clustermap.Map, reports []health.Report) uint64 {
	for _, r := range reports {
		if c := r.Coordinator; c != nil && c.IssuerVersion > m.Version &&
			twoSitesSay(reports, func(other health.Report) bool { return other.Coordinator.IssuerVersion == c.IssuerVersion }) {
			return c.IssuerVersion
		}
	}
	return 0
}

// groupsThatDoNotSay names the coordinators of which fewer than two sites report something.
func groupsThatDoNotSay(m *clustermap.Map, reports []health.Report, says func(*health.Coordinator) bool) (names []string) {
	for _, group := range m.Topology.Coordinators {
		if !twoSitesSay(reports, func(r health.Report) bool { return r.Node.Group == group && says(r.Coordinator) }) {
			names = append(names, health.GroupName(protocol.Node{Role: protocol.Coordinator, Group: group}))
		}
	}
	return names
}

// awaitLogs waits until every coordinator has logged the issuer that a version of the map named.
func (o operator) awaitLogs(ctx context.Context, m *clustermap.Map, issuer money.Owner, version uint64) error {
	waiting, cancel := withChangeTimeout(ctx)
	defer cancel()
	for {
		_, reports, err := o.nodes.Survey(ctx, surveyTimeout)
		if o.isReplacedFirstIssuer(issuer, reports) {
			return fmt.Errorf("the map has the change, but %w", errFirstIssuerReplaced)
		}
		lacking := groupsThatDoNotSay(m, reports, func(c *health.Coordinator) bool { return c.IssuerVersion == version })
		if len(lacking) == 0 {
			return nil
		}
		if !sleep.For(waiting, admin.PollInterval) {
			return fmt.Errorf("the map has the change, but %s has not logged it, and may still take the present holders' orders: see `kestrel status`, and run this again: %w",
				lacking[0], cmp.Or(err, context.Cause(waiting)))
		}
	}
}
