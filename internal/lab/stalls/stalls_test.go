//go:build stalls

package stalls

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// run runs a command from the repository's root, and returns its lines of output.
func run(t *testing.T, command ...string) []string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Dir, cmd.Stderr = "../../..", t.Output()
	cmd.Env = append(os.Environ(), fmt.Sprint("NAMESPACE=kestrel", os.Getpid()))
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	t.Logf("%s", output)
	return strings.Split(strings.TrimSpace(string(output)), "\n")
}

// script returns the path of a script, and lets its test run beside the others.
func script(t *testing.T, name string) string {
	t.Parallel()
	return filepath.Join("internal/lab/stalls/testdata", name)
}

// runWithPrograms runs a script that takes a directory of programs and a new one for its cluster.
func runWithPrograms(t *testing.T, name string, args ...string) []string {
	path, dir := script(t, name), t.TempDir()
	run(t, "go", "build", "-o", dir, "./cmd/kestrel", "./cmd/kestrel-lab")
	return run(t, slices.Concat([]string{path, dir, filepath.Join(dir, "cluster")}, args)...)
}

// decode fails unless a line of JSON has all of some figures.
func decode(t *testing.T, line string, names ...string) map[string]float64 {
	t.Helper()
	var report map[string]any
	if err := json.Unmarshal([]byte(line), &report); err != nil {
		t.Fatalf("%q: %v", line, err)
	}
	figures := map[string]float64{}
	for _, name := range names {
		figure, found := report[name].(float64)
		if !found {
			t.Fatalf("the report lacks %s: %s", name, line)
		}
		figures[name] = figure
	}
	return figures
}

// Each of these scripts says what it does, and judges the result itself.
func TestPaymentsSettleBesideAFault(t *testing.T) {
	t.Parallel()
	for _, name := range []string{
		"jumbo-black-hole", "thin-source", "one-shard-out-of-reach", "late-and-half-cut", "restart-beside-a-late-site", "empty-file",
		"breaking-connections",
	} {
		t.Run(name, func(t *testing.T) { run(t, script(t, name)) })
	}
}

func TestABurstEvictsNobody(t *testing.T) {
	lines := runWithPrograms(t, "burst.sh")
	if longest := decode(t, lines[0], "max_ms")["max_ms"]; longest > 3000 || lines[1] != "evictions: 0" {
		t.Error("want no eviction, and no wait over 3 s")
	}
}

func TestAProviderWithAThinUplinkRecoversFromAnOutage(t *testing.T) {
	// The script's outage begins after 15 s, and it measures the link every 5 s.
	const outageAt, outage, recovery, sample = 15, 25, 60, 5
	lines := runWithPrograms(t, "thin-uplink.sh", "60", "8000", fmt.Sprint(outage), "150")
	if report := decode(t, lines[0], "unanswered", "wrong_answers"); report["unanswered"]+report["wrong_answers"] > 0 {
		t.Error("want every payment answered, and rightly")
	}
	_, samples, _ := strings.Cut(lines[1], ":")
	var mbit []int
	for text := range strings.FieldsSeq(samples) {
		n, err := strconv.Atoi(text)
		if err != nil {
			t.Fatal(err)
		}
		mbit = append(mbit, n)
	}
	usual := slices.Max(mbit[:outageAt/sample])
	if later := slices.Max(mbit[(outageAt+outage+recovery)/sample:]); later > usual*5/4 {
		t.Errorf("a minute after the outage the provider still sent %d Mbit/s, where %d is usual", later, usual)
	}
}
