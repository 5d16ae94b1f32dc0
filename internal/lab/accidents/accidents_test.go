//go:build stalls

package accidents

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/lab/seed"
)

// scenes lists each script with the variables that choose its form, longest first.
var scenes = [][]string{
	{"reverted-disk"},
	{"reverted-disk", "REBOOT=1"},
	{"reverted-disk", "AWAY=down"},
	{"reverted-disk", "AWAY=down", "REBOOT=1"},
	{"reverted-disk", "DURABLE=1", "REBOOT=1"},
	{"cloned-machine"},
	{"cloned-machine", "JOINED=1"},
	{"cloned-machine", "DURABLE=1", "JOINED=1"},
	{"standby-from-backup"},
	{"missing-mounts"},
	{"three-stale", "FORM=unmounted"},
	{"three-stale", "FORM=unproven"},
	{"seeded-move"},
	{"late-mount", "LATE=0.06"},
	{"late-mount", "LATE=2"},
}

func TestAnAccidentCostsNoPayment(t *testing.T) { play(t, scenes) }

// Each scene says what it does, and judges the result itself.
func play(t *testing.T, scenes [][]string) {
	programs := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", programs, "../../../cmd/...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for _, scene := range scenes {
		t.Run(strings.Join(scene, ","), func(t *testing.T) {
			t.Parallel()
			cmd := exec.CommandContext(t.Context(), filepath.Join("testdata", scene[0]), filepath.Join(programs, "kestrel"))
			cmd.Env = append(os.Environ(), "PATH="+programs+":"+os.Getenv("PATH"), fmt.Sprint("KESTREL_SEED=", seed.Next()))
			cmd.Env = append(cmd.Env, scene[1:]...)
			output, err := cmd.CombinedOutput()
			if t.Logf("%s", output); err != nil {
				t.Error(err)
			}
		})
	}
}
