package clustermap

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// CoinKeyHolders lists the nodes that should have the coin key. One that is revoked may be a thief's, and is left out.
func (m *Map) CoinKeyHolders() []protocol.Node {
	return slices.DeleteFunc(m.AllNodes(), func(n protocol.Node) bool { return !n.Role.HasCoinKey() || !m.Knows(n, m.Nodes[n].Generation) })
}

// AwaitsCoinKeyHolder reports whether a job is adding or moving a validator or a checker, which may not have been installed yet.
func (m *Map) AwaitsCoinKeyHolder() bool {
	return slices.ContainsFunc(sorted(m.Arriving()), func(n protocol.Node) bool { return n.Role.HasCoinKey() })
}

// LacksCoinKey reports whether a running validator or checker lacks a version that is in use.
func (m *Map) LacksCoinKey(r health.Report) bool {
	return (r.Validator != nil || r.Checker != nil) && !r.CoinKeys.Covers(m.Topology.CoinKeys)
}

// useCoinKey puts the next version of the coin key to use, once all its holders report the same one.
func (m *Map) useCoinKey(version int, reports []health.Report) error {
	inUse := m.Topology.CoinKeys
	if version != len(inUse)+1 {
		return fmt.Errorf("version %d of the coin key is in use, so the next is %d", len(inUse), len(inUse)+1)
	}
	if m.AwaitsCoinKeyHolder() {
		return errors.New("a validator or a checker is being moved: wait for that job, or call it off")
	}
	held := map[protocol.Node]protocol.CoinKeys{}
	for _, r := range reports {
		held[r.Node] = r.CoinKeys
	}
	holders := m.CoinKeyHolders()
	var lacking []string
	for _, node := range holders {
		if len(held[node]) < version || !held[node].Covers(inUse) {
			lacking = append(lacking, node.String())
		}
	}
	if len(lacking) > 0 || len(holders) == 0 {
		return fmt.Errorf("these nodes do not say that they have version %d: %s. Give them their bundles from `kestrel coin-key add %[1]d`, and restart them, at one site at a time",
			version, strings.Join(lacking, ", "))
	}
	next := held[holders[0]][:version]
	for _, node := range holders {
		if !held[node].Covers(next) {
			return fmt.Errorf("%s and %s have different keys as version %d: copy offline/coin.key to both, and restart them", holders[0], node, version)
		}
	}
	m.Topology.CoinKeys = next
	return nil
}

// addsCoinKey reports whether the version puts a coin key to use. If no node had that key, audits would stop for good.
func (r Reduction) addsCoinKey() bool {
	return r.held.Version > 0 && !r.held.Topology.CoinKeys.Covers(r.next.Topology.CoinKeys)
}

// checkCoinKey requires nodes at three sites to say that they have such a key.
func (r Reduction) checkCoinKey(reports []health.Report) error {
	var sites protocol.SiteSet
	for _, report := range reports {
		if report.Node.Role.HasCoinKey() && report.CoinKeys.Covers(r.next.Topology.CoinKeys) {
			sites |= protocol.SetOf(report.Node.Site)
		}
	}
	if r.addsCoinKey() && sites.Len() < protocol.Majority {
		return fmt.Errorf("version %d puts a coin key to use that only %d sites say they have", r.next.Version, sites.Len())
	}
	return nil
}
