//go:build long || race

package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/money"
)

// A changing is a cluster of real processes in which one coin is paid on, again and again.
type changing struct {
	*cramped
	first *money.Payment
}

// startChanging returns once there is money. When the test ends, it checks that every
// payment was confirmed, that the first still is, and that an audit balances.
func startChanging(t *testing.T, layout protocol.Layout) changing {
	return startChangingFor(t, layout, 2*time.Minute)
}

func startChangingFor(t *testing.T, layout protocol.Layout, limit time.Duration) changing {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), limit)
	t.Cleanup(cancel)
	running, err := local.Start(ctx, local.Options{Dir: t.TempDir(), Plan: cluster.Plan{Layout: layout, Tunables: cluster.Tunables{AuditEverySeconds: 1}}})
	c := changing{cramped: &cramped{Cluster: running, t: t, ctx: ctx, key: money.GenerateKey()}}
	c.check(err)
	t.Cleanup(c.Close)
	c.client, err = c.Config.Connect(ctx, protocol.Provider, "", 0)
	c.check(err)
	t.Cleanup(c.client.Close)

	coins := c.mintNotes()
	c.first = c.payment(coins[:1], 100, noteValue/100)
	paid, _ := c.send(c.first, c.key)
	paid()
	var paying sync.WaitGroup
	paying.Go(func() {
		for coin := coins[1]; sleep.For(t.Context(), 10*time.Millisecond); {
			p := c.payment([]money.Coin{coin}, 1, noteValue)
			coin = p.Coin(p.Sign(c.key), 0)
			if result, err := c.client.Submit(ctx, p.Encode()); !result.Confirmed() {
				t.Errorf("a payment ended as %s, %v", result, err)
				return
			}
		}
	})
	t.Cleanup(func() {
		paying.Wait()
		if result, err := c.client.Submit(ctx, c.first.Encode()); !result.Confirmed() {
			t.Errorf("the first payment is now %s, %v", result, err)
		}
		if text := c.run("audit --json"); !strings.Contains(text, `"balanced":true`) || len(c.Crashes()) > 0 {
			t.Errorf("the audit says %s; crashes: %v", text, c.Crashes())
		}
	})
	return c
}

var smallest = protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 4}

func (c changing) run(line string) string {
	c.t.Helper()
	output, err := c.Kestrel(c.ctx, strings.Fields(line)...)
	c.check(err)
	return string(output)
}

func (c changing) refused(line, reason string) {
	c.t.Helper()
	if _, err := c.Kestrel(c.ctx, strings.Fields(line)...); err == nil || !strings.Contains(err.Error(), reason) {
		c.t.Fatalf("kestrel %s: got %v, want it refused with %q", line, err, reason)
	}
}

func (c changing) status() (status health.Status) {
	c.t.Helper()
	c.check(json.Unmarshal([]byte(c.run("status --json")), &status))
	return status
}

func (c changing) await(what string, done func() bool) {
	c.t.Helper()
	for !done() {
		if !sleep.For(c.ctx, 100*time.Millisecond) {
			c.t.Fatalf("still waiting until %s: %+v", what, c.Config.Map().Diagnose(c.Reports(context.Background())))
		}
	}
}

// admitting lists the sites whose validator lets a provider in.
func (c changing) admitting(provider string) (sites string) {
	credential, err := c.Config.Credential(protocol.Provider, c.Config.CredentialPath(protocol.Provider, provider))
	c.check(err)
	for _, validator := range c.Config.NodesOf(protocol.Validator) {
		web := http.Client{Transport: &http.Transport{TLSClientConfig: credential.ClientConfig(), DisableKeepAlives: true}}
		response, err := web.Post(c.Config.Endpoint(validator).APIURL()+apiconnect.ProviderServiceInfoProcedure, "application/json", strings.NewReader("{}"))
		if err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			sites += validator.Site.String()
		}
	}
	return sites
}

func nodeNamed(name string) protocol.Node {
	node, _ := protocol.ParseNode(name)
	return node
}

func TestProvidersChangeOnceForAllSites(t *testing.T) {
	c := startChanging(t, smallest)
	c.run("credential issue provider bank")
	c.run("credential revoke bank --dry-run")
	c.check(c.AwaitMap(c.ctx))
	if sites := c.admitting("bank"); sites != "abcde" {
		t.Fatalf("the new provider is let in at %q", sites)
	}
	c.refused("credential limit bnak 5", "issue it a credential first")

	// Two sites miss the revocation, and many versions after it.
	away := c.At(2, 3)
	c.Kill(away...)
	c.run("credential revoke bank")
	for rate := range 5 {
		c.run(fmt.Sprint("credential limit bank ", rate))
	}
	c.check(c.Restart(away...))
	c.check(c.WaitReady(c.ctx))
	c.check(c.AwaitMap(c.ctx))
	if bank, usual := c.admitting("bank"), c.admitting(cluster.DefaultName); bank != "" || usual != "abcde" {
		t.Fatalf("the revoked provider is let in at %q, and the other at %q", bank, usual)
	}

	// With no replica of the map at all, every node restarts from its own copy.
	c.Kill(c.Config.AllNodes()...)
	c.check(c.Restart(c.Config.NodesOf(protocol.Validator, protocol.Checker, protocol.Coordinator, protocol.Shard)...))
	c.check(c.WaitReady(c.ctx))
	if bank, status := c.admitting("bank"), c.status(); bank != "" || !status.Settling || status.Level != health.Degraded {
		t.Fatalf("without the map, the revoked provider is let in at %q, and the status is %+v", bank, status)
	}
}

func TestOnlyAnOperatorWhoIsNotRevokedChangesTheMap(t *testing.T) {
	c := startChanging(t, smallest)
	var issued struct{ Path, Serial string }
	c.check(json.Unmarshal([]byte(c.run("credential issue operator leaver --json")), &issued))
	c.run("credential limit default 0 --credential " + issued.Path)
	c.refused("credential revoke --serial "+issued.Serial+" --credential "+issued.Path, "the credential in use")
	c.run("credential revoke --serial " + issued.Serial)
	c.check(c.AwaitMap(c.ctx))
	c.refused("credential limit default 1 --credential "+issued.Path, "has not been revoked")

	for _, name := range []string{"validator-0-a", "map-0-a"} {
		credential, err := c.Config.NodeCredential(nodeNamed(name))
		c.check(err)
		_, err = admin.NewClient(c.Config, credential).Change(c.ctx, clustermap.Command{Verb: clustermap.Revoke, Provider: cluster.DefaultName})
		if err == nil || !strings.Contains(err.Error(), "for operators") {
			t.Errorf("%s tried to change the map, and got %v", name, err)
		}
	}
}

func TestAReplicaMovesWithItsFilesAndItsOldHostIsShutOut(t *testing.T) {
	c := startChanging(t, smallest)
	moving, other := nodeNamed("shard-0-c"), nodeNamed("shard-0-e") // the first leads
	identity := func() uint64 {
		reports := c.Reports(c.ctx)
		return reports[slices.IndexFunc(reports, func(r health.Report) bool { return r.Node == moving })].Replica.Identity
	}
	before, oldEndpoint := identity(), c.Config.Endpoint(moving)

	c.Kill(other)
	c.refused("change move-replica shard-0-c localhost", "cannot spare")
	c.check(c.Restart(other))
	c.check(c.WaitReady(c.ctx))

	// A job that nobody starts the process for waits, and can be called off.
	c.run("change move-replica shard-0-c localhost --dry-run")
	var job health.Job
	c.check(json.Unmarshal([]byte(c.run("change move-replica shard-0-c localhost --no-wait --json")), &job))
	c.refused("change move-replica shard-0-a localhost", "is in the way")
	c.check(c.AwaitMap(c.ctx))
	c.await("the status shows the job", func() bool {
		text, _ := c.Kestrel(c.ctx, "status") // which fails while the leadership is being handed over
		return bytes.Contains(text, []byte("has yet to be started on localhost"))
	})
	c.run(fmt.Sprint("change call-off ", job.Number))

	c.check(c.Change(c.ctx, "move-replica", moving.String(), local.Host))
	if identity() == before || c.Config.Endpoint(moving) == oldEndpoint || c.status().SitesToSpare != 2 {
		t.Fatalf("after the move: identity %d (was %d), endpoint %v, status %+v", identity(), before, c.Config.Endpoint(moving), c.status())
	}
	if log, _ := os.ReadFile(c.LogPath(moving)); bytes.Count(log, []byte("fetching a checkpoint")) != 1 || !bytes.Contains(log, []byte(`"from":"c"`)) {
		t.Errorf("the new replica did not start from the old one's files:\n%s", log)
	}
	// The old process has gone by itself, and will not start again.
	c.await("the old process ends", func() bool {
		listener, err := oldEndpoint.Listen(oldEndpoint.AdminPort)
		return err == nil && listener.Close() == nil
	})
	c.run("node --name shard-0-c --generation 0")

	c.Kill(c.At(0, 1)...) // so that the last checks need the new replica
}

func TestALostSiteIsReplacedThroughAPowerCut(t *testing.T) {
	c := startChanging(t, smallest)
	c.Kill(c.At(4)...)
	job, err := c.Begin(c.ctx, "move-site", "e", "--site", "e="+local.Host)
	c.check(err)
	arriving := c.Config.Map().Arriving()

	c.Kill(c.Config.AllNodes()...)
	c.check(c.Restart(c.At(0, 1, 2, 3)...))
	c.check(c.StartArriving())
	c.check(c.Await(c.ctx, job.Number))
	for node, endpoint := range arriving {
		if c.Config.Endpoint(node) != endpoint {
			t.Errorf("%s is at %v, and not %v", node, c.Config.Endpoint(node), endpoint)
		}
	}
	c.Kill(c.At(1, 2)...)
	c.run("credential limit default 0") // which needs the map's new replica
}

// rangesOwned returns how many ranges each shard's leader owns, in order.
func (c changing) rangesOwned() (owned []int) {
	c.check(c.WaitReady(c.ctx))
	c.await("every shard has one leader", func() bool { // one may have begun to hand over since the cluster was ready
		var led []uint16
		owned = nil
		for _, r := range c.Reports(c.ctx) {
			if r.Shard != nil && r.Leads() {
				led, owned = append(led, r.Node.Group), append(owned, r.Shard.Ranges)
			}
		}
		return slices.Equal(led, c.Config.Map().Topology.Shards)
	})
	return owned
}

// mapFollowers returns three replicas of the map. The leader, which has the latest version, is not among them.
func (c changing) mapFollowers() (nodes []protocol.Node) {
	c.await("the map has three followers", func() bool {
		nodes = nil
		for _, r := range c.Reports(c.ctx) {
			if r.Node.Role == protocol.Map && !r.Leads() {
				nodes = append(nodes, r.Node)
			}
		}
		return len(nodes) >= 3
	})
	return nodes[:3]
}

func TestShardsAreAddedThroughTheLossOfTwoSitesAndDrained(t *testing.T) {
	c := startChanging(t, smallest)
	c.refused("change drain-shard 0", "no shard would be left")
	job, err := c.Begin(c.ctx, "add-shard")
	c.check(err)
	c.refused("change add-coordinator", "is in the way")
	c.await("coins are being moved", func() bool { return len(c.Config.Map().Topology.Goal.Shards) == 2 })

	lost := c.At(1, 2) // with the leaders of every group, and of the map
	c.Kill(lost...)
	c.check(c.Await(c.ctx, job.Number))
	if owned := c.rangesOwned(); !slices.Equal(owned, []int{8, 8}) {
		t.Fatalf("the shards own %v ranges", owned)
	}
	c.refused("change drain-shard 0", "could not lose two sites")
	c.check(c.Restart(lost...))
	c.await("the cluster is whole", func() bool { return c.Whole(c.ctx) })

	// The drain must not end before it is called off. To end, it needs a leader of the map to
	// hear from the coordinator, so one or the other is away throughout.
	coordinator := c.Config.NodesOf(protocol.Coordinator)
	c.Pause(coordinator...)
	c.check(json.Unmarshal([]byte(c.run("change drain-shard 1 --no-wait --json")), &job))
	mapMajority := c.mapFollowers()
	c.Kill(mapMajority...)
	c.await("the map's leader steps down", func() bool {
		survivors := slices.DeleteFunc(c.Reports(c.ctx), func(r health.Report) bool { return r.Node.Role != protocol.Map })
		return len(survivors) == 2 && !survivors[0].Leads() && !survivors[1].Leads()
	})
	c.Resume(coordinator...)
	c.await("a range has moved", func() bool {
		return slices.ContainsFunc(c.Reports(c.ctx), func(r health.Report) bool { return r.Shard != nil && r.Leads() && r.Shard.Ranges > 8 })
	})
	c.Pause(coordinator...)
	c.check(c.Restart(mapMajority...))
	c.run(fmt.Sprint("change call-off --no-wait ", job.Number))
	c.Resume(coordinator...)
	c.check(c.Await(c.ctx, job.Number))
	if owned := c.rangesOwned(); !slices.Equal(owned, []int{8, 8}) {
		t.Fatalf("after the drain was called off, the shards own %v ranges", owned)
	}

	c.await("the cluster is whole", func() bool { return c.Whole(c.ctx) })
	c.check(c.Change(c.ctx, "drain-shard", "0"))
	c.await("the drained shard's processes end", func() bool {
		return !slices.ContainsFunc(smallest.Nodes(protocol.Shard), c.Running)
	})
	if owned := c.rangesOwned(); !slices.Equal(owned, []int{16}) {
		t.Fatalf("after the drain, the shards own %v ranges", owned)
	}
}

func TestANewReplicaFoundsItsGroupOnlyOnce(t *testing.T) {
	c := startChanging(t, smallest)
	var job health.Job
	c.check(json.Unmarshal([]byte(c.run(fmt.Sprint("change add-coordinator --no-wait --json --base-port ", c.SparePort()))), &job))
	c.run("bundle --host " + local.Host + " --out " + c.Config.Dir())
	c.check(c.AwaitMap(c.ctx))
	first := nodeNamed("coordinator-1-a")
	dir := filepath.Dir(c.Config.DataDir(first))
	pristine, err := c.Config.ReadMap(first)
	c.check(err)
	identity := func() (id uint64) {
		c.await("the replica has an identity", func() bool {
			for _, r := range c.Reports(c.ctx) {
				if r.Node == first && r.Replica != nil {
					id = r.Replica.Identity
				}
			}
			return id != 0
		})
		return id
	}
	c.check(c.Restart(first))
	founder := identity()

	// Its bundle is unpacked a second time, while the group is still starting.
	c.Kill(first)
	c.check(os.RemoveAll(filepath.Join(dir, "data")))
	c.check(c.Config.WriteMap(first, pristine))
	c.check(c.Restart(first))
	if again := identity(); founder != uint64(peers.FoundingID(0)) || again == founder {
		t.Fatalf("it was first %d and then %d, and a founder is %d", founder, again, peers.FoundingID(0))
	}
	c.check(c.StartArriving())
	c.check(c.Await(c.ctx, job.Number))
}

func TestAClientOutlivesEveryValidatorThatItWasToldOf(t *testing.T) {
	c := startChanging(t, smallest)
	c.refused("change remove-validator 0", "would have no validator")
	c.check(c.Change(c.ctx, "add-validator"))
	c.check(c.Change(c.ctx, "remove-validator", "0"))
	c.await("the old validators end", func() bool { return !slices.ContainsFunc(smallest.Nodes(protocol.Validator), c.Running) })
	c.await("a new validator runs a scheduled audit", func() bool { return c.status().LastAudit != nil })
	c.run("bundle --out " + c.Config.Dir()) // for a cluster file with today's validators
}
