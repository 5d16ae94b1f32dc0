package money

import "testing"

func TestSteeringChoosesTheSiteAndChangesOnlyTheNonce(t *testing.T) {
	for try := range 100 {
		p := Payment{Expiry: int64(try), Nonce: ^uint64(0), Inputs: make([]Coin, 1)}
		p.Inputs[0].Owner = PublicKey{1}.Owner()
		before, site := p, try%Sites
		ref := p.Steer(site)
		if before.Nonce = p.Nonce; ref != before.Ref() || p.ID().Site() != site {
			t.Fatalf("steered to site %d, it has site %d and ref %v", site, p.ID().Site(), ref)
		}
	}
}
