//go:build privileged && linux

package cli

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/wallet"
)

func TestAWalletThatIsZeroedBeneathThePageCacheMendsItself(t *testing.T) {
	const blockBytes = 4096
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	run := func(name string, args ...string) string {
		t.Helper()
		said, err := exec.Command(name, args...).Output()
		check(err)
		return string(said)
	}
	image, dir := filepath.Join(t.TempDir(), "image"), t.TempDir()
	run("mkfs.ext4", "-q", "-b", strconv.Itoa(blockBytes), image, "64M")
	run("mount", "-o", "loop", image, dir)
	defer run("umount", "--lazy", dir)
	command := func(args ...string) error {
		return execute(t.Context(), "", io.Discard, append(args, "--wallet", filepath.Join(dir, "store"))...)
	}
	check(command("wallet", "create", "--no-passphrase", "--cluster", filepath.Join(initTrial(t), cluster.FileName)))
	check(command("wallet", "status"))
	run("mount", "-o", "remount,ro", dir) // so that debugfs finds the files without the journal
	run("mount", "-o", "remount,rw", dir)

	device, err := os.OpenFile(image, os.O_WRONLY, 0)
	check(err)
	defer device.Close()
	for _, name := range []string{"store", wallet.DefaultMirror("store")} {
		for _, word := range strings.Fields(run("debugfs", "-R", "blocks /"+name, image)) {
			block, err := strconv.ParseInt(word, 10, 64)
			check(err)
			_, err = device.WriteAt(make([]byte, blockBytes), block*blockBytes)
			check(err)
		}
	}
	if err := command("wallet", "status"); !errors.Is(err, wallet.ErrMended) {
		t.Errorf("with both files zeroed: %v", err)
	}
	run("umount", dir)
	run("mount", "-o", "loop", image, dir)
	check(command("wallet", "status"))
}
