//go:build findings

package gateway

import (
	"net"
	"testing"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

func TestNoNewCoinIsMadeUnderAReplacedCoinKey(t *testing.T) {
	r, l := newRig(t), must(net.Listen("tcp", "127.0.0.1:0"))
	keys, _, err := r.cluster.AddCoinKey(r.cluster.OfflineDir(), 1)
	must(0, err)
	r.changeMap(func(m *clustermap.Map) error { m.Topology.CoinKeys = keys.Later(); return nil })
	config := r.config
	config.Keys = keys.Following(func() protocol.CoinKeys { return r.cluster.Map().Topology.CoinKeys })
	go New(config).Serve(t.Context(), l)
	r.url = "https://" + l.Addr().String()
	if got := must(submit(t.Context(), r.provider(), r.payment().Encode())); got.Answer == api.Answer_ANSWER_CONFIRMED {
		t.Error("version 1 is in use, and a new coin of version 0 was confirmed")
	}
}
