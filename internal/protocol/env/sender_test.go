package env

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

type setClock struct {
	Env
	now  time.Duration
	sent int
}

func (c *setClock) Now() time.Duration         { return c.now }
func (c *setClock) Send(protocol.Node, []byte) { c.sent++ }

func TestASenderBeginsFiveSecondsAfterTheLevelRises(t *testing.T) {
	clock := new(setClock)
	s := NewSender(clock)
	want := func(at time.Duration, level release.Level) {
		t.Helper()
		if clock.now = at; NewSender(s).Level() != level {
			t.Errorf("at %v it sends at level %d, want %d", at, s.Level(), level)
		}
	}
	s.SetLevel(1) // as a process starts
	want(0, 1)
	s.Send(protocol.Node{}, s.Encode(new(protocol.Probe)))
	want(time.Minute, 1)
	s.SetLevel(2)
	want(time.Minute+5*time.Second-1, 1)
	s.SetLevel(2) // another version of the map
	want(time.Minute+5*time.Second, 2)
	s.SetLevel(0)
	want(time.Hour, 2)
}
