package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/checker"
	"kestrel.example/kestrel/internal/validator/intake"
)

// test sends test payments, and names the ways on which they did not settle before ctx ended.
func (v *validatorRole) test(ctx context.Context, mostShards int, expiry int64) (failed []string) {
	if lead := v.ClockLead(); lead > 0 { // the caller went by the hosts' clocks
		expiry = time.Now().Add(lead).Unix() + v.Cluster.Genesis.AdmissionWindowSeconds/2
	}
	maker := checker.TestMaker{Network: v.Cluster.Genesis.Network, Issuer: v.Cluster.Genesis.Issuer(), Keys: v.keys, FirstShard: int(v.Self.Group)}
	maker.Owners, maker.Homes = v.Placement()
	payments := maker.Make(mostShards, expiry)
	answers, answered := make([]atomic.Int32, len(payments)), make(chan struct{}, len(payments))
	for i, p := range payments {
		reply := func(_ int, a protocol.Answer) {
			answers[i].Store(int32(a))
			answered <- struct{}{}
		}
		v.loop.do(func() { v.submitTest(p, reply) })
	}
	for range payments {
		select {
		case <-answered:
		case <-ctx.Done():
		}
	}
	for i, p := range payments {
		what := "no answer"
		switch answer := protocol.Answer(answers[i].Load()); answer {
		case protocol.InputAbsent:
			continue
		case 0:
		case protocol.Unstamped:
			what = "no stamp from a checker"
		default:
			what = api.Result{Reason: intake.Reasons[answer]}.String()
		}
		failed = append(failed, fmt.Sprintf("coordinator-%d with shard-%d (%s)", p.Coordinator, p.Shard, what))
	}
	return failed
}

// submitTest runs on the loop. A test payment needs a stamp like any other.
func (v *validatorRole) submitTest(p checker.TestPayment, reply func(int, protocol.Answer)) {
	v.Checkers().Stamp([][]byte{p.Raw}, nil, 1, func(stamps []protocol.Stamp) {
		if stamps != nil {
			p.Swap.Stamp = stamps[0]
		}
		v.Submit([]protocol.Swap{p.Swap}, reply, nil)
	})
}
