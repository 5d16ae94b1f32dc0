//go:build long || tooling

package local_test

import (
	"bufio"
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func TestASiteVanishesAndReturns(t *testing.T) {
	c, err := start(t, local.Options{Dir: t.TempDir(), Network: wan.Reference})
	if err != nil {
		t.Fatal(err)
	}
	var leaders []protocol.Node // which leave out any node that takes a second to answer
	eventually(t, "both groups showed a leader", func() bool { leaders = c.Leaders(t.Context()); return len(leaders) == 2 })
	site := leaders[0].Site
	lost := c.At(site)
	alive := c.Usage(lost...)

	heal := c.WAN.Isolate(wan.Sites(site))
	c.Kill(lost...)
	if dead := c.Usage(lost...); alive.ResidentBytes == 0 || dead.ResidentBytes != 0 || dead.CPU == 0 || dead.CPU < alive.CPU {
		t.Errorf("usage was %+v alive and %+v dead: want the memory gone and the CPU time kept", alive, dead)
	}
	eventually(t, "other sites led both groups", func() bool { return len(c.Leaders(t.Context())) == 2 })

	heal()
	if err := c.Restart(lost...); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := c.WaitReady(ctx); err != nil {
		t.Fatal(err)
	}
	c.Stop(shardE)
	if c.Running(shardE) || len(c.Crashes()) > 0 {
		t.Errorf("after a stop: running = %t, crashes = %v", c.Running(shardE), c.Crashes())
	}
}

func TestADirectoryCarriesOnButRunsOnlyOnce(t *testing.T) {
	prepared := 0
	options := local.Options{Dir: t.TempDir(), Prepare: func(*cluster.Cluster) error { prepared++; return nil }}
	first, err := start(t, options)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := start(t, options); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Errorf("a second start beside the first gave %v", err)
	}
	first.Close()
	second, err := start(t, options)
	if err != nil {
		t.Fatal(err)
	}
	if !first.Fresh || second.Fresh || prepared != 1 || first.Config.Genesis.Digest() != second.Config.Genesis.Digest() {
		t.Errorf("fresh = %t then %t, prepared %d times: want one cluster, prepared once", first.Fresh, second.Fresh, prepared)
	}
}

func TestAFailedStartSaysWhy(t *testing.T) {
	options := local.Options{Dir: t.TempDir(), Prepare: func(*cluster.Cluster) error { return errors.New("interrupted") }}
	for _, want := range []string{"interrupted", "never finished"} {
		if _, err := start(t, options); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	options = local.Options{Dir: t.TempDir(), Prepare: func(c *cluster.Cluster) error { return os.Remove(c.DataDir(shardE) + "/../credential.pem") }}
	if _, err := start(t, options); err == nil || !strings.Contains(err.Error(), "shard-0-e ended by itself") || !strings.Contains(err.Error(), "credential.pem") {
		t.Errorf("got %v, want the node's own complaint", err)
	}
}

// The first try is cut short just before it writes the cluster file, or just after.
func TestAStartThatWasInterruptedIsMadeAfresh(t *testing.T) {
	for _, keepFile := range []bool{false, true} {
		dir := t.TempDir()
		start(t, local.Options{Dir: dir, Prepare: func(*cluster.Cluster) error { return errors.New("interrupted") }})
		if !keepFile {
			os.Remove(dir + "/" + cluster.FileName)
		}
		c, err := start(t, local.Options{Dir: dir})
		if err != nil || !c.Fresh {
			t.Fatalf("got %v", err)
		}
		c.Close()
	}
}

func TestNoNodeOutlivesAKilledParent(t *testing.T) {
	dir := t.TempDir()
	parent := exec.CommandContext(t.Context(), os.Args[0])
	parent.Env = append(os.Environ(), parentVariable+"="+dir)
	out, _ := parent.StdoutPipe()
	if err := parent.Start(); err != nil {
		t.Fatal(err)
	}
	if line, _ := bufio.NewReader(out).ReadString('\n'); line != "<nil>\n" {
		t.Fatalf("the parent said %q", line)
	}
	nodes := func() int {
		list, err := exec.Command("ps", "-A", "-ww", "-o", "args").Output()
		if err != nil {
			t.Fatal(err)
		}
		return strings.Count(string(list), "node --cluster "+dir)
	}
	if got := nodes(); got != 25 {
		t.Fatalf("%d nodes are running, want 25", got)
	}
	parent.Process.Kill()
	parent.Wait()
	eventually(t, "every node exited, the paused one too", func() bool { return nodes() == 0 })
}
