//go:build privileged && linux

package wallet_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"kestrel.example/kestrel/wallet"
)

func TestRootLeavesAWalletsFilesToItsUser(t *testing.T) {
	const user, group = 1234, 5678
	path, _ := copiesFromBeforeMirrors(t)
	check(os.Chown(path, user, group))
	wantOwner := func(after string) {
		for _, file := range must(filepath.Glob(filepath.Join(filepath.Dir(path), "*"))) {
			if s := must(os.Stat(file)).Sys().(*syscall.Stat_t); s.Uid != user || s.Gid != group {
				t.Fatalf("after %s, %s belongs to %d:%d", after, file, s.Uid, s.Gid)
			}
		}
	}
	check(open(t, path).Close())
	wantOwner("the first mirror")
	for file, bucket := range map[string]string{path: "data", wallet.DefaultMirror(path): "log"} {
		spoil(file, bucket)
		wantErrorIs(t, errorOf(wallet.Open(path, wallet.Options{})), wallet.ErrMended)
		check(open(t, path).Close())
		wantOwner("mending " + file)
	}
	check(open(t, path).store.ChangePassphrase("secret"))
	wantOwner("a new passphrase")
}
