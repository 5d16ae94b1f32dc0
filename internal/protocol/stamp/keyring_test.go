package stamp

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestAnAnnouncementHasTheKeyAskedForAndIsNotTakenForOne(t *testing.T) {
	checker, old := protocol.Node{Role: protocol.Checker}, &heldKey{Key: Key{1}}
	k := Keyring{slots: []slot{{checker: checker, nonce: 7, key: old}}, byName: map[protocol.Node]int{checker: 0}}
	if k.Take(checker, &protocol.Key{}); k.slots[0].key != old || !k.Wants() {
		t.Fatal("the announcement replaced the key, or was ignored")
	}
	k.Ask(time.Second, func(_ protocol.Node, m protocol.Message) {
		k.Take(checker, &protocol.Key{Nonce: m.(*protocol.KeyAsk).Nonce, Secret: Key{2}})
	})
	if k.slots[0].key.Key != (Key{2}) {
		t.Error("the new key has not come")
	}
}

// Bug 1901. A validator of release 1bac1a95 passes on a checker's stamp, but not the tail that it covers.
func TestAStampIsNotCalledWrongForLackOfItsTail(t *testing.T) {
	checker, sealer := protocol.Node{Role: protocol.Checker}, (&Key{1}).NewSealer()
	k := Keyring{slots: []slot{{checker: checker, key: &heldKey{Key: Key{1}}}}, byName: map[protocol.Node]int{checker: 0}}
	k.publish()
	swap := protocol.Swap{Ref: protocol.Ref{Tail: protocol.Tail{1}}, Inputs: []protocol.Hash{{2}}}
	swap.Stamp = protocol.NewStamp(checker, sealer.Seal(&swap))
	for tail, want := range map[protocol.Tail]Verdict{{1}: Good, {2}: Wrong, {}: Unknown} {
		if swap.Tail = tail; k.Check(&swap) != want {
			t.Errorf("with the tail %x the verdict is %d, want %d", tail, k.Check(&swap), want)
		}
	}
}
