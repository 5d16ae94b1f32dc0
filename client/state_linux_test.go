package client_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/memnet"
)

// Bug 900.
func TestAProgramWhoseHomeWillBeLostSendsOnlyWhatIsKept(t *testing.T) {
	home, err := os.MkdirTemp("/dev/shm", "kestrel-home")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { os.RemoveAll(home) })
	if mounts, _ := os.ReadFile("/proc/self/mounts"); !bytes.Contains(mounts, []byte(" /dev/shm tmpfs ")) {
		t.Skip("/dev/shm is not in memory")
	}
	t.Setenv("HOME", home)
	for _, named := range []string{"", home} {
		t.Setenv("XDG_STATE_HOME", named)
		memnet.Run(t, func(t *testing.T) {
			_, config := start(t)
			config.StateDir = ""
			c := dial(t, config)
			if r, err := c.Submit(t.Context(), retail); errors.Is(err, client.ErrJournal) != (named == "") || r.Confirmed() != (named != "") {
				t.Errorf("with XDG_STATE_HOME=%q, a payment that its caller does not keep got %v, %v", named, r, err)
			}
			if r, err := c.Submit(client.WithKeptPayments(t.Context()), retail); !r.Confirmed() {
				t.Errorf("a payment that its caller keeps got %v, %v", r, err)
			}
		})
	}
}
