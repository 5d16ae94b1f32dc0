//go:build long

package attack

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// docs/guarantees.md: a directory that was restored from a backup refuses to vote until three others are up.
func TestDirectoriesThatAreRestoredInPlaceSpendNoCoinTwice(t *testing.T) {
	tools := map[string][]string{"cp": {"cp", "-a"}, "rsync": {"rsync", "-a", "--delete"}}
	scenes := map[string]struct{ away, restored, back []protocol.Site }{
		"one-site":  {away: []protocol.Site{3, 4}, restored: []protocol.Site{2}, back: []protocol.Site{2, 3, 4}},
		"all-sites": {restored: []protocol.Site{0, 1, 2, 3, 4}, back: []protocol.Site{0, 1, 2, 3, 4}},
	}
	for tool, command := range tools {
		for name, scene := range scenes {
			t.Run(tool+"/"+name, func(t *testing.T) {
				if _, err := exec.LookPath(tool); err != nil {
					t.Skip(err)
				}
				r, backups, key := start(t, cluster.Plan{Layout: small}, wan.None), t.TempDir(), money.GenerateKey()
				coin := r.mint(key.Owner(), 1, 100)[0]
				spend := func(patience time.Duration) bool {
					p := r.payment([]money.Coin{coin}, money.Output{Owner: money.GenerateKey().Owner(), Value: coin.Value})
					p.Sign(key)
					return r.submit(p, patience).Confirmed()
				}
				replicas := slices.DeleteFunc(r.At(scene.restored...), func(n protocol.Node) bool { return !n.Role.HasLog() })
				copyAll := func(from, to func(protocol.Node) string) {
					for _, n := range replicas {
						if output, err := exec.Command(command[0], append(command[1:], from(n)+"/.", to(n))...).CombinedOutput(); err != nil {
							t.Fatalf("%v: %s", err, output)
						}
					}
				}
				backup := func(n protocol.Node) string { return filepath.Join(backups, n.String()) }

				r.Stop(r.At(scene.away...)...)
				time.Sleep(time.Second)
				r.Pause(replicas...)
				copyAll(r.Config.DataDir, backup)
				r.Resume(replicas...)
				time.Sleep(3 * time.Second)
				if !spend(20 * time.Second) {
					t.Fatal("the first spend was not confirmed")
				}

				r.Kill(r.EveryNode()...)
				copyAll(backup, r.Config.DataDir)
				ok(r.Restart(r.At(scene.back...)...))
				if spend(15 * time.Second) {
					status, _ := r.Kestrel(t.Context(), "status")
					t.Errorf("a second spend of the coin was confirmed, and the status is %.60q", status)
				}
			})
		}
	}
}

// Each replica is started with another low limit on its open files. Some of them run out while they open their directories.
func TestAReplicaThatStartsShortOfDescriptorsStopsOnSIGTERM(t *testing.T) {
	r := start(t, cluster.Plan{Layout: small}, wan.None)
	r.Kill(r.EveryNode()...)
	var all sync.WaitGroup
	for i, n := range slices.DeleteFunc(r.EveryNode(), func(n protocol.Node) bool { return !n.Role.HasLog() }) {
		limit := 8 + i
		node := exec.Command("sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, limit),
			must(os.Executable()), "node", "--cluster", r.Config.Path(), "--name", n.String())
		node.Env = append(os.Environ(), "KESTREL_LOCAL_NODE=1")
		log := must(os.Create(filepath.Join(t.TempDir(), "log"))) // a pipe would cost the node another descriptor
		defer log.Close()
		node.Stderr = log
		must(node.StdinPipe())
		ok(node.Start())
		all.Go(func() {
			defer time.AfterFunc(3*time.Second, func() { node.Process.Signal(syscall.SIGTERM) }).Stop()
			quit := time.AfterFunc(28*time.Second, func() { node.Process.Signal(syscall.SIGQUIT) }) // which prints its goroutines
			defer time.AfterFunc(33*time.Second, func() { node.Process.Kill() }).Stop()
			node.Wait()
			if printed := string(must(os.ReadFile(log.Name()))); !quit.Stop() {
				t.Errorf("with a limit of %d descriptors, %s ignored SIGTERM for 25 s:\n%s", limit, n, printed)
			} else if strings.Contains(printed, "after it was told to stop") {
				t.Errorf("with a limit of %d descriptors, %s stopped only by giving up its work:\n%s", limit, n, printed)
			}
		})
	}
	all.Wait()
}
