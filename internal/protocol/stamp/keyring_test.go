package stamp

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestAnAnnouncementHasTheKeyAskedForAndIsNotTakenForOne(t *testing.T) {
	checker, old := protocol.Node{Role: protocol.Checker}, (&Key{1}).NewSealer()
	k := Keyring{slots: []slot{{checker: checker, nonce: 7, sealer: old}}, byName: map[protocol.Node]int{checker: 0}}
	if k.Take(checker, &protocol.Key{}); k.slots[0].sealer != old || !k.Wants() {
		t.Fatal("the announcement replaced the key, or was ignored")
	}
	k.Ask(time.Second, func(_ protocol.Node, m protocol.Message) {
		k.Take(checker, &protocol.Key{Nonce: m.(*protocol.KeyAsk).Nonce, Secret: Key{2}})
	})
	if k.slots[0].sealer.name != (&Key{2}).NewSealer().name {
		t.Error("the new key has not come")
	}
}
