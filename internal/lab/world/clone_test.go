package world

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A naming is a directory that knows every sender by one name.
type naming struct{ name protocol.Node }

func (*naming) Find(*Host, protocol.Node) *Host             { return nil }
func (n *naming) Identify(_, _ *Host) (protocol.Node, bool) { return n.name, true }

// Bug 1349. Any other host must get such a frame, so that its refusal fails the run.
func TestOnlyACloneLosesAFrameUnderItsOwnName(t *testing.T) {
	w, original, _ := pair(t, 1)
	cloned := &pinger{peer: b, next: time.Hour}
	clone := w.Host(a).Clone(func(e env.Env, _ storage.FS) (env.Process, error) {
		cloned.Env = e
		return cloned, nil
	})
	if err := clone.Start(); err != nil {
		t.Fatal(err)
	}
	for _, name := range []protocol.Node{a, b} {
		w.Directory, original.got, cloned.got = &naming{name}, 0, 0
		for _, h := range []*Host{w.Host(a), clone} {
			h.Do(func() { h.life.receive(w.Host(b), []byte{1}) })
		}
		if original.got != 1 || (cloned.got == 1) != (name != a) {
			t.Errorf("of one frame under the name %v, the original got %d and its clone %d", name, original.got, cloned.got)
		}
	}
}
