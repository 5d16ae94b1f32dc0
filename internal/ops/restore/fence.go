package restore

import (
	"fmt"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/protocol"
)

// Nodes names some nodes, singly or by their sites. It is the value of a flag.
type Nodes struct {
	Sites protocol.SiteSet
	Named []protocol.Node
}

// Has reports whether a node is among them.
func (n *Nodes) Has(node protocol.Node) bool {
	return n.Sites.Has(node.Site) || slices.Contains(n.Named, node)
}

// Set adds a list like "a, b, shard-0-c".
func (n *Nodes) Set(text string) error {
	for name := range strings.FieldsSeq(strings.ToLower(strings.ReplaceAll(text, ",", " "))) {
		if site, err := protocol.ParseSite(name); err == nil {
			n.Sites |= protocol.SetOf(site)
		} else if node, err := protocol.ParseNode(name); err == nil {
			n.Named = append(n.Named, node)
		} else {
			return fmt.Errorf("%q is neither a site, from a to e, nor a node like shard-0-c", name)
		}
	}
	return nil
}

func (*Nodes) String() string { return "" }

// Type names the flag's value in the help.
func (*Nodes) Type() string { return "SITE|NODE,..." }

// unfenced lists the groups that could still have a majority, with the sites at which they may live. Such a
// shard would tell payees "unspent" of coins that the new cluster has spent. A replica that moves is ended only if both its hosts are.
func unfenced(m *clustermap.Map, groups []backup.Group, records []*record, destroyed *Nodes) (problems []string) {
	arriving := m.Arriving()
	for _, group := range append(slices.Clip(groups), backup.Group{Role: protocol.Map}) {
		var alive []string
		for site := range protocol.Site(protocol.Sites) {
			node := protocol.Node{Role: group.Role, Group: group.Number, Site: site}
			inMap, listed := m.Nodes[node]
			if !listed && group.Role == protocol.Shard && group.Number < m.NextShard {
				continue // it was drained and removed
			}
			retired := func(generation uint64) bool {
				return slices.ContainsFunc(records, func(r *record) bool { return r.node == node && (r.generation == generation || !listed) })
			}
			second, moves := arriving[node]
			if ended := retired(inMap.Generation) && (!moves || retired(second.Generation)); !ended && !destroyed.Has(node) {
				alive = append(alive, site.String())
			}
		}
		if len(alive) >= protocol.Majority {
			problems = append(problems, fmt.Sprintf("%s, at sites %s", group, strings.Join(alive, ", ")))
		}
	}
	return problems
}
