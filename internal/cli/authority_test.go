//go:build long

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

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// followRotation restarts the sites that `kestrel authority status` names, until it says something else.
func (c changing) followRotation(flags string, until rotationMove) {
	c.t.Helper()
	for {
		var r rotation
		c.check(json.Unmarshal([]byte(c.run("authority status --wait --json"+flags)), &r))
		if r.Next == until {
			return
		} else if r.Next != restartSite {
			c.t.Fatalf("the next move is %q, and not %q", r.Next, until)
		}
		site, _ := protocol.ParseSite(r.Site)
		c.restart(c.At(site)...)
	}
}

func (c changing) restart(nodes ...protocol.Node) {
	c.Stop(nodes...)
	c.check(c.Restart(nodes...))
}

func (c changing) says(line, want string) {
	c.t.Helper()
	if text := c.run(line); !strings.Contains(text, want) {
		c.t.Fatalf("kestrel %s says %s, and not %q", line, text, want)
	}
}

func (c changing) trust() pki.Trust {
	trust, err := c.Config.Trust()
	c.check(err)
	return trust
}

// One client pays throughout, a backup runs, and site e sleeps through the last two steps.
func TestTrapsC1ToC3TheAuthorityIsReplacedWhilePaymentsGoOn(t *testing.T) {
	c := startChangingFor(t, smallest, 6*time.Minute)
	refusesOld, err := c.KeepOldCredentials()
	c.check(err)
	store, oldStore, bank := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "bank.pem")
	c.run("credential issue backup default")
	c.run("credential issue provider bank --out " + bank)
	ctx, stopBackup := context.WithCancel(c.ctx)
	var backingUp sync.WaitGroup
	backingUp.Go(func() { c.Kestrel(ctx, "backup", "run", "--to", store, "--mount-point", "/") })
	defer backingUp.Wait()
	defer stopBackup()
	c.await("the backup has a base", func() bool {
		_, err := c.Kestrel(c.ctx, "backup", "status", "--from", store)
		return err == nil
	})
	records, err := filepath.Glob(filepath.Join(store, "index", "0*"))
	c.check(err)

	c.refused("authority reissue", "no rotation is under way")
	c.refused("authority finish", "no rotation is under way")
	c.run("authority begin")
	begun := c.trust()
	if c.says("authority begin", "had begun already"); !slices.Equal(c.trust().Active(), begun.Active()) {
		t.Fatal("the second run made another authority")
	}
	c.refused("authority reissue", "has yet to restart")
	c.refused("authority finish", "comes first")
	c.followRotation("", runReissue)

	lagging, err := c.Config.Connect(c.ctx, protocol.Provider, bank, 0)
	c.check(err)
	defer lagging.Close()
	c.Stop(c.At(4)...)
	c.refused("authority reissue", "--without e")
	c.says("authority reissue --without e", "provider-bank.pem")
	c.says("authority reissue --without e", "already")
	c.refused("authority begin", "past this step")
	c.refused("authority finish --without e", "has yet to restart")
	c.await("only the bank is waited for", func() bool { // C3
		text, _ := c.Kestrel(c.ctx, "authority", "status", "--without", "e")
		return strings.Contains(string(text), `cut them off: provider "bank".`)
	})
	for site := range protocol.Site(4) { // which C2 would prevent
		c.restart(c.At(site)...)
		c.await("the site is back", func() bool { return c.Whole(c.ctx, 0, 1, 2, 3) })
	}
	_, err = lagging.Submit(c.ctx, c.first.Encode())
	c.check(err)
	c.refused("authority finish --without e", `still use their old credentials: provider "bank"`)
	c.check(os.Rename(c.Config.CredentialPath(protocol.Provider, "bank"), bank))
	c.followRotation(" --without e", runFinish)
	c.run("authority finish --without e")
	c.says("authority finish --without e", "retired already")
	for _, node := range c.At(0, 1, 2, 3) { // C1
		_, err := c.Config.ReadMap(node)
		c.check(err)
	}
	c.check(c.Restart(c.At(4)...))
	c.followRotation("", rotationDone)

	c.check(refusesOld(c.ctx))
	if result, err := lagging.Submit(c.ctx, c.first.Encode()); !result.Confirmed() {
		t.Errorf("the bank is now told %s, %v", result, err)
	}
	c.await("the status is healthy", func() bool { return c.status().SitesToSpare == 2 })
	stopBackup()
	backingUp.Wait()
	c.says("backup verify --from "+store, "balances")
	for _, name := range []string{"identity", "objects"} {
		c.check(os.Rename(filepath.Join(store, name), filepath.Join(oldStore, name)))
	}
	objects, err := filepath.Glob(filepath.Join(oldStore, "objects", "*", "*"))
	c.check(err)
	for _, object := range objects {
		if number, _, _ := strings.Cut(filepath.Base(object), "-"); number > filepath.Base(slices.Max(records)) {
			c.check(os.Remove(object)) // which the store did not have before the rotation
		}
	}
	c.check(os.Mkdir(filepath.Join(oldStore, "index"), 0o700))
	for _, record := range records {
		c.check(os.Rename(record, filepath.Join(oldStore, "index", filepath.Base(record))))
	}
	c.says("backup verify --from "+oldStore, "balances")
}

func TestARenewedNodeKeepsItsPortsAndItsData(t *testing.T) {
	c := startChanging(t, smallest)
	nodes, before := c.At(0), c.Config.Map().Nodes
	identities := func() (all []uint64) {
		for _, r := range c.Admin.GatherSite(c.ctx, 0) {
			all = append(all, r.Replica.Identity)
		}
		return all
	}
	had, names := identities(), "checker-0-a coordinator-0-a map-0-a shard-0-a validator-0-a"
	c.refused("credential renew shard-0-a shard-9-a", "nothing was renewed")
	c.run("credential renew --valid-for 1d " + names)
	c.restart(nodes...)
	c.await("the status warns", func() bool { return strings.Contains(c.statusText(), "within 30 days.\n  "+health.RenewRemedy) })

	c.run("credential renew --valid-for 3s shard-0-a")
	c.await("the certificate has expired", func() bool {
		_, err := c.Kestrel(c.ctx, "node", "--check", "--name", "shard-0-a")
		return err != nil && strings.Contains(err.Error(), "kestrel credential renew")
	})
	c.run("credential renew " + names)
	c.restart(nodes...)
	c.await("the status is healthy", func() bool { return strings.HasPrefix(c.statusText(), "HEALTHY") })
	c.check(c.AwaitMap(c.ctx))
	for _, node := range nodes {
		if at := c.Config.Map().Nodes[node]; at != before[node] {
			t.Errorf("%s has gone from %v to %v", node, before[node], at)
		}
	}
	if has := identities(); len(had) != 3 || !slices.Equal(has, had) {
		t.Errorf("the replicas were %v, and are now %v", had, has)
	}
}

func TestOnTheDayOfExpiryAllSayWhatToDoAndThatWorks(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest})
	before := c.passOn(coins[:5])
	c.wantConfirmed("before", before, 30*time.Second)
	c.refused("authority replace", "kestrel authority replace "+string(c.trust().Issuing()))
	c.run("authority replace --valid-for 20s " + string(c.trust().Issuing()))
	authority, err := pki.LoadAuthority(c.Config.AuthorityPath())
	c.check(err)
	auditor := c.Config.CredentialPath(protocol.Auditor, "brief")
	_, err = c.Config.Issue(authority, protocol.Auditor, "brief", auditor)
	c.check(err)
	c.Kill(c.Config.AllNodes()...)
	c.check(c.Restart(c.Config.AllNodes()...))

	for _, advice := range []string{"kestrel authority begin", "kestrel authority replace"} {
		c.await("a node advises "+advice, func() bool {
			text, _ := os.ReadFile(c.LogPath(protocol.Node{Role: protocol.Shard}))
			return strings.Contains(string(text), advice)
		})
	}
	for _, line := range []string{"status", "audit --credential " + auditor, "credential issue operator late", "authority begin", "node --check --name map-0-a"} {
		c.refused(line, "kestrel authority replace")
	}
	replace := "authority replace " + string(c.trust().Issuing())
	c.says(replace, "is replaced")
	c.says(replace, "had been replaced already")
	c.restart(c.Config.AllNodes()...)
	c.followRotation("", runReissue)
	c.run("authority reissue")
	c.followRotation("", runFinish)
	c.run("authority finish")
	c.followRotation("", rotationDone)
	c.wantConfirmed("afterwards", append(before, c.passOn(coins[5:10])...), time.Minute)
	c.says("audit --json", `"balanced":true`)
}

func TestAnOperatorLearnsWhatBecameOfAPayment(t *testing.T) {
	c := startChanging(t, smallest)
	ref, _ := json.Marshal(c.first.Ref())
	c.says("payment "+string(ref)+" --json", `"outcome":"confirmed","final":true,"home":"coordinator-0"`)
	c.refused(fmt.Sprint("payment ", c.first.ID()), "give the ref")
	c.refused(fmt.Sprintf(`payment {"digest":"%s"}`, c.first.Ref().Digest), `needs an "expiry"`)
	for _, name := range slices.DeleteFunc(slices.Clone(health.Stages), func(s health.Stage) bool { return s == health.HeldUp }) {
		if !slices.ContainsFunc(c.Reports(c.ctx), func(r health.Report) bool { return r.StageOf(name).All.Total > 0 }) {
			t.Errorf("no validator has timed the stage %q", name)
		}
	}
}
