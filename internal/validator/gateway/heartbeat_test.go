package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/clustermap"
)

func TestAStreamRespondsAsSoonAsItHasPromisedAndNoSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHeartbeat()
		expect := func(what string, least, most time.Duration, answers int, quiet bool) {
			t.Helper()
			began := time.Now()
			<-h.timer.C
			if took := time.Since(began); took < least || took > most || h.noteResponse(answers, time.Now()) != quiet {
				t.Errorf("%s: a response after %v, or one that is wrong about being quiet", what, took)
			}
		}
		const usual, quiet, idle = api.HeartbeatInterval, api.QuietHeartbeatInterval, api.IdleHeartbeatInterval
		expect("at first", 0, usual, 0, false)
		h.noteMessage(true, 0)
		expect("once it is asked to be quiet", 0, usual, 0, true)
		expect("idle", idle/2, idle, 0, true)
		h.noteMessage(true, 2)
		expect("with payments", 2*usual, quiet, 1, true)
		expect("with one left", 2*usual, quiet, 1, true)
		expect("idle again", idle/2, idle, 0, true)
		h.noteMessage(true, 0)
		h.noteMessage(true, 1)
		expect("tested", 0, 0, 1, true)
		h.noteMessage(false, 1)
		expect("no longer quiet", 0, 0, 1, false)
		expect("as at first", 0, usual, 0, false)
	})
}

func TestAQuietStreamTellsOfANewMap(t *testing.T) {
	r := newRig(t)
	stream := r.provider().SubmitStream(t.Context())
	must(0, stream.Send(&api.SubmitStreamRequest{Quiet: true}))
	for !must(stream.Receive()).Quiet {
	}
	r.changeMap(func(*clustermap.Map) error { return nil })
	if response := must(stream.Receive()); response.MapVersion != r.cluster.Map().Version || time.Since(time.Unix(response.ServerTime, 0)) > time.Minute {
		t.Errorf("with version %d it says %v", r.cluster.Map().Version, response)
	}
}

func TestPoolsHoldTenThousandProvidersInFourGiB(t *testing.T) {
	p := newPools()
	p.fit(4 << 30)
	for i := range 10_000 {
		if a := newAccount(""); !p.multiplexed.Take(&a.multiplexed, 1) || !p.streams.Take(&a.streams, 1) || i >= p.portLimits(nil).Admitted {
			t.Fatalf("provider %d is refused", i)
		}
	}
}
