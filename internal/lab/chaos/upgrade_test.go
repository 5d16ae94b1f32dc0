//go:build long

package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/lab/nextlevel"
	"kestrel.example/kestrel/internal/lab/seed"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
)

// An upgrader follows docs/upgrading.md with real programs. It does nothing more after the first incident.
type upgrader struct {
	*script
	this, next, afterNext string
}

// Traps A1, A4, A5 and A8.
func TestPromisesHoldThroughAnUpgradeARollbackAndAFinalise(t *testing.T) {
	u := upgrader{this: nextlevel.This.Build(t), next: nextlevel.Next.Build(t), afterNext: nextlevel.AfterNext.Build(t)}
	result, err := InTempDir(Options{Rate: 100, Seed: seed.Next(), Progress: t.Output()}, func(o Options) (Result, error) {
		return runLayout(t.Context(), o, protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 4}, func(s *script) {
			u.script = s
			for _, stage := range []func(){u.upgradeAndLoseASite, u.useAndRollBack, u.finaliseWhileASiteSleeps, u.wakeTheSite} {
				if u.ok() {
					stage()
				}
			}
		})
	})
	if err != nil || result.Violations > 0 || result.Confirmed == 0 {
		t.Fatalf("%v\n%v", err, result)
	}
	t.Log(result)
}

const lostSite, sleepingSite protocol.Site = 3, 4

func (u upgrader) upgradeAndLoseASite() {
	u.restartNextSite(u.next)
	u.awaitHealth()
	u.run(u.next, 1, "which would stop at level", "upgrade", "finalise")
	u.fail(u.Change(u.ctx, "drain-shard", "1")) // the two releases carry out a job together
	repair := u.begin(fault.Vanish, u.injector.Site(lostSite))
	u.run(u.next, 1, "Wait for site d", "upgrade", "status")
	u.roll(u.next, clustermap.RaiseLevel, "--without", "d")
	repair()
	u.roll(u.next, clustermap.RaiseLevel)
}

func (u upgrader) useAndRollBack() {
	u.say("moving ranges")
	u.Install(u.next, protocol.Layout{Shards: 3}.Nodes(protocol.Shard)...)
	u.fail(u.Change(u.ctx, "add-shard"))
	u.awaitCheckpoints(0, 1, 2, 3, 4)
	u.run(u.this, 1, "use its program", "upgrade", "finalise")
	u.roll(u.this, clustermap.UpgradeDone)
}

func (u upgrader) finaliseWhileASiteSleeps() {
	u.load.noteFault("site e sleeps")
	u.Kill(u.At(sleepingSite)...)
	u.run(u.afterNext, cluster.ExitWrongRelease, "too new", "node", "--name", "shard-0-e")
	u.roll(u.next, clustermap.RaiseLevel, "--without", "e")
	u.run(u.next, 1, "does not answer", "upgrade", "finalise")
	u.run(u.next, 1, "does not answer", "upgrade", "finalise", "--without", "d")
	u.say("finalising")
	u.run(u.next, 0, "is now at level", "upgrade", "finalise", "--without", "e")
	u.run(u.next, 0, "Nothing was changed", "upgrade", "finalise", "--without", "e")
	for _, group := range u.Config.NodesOf(protocol.Coordinator, protocol.Shard) {
		u.await(health.GroupName(group)+" to take a new kind", func() bool {
			logs, _ := filepath.Glob(filepath.Join(filepath.Dir(u.LogPath(group)), health.GroupName(group)+"-*"))
			return slices.ContainsFunc(logs, func(path string) bool {
				log, _ := os.ReadFile(path)
				return bytes.Contains(log, []byte("took a frame of the next level"))
			})
		})
	}
	u.awaitCheckpoints(0, 1, 2, 3)
}

func (u upgrader) wakeTheSite() {
	u.say("site e wakes with the old program")
	for _, node := range u.At(sleepingSite) {
		u.run(u.this, cluster.ExitWrongRelease, "unknown format version", "node", "--name", node.String())
	}
	u.run(u.this, cluster.ExitWrongRelease, "has been finalised", "upgrade", "status")
	u.Install(u.next, u.At(sleepingSite)...)
	u.Install(u.afterNext, protocol.Node{Role: protocol.Shard, Site: sleepingSite}) // its map is below that program's levels
	u.fail(u.Restart(u.At(sleepingSite)...))
	u.awaitHealth()

	u.say("the old program meets new files")
	u.wantNoDifference()
	u.Stop(u.At(0)...)
	for _, node := range u.At(0) {
		u.run(u.this, cluster.ExitWrongRelease, "unknown format version", "node", "--check", "--name", node.String())
		u.run(u.this, cluster.ExitWrongRelease, "unknown format version", "node", "--name", node.String())
		u.fail(os.Remove(filepath.Join(u.Config.DataDir(node), "..", "map.json"))) // so that it gets as far as the data
		u.run(u.this, cluster.ExitWrongRelease, "unknown format version", "node", "--name", node.String())
	}
	u.load.noteFault("payments need the site that slept")
	u.Kill(u.At(1)...)
	u.holdFaults()
	u.fail(u.Restart(u.At(0, 1)...))
	u.awaitHealth()
	u.await("every node and log to be at the next level", func() bool {
		return !slices.ContainsFunc(u.Reports(u.ctx), func(r health.Report) bool {
			return r.Level != release.Newest+1 || (r.Shard != nil || r.Coordinator != nil) && r.LogLevel != r.Level
		})
	})
	for _, node := range u.EveryNode() {
		if log, _ := os.ReadFile(u.LogPath(node)); bytes.Contains(log, []byte("damaged")) {
			u.fail(fmt.Errorf("%s has taken something for damage", node))
		}
	}
}

func (u upgrader) ok() bool { return len(u.incidents) == 0 }

// run expects a command to exit with a code, and to say something. It returns the standard output.
func (u upgrader) run(program string, code int, says string, args ...string) []byte {
	if !u.ok() {
		return nil
	}
	ctx, cancel := context.WithTimeout(u.ctx, rejoinLimit)
	defer cancel()
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, program, append(args, "--cluster", u.Config.Path())...)
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if all := string(output) + complaint.String(); cmd.ProcessState.ExitCode() != code || !strings.Contains(all, says) || strings.Contains(all, "damaged") {
		u.fail(fmt.Errorf("kestrel %s should exit with %d and say %q, but: %v\n%s", args, code, says, err, all))
	}
	return output
}

// restartNextSite does so if `kestrel upgrade status` names one, and returns what that said to do.
func (u upgrader) restartNextSite(program string, flags ...string) clustermap.UpgradeStep {
	var plan clustermap.Upgrade
	if json.Unmarshal(u.run(program, 0, "", append([]string{"upgrade", "status", "--wait", "--json"}, flags...)...), &plan); plan.Next != clustermap.RestartSite {
		return plan.Next
	}
	site, _ := protocol.ParseSite(plan.Site)
	u.load.noteFault(fmt.Sprintf("site %s restarts with %s", site, plan.Target))
	for _, node := range u.At(site) {
		u.check(program, node)
	}
	u.wantNoDifference()
	u.Install(program, u.At(site)...)
	u.Stop(u.At(site)...)
	u.fail(u.Restart(u.At(site)...))
	return plan.Next
}

func (u upgrader) roll(program string, end clustermap.UpgradeStep, flags ...string) {
	step := clustermap.RestartSite
	for i := 0; i <= protocol.Sites && step == clustermap.RestartSite; i++ {
		step = u.restartNextSite(program, flags...)
	}
	if step != end && u.ok() {
		u.fail(fmt.Errorf("the last step is %q, want %q", step, end))
	}
}

// wantNoDifference comes before each restart, in which a replica would forget that it had differed.
func (u upgrader) wantNoDifference() {
	for _, r := range u.Reports(u.ctx) {
		if r.RefusedEntries > 0 || r.Replica != nil && r.Replica.Diverged {
			u.fail(fmt.Errorf("%s has refused an entry, or differed from its peers", r.Node))
		}
	}
}

// check returns where a running replica's checkpoint and log end.
func (u upgrader) check(program string, node protocol.Node) (checkpoint, last uint64) {
	_, found, _ := bytes.Cut(u.run(program, 0, "passes the check", "node", "--check", "--name", node.String()), []byte("at entry"))
	fmt.Sscanf(string(found), "%d to entry %d", &checkpoint, &last)
	return checkpoint, last
}

// awaitCheckpoints waits until the coordinators and shards of some sites have saved all that is in their logs now.
func (u upgrader) awaitCheckpoints(sites ...protocol.Site) {
	ends := map[protocol.Node]uint64{}
	for _, node := range u.Config.NodesOf(protocol.Coordinator, protocol.Shard) {
		if slices.Contains(sites, node.Site) {
			_, ends[node] = u.check(u.next, node)
		}
	}
	for node, end := range ends {
		u.await(node.String()+" to save a checkpoint", func() bool {
			checkpoint, _ := u.check(u.next, node)
			return checkpoint > end
		})
	}
}

func (u upgrader) await(what string, done func() bool) {
	ctx, cancel := context.WithTimeout(u.ctx, rejoinLimit)
	defer cancel()
	for u.ok() && !done() {
		if !sleep.For(ctx, 10*pollEvery) {
			u.fail(fmt.Errorf("waited in vain for %s", what))
		}
	}
}
