package clustermap

import (
	"cmp"
	"fmt"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// stampNotice is how long validators have to find new checkers, and coordinators to fetch their keys.
const stampNotice = timing.Recover

// unstamped says what keeps a job from having coordinators require its checkers' stamps, if anything does.
//
// That cannot be undone, and would stop all payments if no validator could reach a checker. So some must say that they do.
// But it waits for no one validator or site, since a thief there would never agree.
func unstamped(job *Job, facts Facts) (lack string) {
	if facts.Now.Sub(job.Since).Abs() < stampNotice {
		return "validators and coordinators are being told"
	}
	var reaching protocol.SiteSet
	for _, r := range facts.Reports {
		if r.Validator != nil && r.Validator.Checker != "" {
			reaching |= protocol.SetOf(r.Node.Site)
		}
	}
	if reaching.Len() < protocol.Majority {
		return fmt.Sprintf("validators reach a checker at only %d sites: let them reach each other's peer ports", reaching.Len())
	}
	return ""
}

// stamping reports whether a node is a new checker whose job can still be called off.
func (m *Map) stamping(node protocol.Node) bool {
	job := m.JobOf(node)
	return job != nil && job.Step == Stamping
}

// CheckCheckers returns an error if some new endpoints would put a checker and a validator on one host, since whoever took that
// could make money. A site's only host is exempt, since it holds the replicas' credentials too, and so is loopback.
// A cluster that already has another such host may have more.
func CheckCheckers(added map[protocol.Node]Endpoint, inUse ...map[protocol.Node]Endpoint) error {
	var first [protocol.Sites]string
	var several protocol.SiteSet
	for _, nodes := range append(inUse, added) {
		for node, at := range nodes {
			if first[node.Site] = cmp.Or(first[node.Site], at.machine()); first[node.Site] != at.machine() {
				several |= protocol.SetOf(node.Site)
			}
		}
	}
	runs := map[string]protocol.Role{}
	meets := func(node protocol.Node, at Endpoint) bool {
		if !node.Role.HasCoinKey() || at.IsLoopback() || !several.Has(node.Site) {
			return false
		}
		other := runs[at.machine()]
		runs[at.machine()] = node.Role
		return other != 0 && other != node.Role
	}
	for _, nodes := range inUse {
		for node, at := range nodes {
			if meets(node, at) {
				return nil
			}
		}
	}
	for _, node := range sorted(added) {
		if at := added[node]; meets(node, at) {
			return fmt.Errorf("%s would run both a validator and a checker, so whoever took it could make money: give site %s a host for its checkers that runs no validator, written like %[2]s=HOST/checker", at.Host, node.Site)
		}
	}
	return nil
}
