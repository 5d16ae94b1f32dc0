package admin

import (
	"context"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// expiryLogInterval is the time between a node's warnings of an expiry.
const expiryLogInterval = time.Hour

func (p Port) certificates() *health.Certificates {
	c := &health.Certificates{Issuer: string(p.Credential.Issuer), IssuerExpires: p.Credential.IssuerExpires, Callers: p.Cluster.Uses().All()}
	if p.Credential.Role == protocol.Coordinator {
		c.ProofKey = p.Credential.ProofKey()
	}
	for _, id := range p.Credential.Active() {
		c.Trusted = append(c.Trusted, string(id))
	}
	if saved := p.Cluster.SavedMap(); saved != nil {
		for _, signature := range saved.Signatures {
			c.MapIssuers = append(c.MapIssuers, string(pki.IssuerOf(signature.Certificate)))
		}
	}
	c.MapIssuers = slices.Compact(slices.Sorted(slices.Values(c.MapIssuers)))
	return c
}

// warnOfExpiry logs what the status would say. Once the certificate has expired, nobody can ask for that.
func (p Port) warnOfExpiry(ctx context.Context) {
	self, _ := p.Credential.Node()
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		pause = expiryLogInterval
		if err := p.Credential.CheckExpiry(); err != nil {
			p.Log.Error("this node can open no more connections", "error", err)
			continue
		}
		for _, problem := range health.Expiries(health.Report{Node: self, Clock: time.Now(), CertificateExpires: p.Credential.Expires, Certificates: p.certificates()}) {
			p.Log.Warn(problem.What, "remedy", problem.Remedy)
		}
		pause = min(pause, time.Until(p.Credential.Expires)+time.Millisecond)
	}
}
