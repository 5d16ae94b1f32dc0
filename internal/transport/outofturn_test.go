package transport

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"kestrel.example/kestrel/internal/protocol"
)

func TestALinkEndsIfThePieceThatItAwaitsIsBehindTooManyOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReceiver(1, shardA, shardB, func(protocol.Node, []byte) { t.Error("a frame was delivered") })
		var err error
		for p := (piece{sequence: 1, body: make([]byte, maxPieceBytes)}); err == nil; p.sequence++ {
			err = r.put(p)
		}
		if !errors.Is(err, net.ErrClosed) {
			t.Error(err)
		}
	})
}
