package transport

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

func TestAnOpenLinkCarriesNothingOnceItsCertificateHasExpired(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		const lifetime = 10 * time.Second
		b := newTestbed(t)
		brief := must(must(pki.LoadAuthority(b.cluster.AuthorityPath())).IssuingFor(lifetime).IssueNode(validatorA, 0, "127.0.0.1"))
		from, to := b.start(validatorA, func(t *Transport) { t.config.Credential = brief }), b.start(coordinatorA)
		frame := protocol.Encode(&protocol.Submit{})
		for ; !time.Now().After(brief.Expires); time.Sleep(lifetime/7 + 1) {
			from.Send(coordinatorA, frame)
			to.expect(validatorA, frame)
		}
		from.Send(coordinatorA, frame)
		if time.Sleep(patience); len(to.received) > 0 {
			t.Error("a frame was delivered after the expiry")
		}
	})
}
