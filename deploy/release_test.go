//go:build privileged

package deploy

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
)

// cannotRun is the exit code of hosts_test.sh on a machine that refuses what it needs.
const cannotRun = 77

// It tests the commit that is checked out, since that is what a release is built from.
func TestTheReleaseInstallsAsThePageSays(t *testing.T) {
	dir := t.TempDir()
	repository, _ := filepath.Abs("..")
	run := func(t *testing.T, script string) []byte {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), "bash", "-ec", script)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "REPOSITORY="+repository, "TARGET=linux/"+runtime.GOARCH)
		output, err := cmd.CombinedOutput()
		if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == cannotRun {
			t.Skipf("%s", output)
		} else if err != nil {
			t.Fatalf("%s: %v\n%s", script, err, output)
		}
		return output
	}
	run(t, `git clone -q "file://$REPOSITORY" kestrel
		git -C kestrel tag v1.998.0; DIST=first kestrel/deploy/release $TARGET
		(umask 077; TZ=Asia/Tokyo DIST=again kestrel/deploy/release $TARGET)
		cmp first/SHA256SUMS again/SHA256SUMS; (cd first; sha256sum -c SHA256SUMS)
		git -C kestrel tag v1.999.0; DIST=second kestrel/deploy/release $TARGET`)

	t.Run("archive", func(t *testing.T) {
		run(t, `tar -xzf first/kestrel_*_linux_*.tar.gz; kestrel_*/kestrel demo --duration 1s >said; grep "The audit balances" said`)
	})
	t.Run("clone and import", func(t *testing.T) {
		page, _ := os.ReadFile("../docs/installing.md")
		blocks := regexp.MustCompile("(?s)```sh\n(go mod edit.*?)```.*```go\n(.*?)```").FindSubmatch(page)
		if err := errors.Join(os.Mkdir(dir+"/bank", 0o700), os.WriteFile(dir+"/bank/main.go", blocks[2], 0o600)); err != nil {
			t.Fatal(err)
		}
		// With the release's flags, nothing is compiled again.
		output := run(t, `export CGO_ENABLED=0 GOFLAGS=-trimpath
			GOBIN=$PWD/bin go -C kestrel install ./cmd/kestrel
			(cd bank; go mod init bank; `+string(blocks[1])+` go build)
			bin/kestrel demo --dir demo >said & trap "kill $!; wait" EXIT
			until grep -q Ctrl-C said; do kill -0 $!; sleep 0.1; done; grep "The audit balances" said
			cd demo; ../bank/bank`)
		if !bytes.Contains(output, []byte("Pay to kes")) {
			t.Errorf("the program said %s", output)
		}
	})
	t.Run("five hosts under systemd", func(t *testing.T) {
		t.Logf("%s", run(t, `mkdir hosts; timeout 15m "$REPOSITORY/deploy/hosts_test.sh" $PWD/hosts $PWD/first/*.deb $PWD/second/*.deb`))
	})
}
