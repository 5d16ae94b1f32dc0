package node

import (
	"context"
	"runtime"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/validator/checker"
	"kestrel.example/kestrel/internal/validator/verify"
	"kestrel.example/kestrel/money"
)

// StampKeyPurpose names the key that a checker derives from its credential.
const StampKeyPurpose = "kestrel/1/stamp"

type checkerRole struct {
	*checker.Checker
	*node
	coinKeys protocol.CoinKeys
}

func (n *node) openChecker(context.Context) (role, error) {
	keys, err := n.Cluster.CoinKeys(n.Self)
	if err != nil {
		return nil, err
	}
	config := checker.Config{Self: n.Self, CoinKeys: keys.Later()}
	if config.Key, err = n.credential.DeriveKey(StampKeyPurpose); err != nil {
		return nil, err
	}
	for range runtime.GOMAXPROCS(0) {
		config.Verifiers = append(config.Verifiers, checker.VerifierOf(verify.NewChecker(n.Cluster.Genesis.Network, n.Cluster.Genesis.Issuer(), keys)))
	}
	return checkerRole{checker.New(n.loop, config), n, keys.Later()}, nil
}

func (r checkerRole) follow(m *clustermap.Map) { r.SetTopology(&m.Topology) }

func (r checkerRole) report() health.Report {
	counts := ask(r.loop, r.Report)
	counts.VerifiersDisagreed = money.VerifiersDisagreed()
	return health.Report{Node: r.Self, Ready: true, Clock: time.Now(), Checker: &counts, CoinKeys: r.coinKeys, Stages: []health.StageWaits{r.loop.holdUps.waits()}}
}

// serve has the coordinators ask for the key again, since a new credential changes it. A follower would else learn of that only when it came to lead.
func (r checkerRole) serve(ctx context.Context) error {
	for pause := time.Duration(0); pause <= timing.Failover && sleep.For(ctx, pause); pause += timing.Repeat {
		r.loop.do(func() { r.AnnounceKey(r.Cluster.NodesOf(protocol.Coordinator)) })
	}
	<-ctx.Done()
	time.Sleep(lingerTime) // validators that stop with us still need stamps for the payments that they have taken
	return nil
}
