package cli

import (
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
)

// Bug 2501. The manual asks for a copy of offline/ after `authority begin`. In that, the key that later issues is still named as the next.
func TestTheCopyOfOfflineFromARotationsFirstStepStaysGood(t *testing.T) {
	f := newFounded(t)
	next, err := cluster.NextAuthority("offline", f.trust, pki.DefaultLifetime)
	f.check(err)
	finished := f.trust.Begin(next).Reissue().Finish()
	f.write("ca.pem", string(finished.PEM()))

	c, err := cluster.Load("cluster.toml")
	f.check(err)
	issuer, err := loadAuthority(c, "")
	if f.check(err); issuer.ID() != next.ID() {
		t.Errorf("`credential issue` takes the retired authority %s", issuer.ID())
	}

	_, err = cluster.NextAuthority("offline", finished, pki.DefaultLifetime)
	f.check(err)
	if _, err := cluster.IssuingAuthority("offline", finished); err != nil {
		t.Errorf("the next rotation has destroyed the key in service: %v", err)
	}
}
