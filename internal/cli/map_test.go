//go:build long || race

package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/money"
)

// startQuiet is startChanging without the payer, on the reference network. It returns the minted coins.
func startQuiet(t *testing.T, plan cluster.Plan) (changing, []money.Coin) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), 4*time.Minute)
	t.Cleanup(cancel)
	running, err := local.Start(ctx, local.Options{Dir: t.TempDir(), Plan: plan, Network: wan.Reference})
	c := changing{cramped: &cramped{Cluster: running, t: t, ctx: ctx, key: money.GenerateKey()}}
	c.check(err)
	t.Cleanup(c.Close)
	c.client, err = c.Config.Connect(ctx, protocol.Provider, "", 0)
	c.check(err)
	t.Cleanup(c.client.Close)
	return c, c.mintNotes()
}

// passOn returns a signed payment for each coin.
func (c changing) passOn(coins []money.Coin) (payments []*money.Payment) {
	for _, coin := range coins {
		p := c.payment([]money.Coin{coin}, 1, noteValue)
		p.Sign(c.key)
		payments = append(payments, p)
	}
	return payments
}

// outcomes sends payments together, and counts how they have ended after a time.
func (c changing) outcomes(payments []*money.Payment, within time.Duration) map[string]int {
	results := make(chan client.Result, len(payments))
	for _, p := range payments {
		c.check(c.client.Send(client.Request{Payment: p.Encode(), Deadline: time.Now().Add(within), Done: func(r client.Result) { results <- r }}))
	}
	counts := map[string]int{}
	for range payments {
		if r := <-results; r.Confirmed() {
			counts["confirmed"]++
		} else {
			counts[r.String()]++
		}
	}
	return counts
}

func (c changing) wantConfirmed(when string, payments []*money.Payment, within time.Duration) {
	c.t.Helper()
	if got := c.outcomes(payments, within); got["confirmed"] != len(payments) {
		c.t.Errorf("%s: after %v, %d payments stand at %v", when, within, len(payments), got)
		c.t.Logf("the nodes last said:\n%s\nand the status is:\n%s", c.latestLogLines(), c.statusText())
	}
}

// latestLogLines merges the ends of the nodes' logs, which go when the test ends. Each line begins with its time.
func (c changing) latestLogLines() string {
	const most = 100
	var lines []string
	for _, node := range c.EveryNode() {
		text, _ := os.ReadFile(c.LogPath(node)) // it only adorns a failure
		lines = slices.AppendSeq(lines, strings.Lines(string(text)))
	}
	slices.Sort(lines)
	return strings.Join(lines[max(len(lines)-most, 0):], "")
}

func (c changing) statusText() string {
	text, _ := c.Kestrel(c.ctx, "status") // which fails unless the cluster is well
	return string(text)
}

// A thief holds an operator's credential.
type thief struct {
	*admin.Client
	cluster    *cluster.Cluster
	credential *pki.Credential
}

// secondOperator issues a credential, and returns a client that uses it.
func (c changing) secondOperator() (_ thief, serial string) {
	var issued struct{ Path, Serial string }
	c.check(json.Unmarshal([]byte(c.run("credential issue operator stolen --json")), &issued))
	own, err := cluster.Load(c.Config.Path())
	c.check(err)
	credential, err := own.Credential(protocol.Operator, issued.Path)
	c.check(err)
	operator := admin.NewClient(own, credential)
	c.t.Cleanup(operator.Close)
	return thief{operator, own, credential}, issued.Serial
}

// forge sends every node a next version of the thief's own making, with the only signatures that it can give.
func (t thief) forge(ctx context.Context, edit func(*clustermap.Map)) {
	m, _ := t.Latest(ctx)
	next := m.Next()
	edit(next)
	signature, _ := cluster.Notary{Network: t.cluster.Genesis.Network}.Sign(t.credential, next.HashOf(next.Version))
	next.Signatures = slices.Repeat([]clustermap.Signature{signature}, protocol.Sites)
	forged, _ := cluster.Load(t.cluster.Path())
	forged.Adopt(next)
	sender := admin.NewClient(forged, t.credential)
	defer sender.Close()
	sender.Spread(ctx)
}

// addCoordinatorsThatNeverRun begins that job, and claims in the map leader's name that they are ready.
func (c changing) addCoordinatorsThatNeverRun(t thief, groups int) (job uint64) {
	m, _ := t.Latest(c.ctx)
	nodes, err := m.NewNodes(protocol.Coordinator, groups)
	c.check(err)
	endpoints, err := t.cluster.PlaceMore(m, nodes, nil, 2)
	c.check(err)
	job, err = t.Change(c.ctx, clustermap.Command{Verb: clustermap.Add, Endpoints: endpoints})
	c.check(err)
	for range 3 { // the steps before the goal
		m, _ = t.Latest(c.ctx)
		claim := clustermap.Command{Verb: clustermap.Advance, After: m.Version, Caller: clustermap.NodeCaller(nodeNamed("map-0-c"), 0)}
		for _, node := range m.AllNodes() {
			claim.Facts.Reports = append(claim.Facts.Reports, health.Report{Node: node, Ready: true, MapVersion: m.Version})
		}
		_, err := t.Change(c.ctx, claim)
		c.t.Log("a false step; error:", err)
	}
	return job
}

// The guarantees say that the thief of an operator's credential can change the map "until the credential is revoked".
func TestARevokedOperatorCannotTakeItsRevocationBack(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	const tries = 5
	for range tries {
		os.Remove(c.Config.CredentialPath(protocol.Operator, "stolen"))
		thief, serial := c.secondOperator()
		watching, stop := context.WithCancel(c.ctx)
		var watcher sync.WaitGroup
		watcher.Go(func() {
			for sleep.For(watching, 5*time.Millisecond) {
				if m, _ := thief.Latest(watching); slices.Contains(m.Revoked, serial) {
					thief.forge(watching, func(next *clustermap.Map) {
						next.Revoked = slices.DeleteFunc(next.Revoked, func(s string) bool { return s == serial })
					})
					// Nor may it use the moment before the nodes' copies have the revocation.
					if version, err := thief.Change(watching, clustermap.Command{Verb: clustermap.Limit, Provider: cluster.DefaultName}); err == nil {
						t.Errorf("the revoked credential made version %d", version)
					}
				}
			}
		})
		said := c.run("credential revoke --serial " + serial)
		time.Sleep(3 * time.Second)
		stop()
		watcher.Wait()
		if m, _ := c.Admin.Latest(c.ctx); !slices.Contains(m.Revoked, serial) {
			t.Errorf("the command said %q, and in version %d the credential is good again", strings.TrimSpace(said), m.Version)
		}
	}
}

// Package clustermap says that "who owns a coin or a payment is a fact in the owner's log", and that a
// map "may cost a retry but never an answer". A coordinator once copied the map's hints into its log.
func TestNoMapTurnsAConfirmationIntoARejection(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 2, Shards: 1, PartBits: 4}})
	var payments []*money.Payment
	for _, coin := range coins {
		split, _ := c.send(c.payment([]money.Coin{coin}, 5, noteValue/5), c.key)
		for _, part := range split() {
			p := c.payment([]money.Coin{part}, 1, part.Value)
			p.Sign(c.key)
			payments = append(payments, p)
		}
	}
	c.wantConfirmed("at first", payments, 10*time.Second)
	thief, _ := c.secondOperator()
	c.addCoordinatorsThatNeverRun(thief, 1)
	thief.forge(c.ctx, func(next *clustermap.Map) {
		next.Topology.Coordinators = []uint16{0, 1, 2}
		next.Topology.Goal.Number, next.Topology.Goal.Coordinators = next.Version, 3
	})
	time.Sleep(3 * time.Second)
	c.wantConfirmed("sent again", payments, 10*time.Second)
}

// One number in one version of the map has the coordinator hand nearly all future payments to groups that do not exist.
func TestPaymentsGoOnOnceAStolenOperatorIsRevokedAndItsChangeUndone(t *testing.T) {
	const windowSeconds, noticeSeconds = 8, 10
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest, AdmissionWindowSeconds: windowSeconds, OutcomeBucketSeconds: 2})
	thief, serial := c.secondOperator()
	job := c.addCoordinatorsThatNeverRun(thief, 2)
	thief.forge(c.ctx, func(next *clustermap.Map) { next.Topology.Goal.Number, next.Topology.Goal.Coordinators = 1, 60000 })
	time.Sleep(2 * time.Second)
	c.run("credential revoke --serial " + serial)
	c.run(fmt.Sprint("change call-off ", job))
	c.check(c.AwaitMap(c.ctx))
	c.Kill(c.Config.AllNodes()...)
	c.check(c.Restart(c.Config.AllNodes()...))
	c.check(c.WaitReady(c.ctx))
	time.Sleep((windowSeconds + noticeSeconds) * time.Second)
	c.wantConfirmed("after the revocation, the map's repair and a restart", c.passOn(coins), 30*time.Second)
	if t.Failed() {
		t.Log(c.statusText())
	}
}

// "Payments go on while the map has no majority, and with a map that is many versions stale."
// Every coordinator and shard has all five replicas here, and only one replica's map is old.
func TestAReplicaWithAnOldMapDoesNotStopItsGroup(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest})
	away := []protocol.Node{nodeNamed("coordinator-0-c"), nodeNamed("map-0-c"), nodeNamed("map-0-d")} // the first is the preferred leader
	c.Kill(away...)
	c.check(c.Change(c.ctx, "add-shard"))
	c.Kill(nodeNamed("map-0-a"), nodeNamed("map-0-b"), nodeNamed("map-0-e"))
	c.wantConfirmed("without the map", c.passOn(coins[:5]), 10*time.Second)

	c.check(c.Restart(away...))
	for end := time.Now().Add(45 * time.Second); time.Now().Before(end) && !slices.Contains(c.Leaders(c.ctx), away[0]); {
		time.Sleep(time.Second)
	}
	c.wantConfirmed("once the replica is back", c.passOn(coins[5:]), 40*time.Second)
	if t.Failed() {
		t.Log(c.Leaders(c.ctx), c.statusText())
	}
}

// This passes. A revocation "takes effect at all five sites within about a second". Here one replica
// of the map hears its leader's heartbeats and gets no entries, and nothing else is wrong.
func TestASiteLearnsTheMapThoughItsOwnReplicaGetsNoEntries(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	c.run("credential issue provider bank")
	c.check(c.AwaitMap(c.ctx))
	victim := wan.Nodes(nodeNamed("map-0-e"))
	defer c.WAN.LoseLargePackets(wan.Elsewhere(4), victim, fault.LargePacketBytes)()
	c.revokeInTheMapAlone("bank")
	for _, after := range []time.Duration{5 * time.Second, 55 * time.Second} {
		time.Sleep(after)
		if sites := c.admitting("bank"); sites != "" {
			t.Errorf("%v later, the revoked provider is let in at %q", after, sites)
		}
	}
	if t.Failed() {
		t.Log(c.statusText())
	}
}

// An operator who has lost the map may go back to snapshots of its disks.
// That may lose changes to the map. It must not be silent, and must not take shards that hold coins out of service.
func TestAMapThatHasGoneBackDoesNotSwitchOffAShardThatHoldsCoins(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest})
	c.run("credential issue provider bank")
	c.check(c.AwaitMap(c.ctx))
	replicas, snapshot := c.Config.NodesOf(protocol.Map), map[string][]byte{}
	eachFile := func(do func(path string)) {
		for _, node := range replicas {
			inData, _ := filepath.Glob(filepath.Join(c.Config.DataDir(node), "*"))
			for _, path := range append(inData, filepath.Join(filepath.Dir(c.Config.DataDir(node)), "map.json")) {
				do(path)
			}
		}
	}
	c.Kill(replicas...)
	eachFile(func(path string) { snapshot[path], _ = os.ReadFile(path) })
	c.check(c.Restart(replicas...))
	c.check(c.WaitReady(c.ctx))
	c.check(c.Change(c.ctx, "add-shard"))
	c.check(c.AwaitMap(c.ctx))
	newest := c.Config.Map().Version

	c.Kill(replicas...)
	eachFile(func(path string) {
		if _, kept := snapshot[path]; !kept {
			c.check(os.Remove(path))
		}
	})
	for path, content := range snapshot {
		c.check(os.WriteFile(path, content, 0o600))
	}
	for _, node := range replicas { // or they would know themselves for copies, and never start
		c.run("vouch --current-and-only-copy --name " + node.String())
	}
	c.check(c.Restart(replicas...))
	c.check(c.WaitReady(c.ctx))

	said, err := c.Kestrel(c.ctx, "credential", "revoke", "bank")
	time.Sleep(3 * time.Second)
	if sites := c.admitting("bank"); err == nil && sites != "" {
		t.Errorf("the command said %q, and the provider is let in at %q; the status is:\n%s", strings.TrimSpace(string(said)), sites, c.statusText())
	}
	for rate := range newest {
		c.Kestrel(c.ctx, "credential", "limit", cluster.DefaultName, fmt.Sprint(1e6+rate))
	}
	time.Sleep(3 * time.Second)
	if !c.Running(nodeNamed("shard-1-a")) {
		t.Errorf("shard 1, which holds half of the coins, has stopped by itself; the status is:\n%s", c.statusText())
	}
	c.wantConfirmed("after some routine changes", c.passOn(coins), 15*time.Second)
}

// A node's credential is replaced by moving the node, which may be within its host.
func TestAReplicaRestartsAfterItsMoveWithinItsHostWasCalledOff(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	node := nodeNamed("shard-0-a")
	var job health.Job
	c.check(json.Unmarshal([]byte(c.run(fmt.Sprintf("change move-replica %s %s --no-wait --json --base-port %d", node, local.Host, c.SparePort()))), &job))
	c.run("bundle --host " + local.Host + " --out " + c.Config.Dir())
	c.run(fmt.Sprint("change call-off ", job.Number))
	c.check(c.AwaitMap(c.ctx))
	c.Stop(node)
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	if _, err := c.Kestrel(ctx, "node", "--name", node.String()); ctx.Err() == nil { // as its systemd unit does
		t.Errorf("the replica, which the map still has, ended at once with the error %v", err)
	}
}

// revokeInTheMapAlone leaves the nodes to learn of a revocation by themselves. The operator's command would hand it to them.
func (c changing) revokeInTheMapAlone(provider string) {
	ctx, cancel := context.WithTimeout(c.ctx, changeTimeout)
	defer cancel()
	_, err := c.Admin.Change(ctx, clustermap.Command{Verb: clustermap.Revoke, Provider: provider})
	c.check(err)
}

// flipBit stops a node, flips one bit of the digit that follows some text in its copy of the map, and starts it again.
func (c changing) flipBit(node protocol.Node, after string, bit byte) {
	c.Stop(node)
	path := filepath.Join(filepath.Dir(c.Config.DataDir(node)), "map.json")
	text, err := os.ReadFile(path)
	c.check(err)
	text[strings.Index(string(text), after)+len(after)] ^= bit
	c.check(os.WriteFile(path, text, 0o600))
	c.check(c.Restart(node))
	c.check(c.WaitReady(c.ctx))
}

// One bit is damaged, in one file of one replica. The map removes a shard on the coordinators' word alone.
func TestADrainRemovesNoShardThatStillHoldsCoins(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 4}})
	damaged := nodeNamed("coordinator-0-c") // the preferred leader
	c.flipBit(damaged, `"goal":{"number":`, 1)
	c.await("it leads again", func() bool { return slices.Contains(c.Leaders(c.ctx), damaged) })
	time.Sleep(2 * time.Second)

	t.Log(c.run("change drain-shard 1"))
	c.check(c.AwaitMap(c.ctx))
	c.await("the drained shard's processes end", func() bool { return !c.Running(nodeNamed("shard-1-a")) })
	for _, r := range c.Reports(c.ctx) {
		if r.Shard != nil && r.Leads() && r.Shard.Ranges != 16 {
			t.Errorf("the only shard left owns %d of 16 ranges, and %d of %d coins", r.Shard.Ranges, r.Shard.Coins, len(coins)+1)
		}
	}
	if c.wantConfirmed("after the drain", c.passOn(coins), 10*time.Second); t.Failed() {
		t.Log(c.statusText())
	}
}

func TestAValidatorWithADamagedMapLearnsOfARevocation(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	c.run("credential issue provider bank")
	c.check(c.AwaitMap(c.ctx))
	c.flipBit(nodeNamed("validator-0-e"), `"version":`, 4)
	c.revokeInTheMapAlone("bank")
	time.Sleep(10 * time.Second)
	if sites := c.admitting("bank"); sites != "" {
		t.Errorf("the revoked provider is let in at %q; the status is:\n%s", sites, c.statusText())
	}
}

// A job "carries on after the loss of two sites or a power cut". Here the cut comes when the map has let
// three processes found their replicas, and they have yet to. The chaos test has hit that moment by chance.
func TestAddingAShardSurvivesAPowerCutWhileItIsFounded(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	var job health.Job
	c.check(json.Unmarshal([]byte(c.run(fmt.Sprint("change add-shard --no-wait --json --base-port ", c.SparePort()))), &job))
	c.run("bundle --host " + local.Host + " --out " + c.Config.Dir())
	c.check(c.AwaitMap(c.ctx))
	c.check(c.StartArriving())
	// They are held from the moment of their grants, as by a slow disk.
	for held := map[protocol.Node]bool{}; len(held) < protocol.Majority && c.ctx.Err() == nil; {
		m, _ := c.Admin.Latest(c.ctx)
		for node := range m.JobOf(nodeNamed("shard-1-a")).Founders {
			c.Pause(node)
			held[node] = true
		}
	}
	c.Kill(c.Config.AllNodes()...)
	c.check(c.Restart(c.Config.AllNodes()...))
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	if err := c.Await(ctx, job.Number); err != nil {
		t.Errorf("a minute after the cut: %v", err)
	}
}

// Three of the map's disks are lost for good, and a fourth replica comes back afterwards as it was.
func TestALostMapIsFoundedAgainByOneCommand(t *testing.T) {
	c := startChanging(t, smallest)
	c.run("credential issue provider gone")
	c.run("credential issue provider bank")
	c.run("credential revoke gone")
	c.check(c.Change(c.ctx, "add-shard"))
	c.check(c.AwaitMap(c.ctx))
	old, away := c.Config.NodesOf(protocol.Map), nodeNamed("validator-0-e")
	c.Kill(old[1:]...)
	c.Kill(away)
	for _, node := range old[2:] {
		c.check(os.RemoveAll(filepath.Dir(c.Config.DataDir(node))))
	}

	t.Log(c.run(fmt.Sprintf("change refound-map --out %s --base-port %d", c.Config.Dir(), c.SparePort())))
	c.check(c.AwaitMap(c.ctx))
	c.await("the old replica that ran stops", func() bool { return !c.Running(old[0]) })
	c.check(c.Restart(append(old, away)...))
	c.run("node --name map-0-b --generation 0") // which ends by itself
	c.check(c.WaitReady(c.ctx))
	c.run("credential revoke bank")
	c.check(c.AwaitMap(c.ctx))
	if gone, bank, usual := c.admitting("gone"), c.admitting("bank"), c.admitting(cluster.DefaultName); gone+bank != "" || usual != "abcde" {
		t.Errorf("the revoked providers are let in at %q and %q, and the other at %q", gone, bank, usual)
	}
	c.await("the cluster is whole", func() bool { return c.Whole(c.ctx) })
	c.check(c.Change(c.ctx, "drain-shard", "0"))
}

func TestARevokedNodeIsShutOutUntilItIsMoved(t *testing.T) {
	c := startChanging(t, smallest)
	revoked := []string{"shard-0-c", "shard-0-d", "map-0-c", "validator-0-a"} // with the leaders, and the client's home
	for _, name := range revoked {
		c.run("credential revoke " + name)
	}
	c.refused("credential revoke shard-0-e", "cannot spare")
	c.check(c.AwaitMap(c.ctx))
	if reports := c.Reports(c.ctx); len(reports) != len(c.Config.AllNodes())-len(revoked) {
		t.Errorf("%d nodes are heard", len(reports))
	}
	for _, name := range revoked {
		c.await(name+" can be moved", func() bool {
			_, err := c.Kestrel(c.ctx, "change", "move-replica", name, local.Host, "--dry-run")
			return err == nil
		})
		c.check(c.Change(c.ctx, "move-replica", name, local.Host))
	}
	c.await("the cluster is whole", func() bool { return c.Whole(c.ctx) })
}

// Every group keeps its leader and all five replicas here. Only the way from the coordinator to the shard is cut.
func TestTheStatusDoesNotSaySettlingWhilePaymentsAreNot(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest})
	healthy := func() bool { return strings.HasPrefix(c.statusText(), "HEALTHY") }
	c.await("the status is healthy", healthy)
	heal := c.WAN.Cut(wan.Nodes(c.Config.NodesOf(protocol.Coordinator)...), wan.Nodes(c.Config.NodesOf(protocol.Shard)...))
	if got := c.outcomes(c.passOn(coins[:10]), 7*time.Second); got["confirmed"] > 0 {
		t.Fatalf("payments got through: %v", got)
	}
	if text := c.statusText(); !strings.HasPrefix(text, "CRITICAL") || strings.Contains(text, "are settling") || !strings.Contains(text, "not being confirmed") {
		t.Errorf("the status is:\n%s", text)
	}
	heal()
	c.wantConfirmed("afterwards", c.passOn(coins[10:]), 30*time.Second)
	c.await("the status is healthy again", healthy)
}
