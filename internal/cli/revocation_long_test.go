//go:build long

package cli

import (
	"encoding/json"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// Site e is cut off from the others, and a shard's replica is down. The power fails as the command returns.
func TestARevocationIsOnEveryDiskThatTheCommandDoesNotName(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	c.run("credential issue provider thief")
	c.check(c.AwaitMap(c.ctx))
	down := nodeNamed("shard-0-a")
	c.Kill(down)
	defer c.WAN.Isolate(wan.Sites(4))()
	said := c.run("credential revoke thief --json")
	c.Kill(c.Config.AllNodes()...)
	var named struct{ Lacking, Unreached []protocol.Node }
	c.check(json.Unmarshal([]byte(said), &named))
	var sites protocol.SiteSet
	for _, node := range c.Config.AllNodes() {
		m, err := c.Config.ReadMap(node)
		c.check(err)
		if len(m.Revoked) == 0 && !slices.Contains(slices.Concat(named.Lacking, named.Unreached), node) {
			t.Errorf("%s has not saved it, and the command said %s", node, said)
		} else if len(m.Revoked) > 0 && node.Role != protocol.Map {
			sites |= protocol.SetOf(node.Site)
		}
	}
	if sites.Len() < protocol.Majority {
		t.Errorf("outside the map, only %d sites have saved it", sites.Len())
	}
}

// One node has saved a version that the others have not. Nothing shows whether the replicas signed it, or the old authority's thief.
func TestUnderARetiredAuthorityOneSitesCopyIsNeitherTakenNorDroppedUnasked(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	c.check(c.AwaitMap(c.ctx))
	nodes, lone := c.Config.AllNodes(), c.Config.Map().Next()
	c.Stop(nodes...)
	lone.Revoked, lone.Signatures = []string{"abc"}, nil
	for _, replica := range c.Config.NodesOf(protocol.Map)[:protocol.Majority] {
		signer, err := c.Config.NodeCredential(replica)
		c.check(err)
		signature, err := cluster.Notary{Network: c.Config.Genesis.Network}.Sign(signer, lone.HashOf(lone.Version))
		c.check(err)
		lone.Signatures = append(lone.Signatures, signature)
	}
	c.run("authority replace " + string(c.trust().Issuing()))
	c.check(c.Config.WriteMap(nodeNamed("validator-0-e"), lone))
	nodes = slices.DeleteFunc(nodes, func(n protocol.Node) bool { return n.Role == protocol.Map })
	c.check(c.Restart(nodes...))
	c.await("the status says what to do", func() bool { return strings.Contains(c.statusText(), "No validator has a copy of the map") })
	c.await("every node is listening", func() bool {
		return !slices.ContainsFunc(nodes, func(n protocol.Node) bool {
			at := c.Config.Endpoint(n)
			conn, err := net.Dial("tcp", at.Address(at.AdminPort))
			return err != nil || conn.Close() != nil
		})
	})
	join := fmt.Sprint(" --join ", lone.Version)
	c.refused(c.refound(), join)
	c.run(c.refound() + join)
	if m := c.awaitRefounded(); !slices.Contains(m.Revoked, "abc") {
		t.Errorf("the operator vouched for the copy, and the new map revokes %v", m.Revoked)
	}
}

func TestNoCoinKeyIsSentWhileAJobAwaitsAValidator(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	var job struct{ Number uint64 }
	c.check(json.Unmarshal([]byte(c.run(fmt.Sprint("change add-validator --no-wait --json --base-port ", c.SparePort()))), &job))
	c.refused("coin-key add 1", "Wait for that job")
	c.run(fmt.Sprint("change call-off ", job.Number))
	if said := c.run("coin-key add 1 --json"); !strings.Contains(said, `"bundles":[]`) {
		t.Errorf("every node is beside the cluster file, and it said %s", said)
	}
}

// An earlier founding was killed when it had written only a replica's credential.
func TestAnInterruptedFoundingLeavesNothingInTheNextOnesBundle(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	bundle, node, generation := t.TempDir(), nodeNamed("map-0-a"), clustermap.FirstVersion(1)-1
	authority, err := pki.LoadAuthority(c.Config.AuthorityPath())
	c.check(err)
	credential, err := authority.IssueNode(node, generation, "host")
	c.check(err)
	c.check(credential.Save(filepath.Join(bundle, "nodes", cluster.NodeDir(node, generation), "credential.pem")))
	c.run(fmt.Sprintf("change refound-map --out %s --base-port %d", bundle, c.SparePort()))
	if _, err := cluster.OpenBundle(bundle, t.TempDir()); err != nil {
		t.Error(err)
	}
}
