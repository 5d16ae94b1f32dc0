//go:build long

package cli

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/seaweed"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// backUp runs a backup in a process of its own, and returns a way to kill that.
func (c changing) backUp(arguments string) (kill func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		if _, err := c.Kestrel(ctx, strings.Fields("backup run --mount-point / "+arguments)...); ctx.Err() == nil {
			c.t.Errorf("the backup has ended: %v", err)
		}
	})
	kill = func() { cancel(); running.Wait() }
	c.t.Cleanup(kill)
	return kill
}

type storeStatus struct {
	CurrentAt time.Time `json:"current_at"`
	Bases     []struct{ Number json.Number }
}

// awaitStore waits until a store has all that has happened so far, and so many bases.
func (c changing) awaitStore(place string, bases int) (status storeStatus) {
	now := time.Now()
	c.await("the store is current", func() bool {
		var out strings.Builder
		err := execute(c.ctx, "", &out, "backup", "status", "--json", "--from", place, "--cluster", c.Config.Path())
		return err == nil && json.Unmarshal([]byte(out.String()), &status) == nil && status.CurrentAt.After(now) && len(status.Bases) >= bases
	})
	return status
}

func (c changing) awaitProblem(words string) {
	c.await("the status says: "+words, func() bool {
		return slices.ContainsFunc(c.status().Problems, func(p health.Problem) bool { return strings.Contains(p.What, words) })
	})
}

func TestABackupFollowsAChangingClusterAndRaisesItsAlarms(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest, AdmissionWindowSeconds: 8, OutcomeBucketSeconds: 1})
	healthy := func() (s health.Status) {
		c.await("the cluster is healthy", func() bool { s = c.status(); return s.Level == health.Healthy })
		return s
	}
	if notes := healthy().Notes; !strings.Contains(strings.Join(notes, ""), "No backup") {
		t.Errorf("with no backup, the notes are %q", notes)
	}
	dir := filepath.Join(t.TempDir(), "store")
	place := "file://" + dir
	c.refused("backup run --to "+place, "kestrel credential issue backup default")
	c.run("credential issue backup default")
	c.refused("backup run --to "+place, "give --mount-point") // bug 861
	c.refused("backup run --to "+place+" --mount-point "+filepath.Dir(dir), "nothing is mounted")
	if _, err := os.Stat(dir); err == nil {
		t.Fatal("the first start that was refused has made its directory")
	}
	kill := c.backUp("--to " + place)
	first := c.awaitStore(place, 1).Bases[0].Number.String()
	c.await("the status shows the base", func() bool { b := healthy().Backups; return len(b) == 1 && !b[0].BaseAt.IsZero() })

	shard := protocol.Node{Role: protocol.Shard}
	for role, paths := range map[protocol.Role][]string{protocol.Operator: {"/backup/log?after=1&through=2"}, protocol.Provider: {"/backup/log?after=1&through=2"}, protocol.Backup: {"/status", "/debug/pprof/"}} {
		credential, err := c.Config.Credential(role, "")
		c.check(err)
		for _, path := range paths {
			response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: credential.ClientConfigFor(shard)}}).Get(c.Config.Endpoint(shard).AdminURL() + path)
			if c.check(err); response.Body.Close() != nil || response.StatusCode != http.StatusForbidden {
				t.Errorf("%s is answered %s at %s", role, response.Status, path)
			}
		}
	}

	// The first base must lead through a shard's whole life.
	c.check(c.Change(c.ctx, "add-shard"))
	c.wantConfirmed("with a shard added", c.passOn(coins[:len(coins)/2]), time.Minute)
	c.awaitStore(place, 2)
	c.check(c.Change(c.ctx, "drain-shard", "0"))
	c.wantConfirmed("with a shard drained", c.passOn(coins[len(coins)/2:]), time.Minute)
	c.awaitStore(place, 3)
	kill()
	maps := c.Config.NodesOf(protocol.Map)
	c.Kill(maps...)
	c.check(c.Restart(maps...))

	// No credential can be issued, as a drill must never retire the cluster.
	c.check(os.Rename(c.Config.AuthorityPath(), filepath.Join(t.TempDir(), "authority")))
	if said := c.run("backup verify --from " + place + " --base " + first); !strings.Contains(said, "shard-1 from its founding") || !strings.Contains(said, "Replayed shard-0") {
		t.Errorf("from the first base, it says %s", said)
	}
	c.run("backup prune --keep 1s --from " + place)
	if said := c.run("backup verify --from " + place); strings.Contains(said, "shard-0") || !strings.Contains(said, "balances") {
		t.Errorf("from the last base, it says %s", said)
	}
	c.refused("backup verify --from "+place+" --base "+first, "has no base")

	c.awaitProblem("is silent")
	c.check(os.Rename(dir, dir+".unmounted")) // bug 683
	c.refused("backup run --mount-point / --to "+place, "mount its file system")
	c.refused("backup run --mount-point / --to "+dir+"/", "mount its file system")
	if _, err := os.Stat(dir); err == nil {
		t.Fatal("the backup that was refused has made its directory")
	}
	c.check(os.Rename(dir+".unmounted", dir))

	objects, err := filepath.Glob(filepath.Join(dir, "objects", "*", "*[^p]"))
	c.check(err)
	for _, object := range objects {
		c.check(os.WriteFile(object, []byte("rot"), 0o600))
	}
	c.refused("backup verify --from "+place, "not sound")
	c.backUp("--to " + place)
	c.awaitProblem("does not match its name")
	c.run("credential revoke --certificate " + c.Config.CredentialPath(protocol.Backup, "default"))
	c.await("the revoked backup is forgotten", func() bool { return len(healthy().Backups) == 0 })
}

func TestARestoreHasAllThatABackupClaimsAfterItMissedAShardsLife(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest})
	place := "file://" + filepath.Join(t.TempDir(), "store")
	c.run("credential issue backup default")
	kill := c.backUp("--to " + place)
	first := c.awaitStore(place, 1).Bases[0].Number.String()
	kill()
	c.check(c.Change(c.ctx, "add-shard"))
	c.wantConfirmed("with a shard added", c.passOn(coins), time.Minute)
	c.check(c.Change(c.ctx, "drain-shard", "1"))
	kill = c.backUp("--to " + place)
	c.awaitStore(place, 1)
	kill()

	c.run("backup verify --from " + place)
	var plan struct {
		Lost      []any
		Unclaimed []any `json:"unclaimed_shares"`
	}
	var out strings.Builder
	c.check(execute(c.ctx, "", &out, "restore", "plan", "--json", "--from", place, "--cluster", c.Config.Path()))
	if c.check(json.Unmarshal([]byte(out.String()), &plan)); len(plan.Lost)+len(plan.Unclaimed) > 0 {
		t.Errorf("a restore would lose %d payments, and finds %d shares of others", len(plan.Lost), len(plan.Unclaimed))
	}
	c.refused("backup verify --from "+place+" --base "+first, "not sound")
}

func TestARestartedReplicaKeepsItsLogForABackupThatHasStopped(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest, Tunables: cluster.Tunables{LogKeptBytes: 1 << 20}})
	c.run("credential issue backup default")
	credential, err := c.Config.Credential(protocol.Backup, "")
	c.check(err)
	backup, asked := admin.NewBackupClient(c.Config, credential), protocol.Node{Role: protocol.Shard, Site: 2}
	defer backup.Close()
	host := func(n protocol.Node) admin.Host { return admin.Host{Node: n, Endpoint: c.Config.Endpoint(n)} }
	firstEntry := func(n protocol.Node) error {
		_, err := backup.Run(c.ctx, host(n), admin.Sum, 1, 2)
		return err
	}
	c.await("the replica is asked to keep its log", func() bool { _, err := backup.KeepLog(c.ctx, host(asked), 1); return err == nil })
	c.Kill(asked)
	c.check(c.Restart(asked))
	c.await("two replicas give their first entry", func() bool { return firstEntry(asked) == nil && firstEntry(asked.At(3)) == nil })

	pay := func() {
		made, _ := c.send(c.payment(coins, len(coins), noteValue), c.key)
		coins = made()
	}
	payments := 0
	for ; firstEntry(asked.At(3)) == nil; payments++ {
		pay()
	}
	for range payments / 2 { // since replicas trim their logs at different times
		pay()
	}
	if err := firstEntry(asked); err != nil {
		t.Errorf("after %d payments, the replica that was asked gives %v", payments*3/2, err)
	}
}

func TestABackupToS3IsCarriedOnVerifiedAndPruned(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", seaweed.Start(t))
	t.Setenv("AWS_ACCESS_KEY_ID", seaweed.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", seaweed.SecretAccessKey)
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest})
	place := "s3://" + seaweed.Bucket + "/ledger"
	c.run("credential issue backup default")
	for bases := 1; bases <= 2; bases++ {
		kill := c.backUp("--base-every 5s --to " + place)
		c.wantConfirmed("during a backup", c.passOn(coins[bases:bases+1]), time.Minute)
		c.awaitStore(place, bases)
		kill()
		c.run("backup verify --from " + place)
	}
	if said := c.run("backup prune --keep 1s --from " + place); strings.Contains(said, "Removed 0") {
		t.Errorf("pruning says %s", said)
	}
	c.run("backup verify --from " + place)
}
