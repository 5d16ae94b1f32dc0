package local_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/timing"
)

// Bug 162. The two frozen replicas look like far ones whose connections have yet to open. A slow machine only lengthens the wait.
func TestARealPollGivesSilentPeersTimeToConnect(t *testing.T) {
	c, err := start(t, local.Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	c.Pause(shardE.At(0), shardE.At(1))
	c.Kill(shardE)
	recoveries := func() int {
		log, err := os.ReadFile(c.LogPath(shardE))
		if err != nil {
			t.Fatal(err)
		}
		return strings.Count(string(log), `"recovered"`)
	}
	before, began := recoveries(), time.Now()
	if err := c.Restart(shardE); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the replica recovered", func() bool { return recoveries() > before })
	if took := time.Since(began); took < timing.LongestRoundTrip {
		t.Errorf("the poll ended after %v, before a dial to a far peer could have", took)
	}
}
