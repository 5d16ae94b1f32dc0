//go:build nextlevel

package env

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// The release before would hang up on it.
func TestNextLevelMessageIsNotSentBelowItsLevel(t *testing.T) {
	clock := new(setClock)
	s, greeting := NewSender(clock), []byte{byte(protocol.KindNextGreeting)}
	s.Send(protocol.Node{}, greeting)
	s.SetLevel(release.Newest)
	if s.Send(protocol.Node{}, greeting); clock.sent != 0 {
		t.Error("it was sent too soon")
	}
	clock.now += levelNotice
	if s.Send(protocol.Node{}, greeting); clock.sent != 1 {
		t.Error("it was never sent")
	}
}
