//go:build long || tooling

package wan

import (
	"testing"
	"time"
)

func TestALongCutLosesWhatItHeld(t *testing.T) {
	b := newTestbed(t, None)
	near, far := b.connect(shardA)
	heal := b.Isolate(Nodes(shardE))
	near.Write([]byte("lost"))
	time.Sleep(giveUpAfter + time.Second)
	heal()
	expect(t, far, "the end")
}
