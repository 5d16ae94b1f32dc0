package gateway

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/money"
)

// replaceCoinKey gives the rig a gateway that has known version 1 for some time.
func (r *rig) replaceCoinKey(ago time.Duration) {
	keys, _, err := r.cluster.AddCoinKey(r.cluster.OfflineDir(), 1)
	must(0, err)
	r.changeMap(func(m *clustermap.Map) error { m.Topology.CoinKeys = keys.Later(); return nil })
	config, l := r.config, must(net.Listen("tcp", "127.0.0.1:0"))
	config.Keys = keys.Following(func() protocol.CoinKeys { return r.cluster.Map().Topology.CoinKeys })
	g := New(config)
	g.keyChanges.since = []time.Time{time.Now().Add(-ago)}
	var serving sync.WaitGroup
	serving.Go(func() { g.Serve(r.Context(), l) })
	r.Cleanup(serving.Wait)
	r.Gateway, r.url = g, "https://"+l.Addr().String()
}

func (r *rig) paymentUnder(version uint8) *money.Payment {
	p := r.payment()
	p.Outputs[0].KeyVersion, p.Signatures = version, nil
	p.Sign(payer)
	return p
}

func (r *rig) expect(what string, p *money.Payment, want api.Reason) {
	r.Helper()
	if got := must(submit(r.Context(), r.provider(), p.Encode())).Reason; got != want {
		r.Errorf("%s got %v, want %v", what, got, want)
	}
}

func TestNoNewCoinIsMadeUnderAReplacedCoinKey(t *testing.T) {
	r := newRig(t)
	earlier := r.paymentUnder(0)
	r.expect("a payment before the change", earlier, api.Reason_REASON_SETTLED)
	r.replaceCoinKey(2 * oldKeyGrace)
	r.expect("a new coin of version 0", r.paymentUnder(0), api.Reason_REASON_KEY_VERSION_NOT_IN_USE)
	r.expect("a spend of an old coin", r.paymentUnder(1), api.Reason_REASON_SETTLED)
	r.expect("a copy of the earlier payment", earlier, api.Reason_REASON_SETTLED)
	r.expect("a payment like a wallet's mark", r.split(1, 1), api.Reason_REASON_SETTLED)
	r.changeMap(func(m *clustermap.Map) error { m.Topology.Level = release.Stamps; return nil })
	r.expect("a new coin of version 0 beside the last release", r.paymentUnder(0), api.Reason_REASON_SETTLED)
}

func TestAPaymentThatWasSignedBeforeANewCoinKeySettles(t *testing.T) {
	r := newRig(t)
	r.replaceCoinKey(time.Minute)
	r.expect("it", r.paymentUnder(0), api.Reason_REASON_SETTLED)
}

func TestAQuestionThatLacksItsKeyVersionIsNotAnsweredAbsent(t *testing.T) {
	r := newRig(t)
	r.replaceCoinKey(0)
	p := r.paymentUnder(1)
	r.expect("the payment", p, api.Reason_REASON_SETTLED)
	for fields, want := range map[string]string{
		`"value": 5`:                     `"keyVersion" is missing`,
		`"value": 5, "keyVersion": null`: `"keyVersion" is missing`,
		`"value": 5, "keyVersion": 1`:    "COIN_STATE_UNSPENT",
		`"value": 5, "keyVersion": 0`:    "COIN_STATE_ABSENT",
		`"value": 5, "key_version": "0"`: "COIN_STATE_ABSENT",
		`"value": 6, "keyVersion": 1`:    "COIN_STATE_ABSENT",
	} {
		question := fmt.Sprintf(`{"coins": [{"payment": "%s", "index": 0, "owner": "%s", %s}]}`, p.ID(), payer.Owner(), fields)
		response := must(r.as(protocol.Provider).Post(r.url+apiconnect.ProviderServiceCoinsProcedure, "application/json", strings.NewReader(question)))
		if answer := wholeAnswer(response); !strings.Contains(answer, want) {
			t.Errorf("with %s the answer is %s", fields, answer)
		}
	}
}
