package money_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"testing"

	"kestrel.example/kestrel/money"
)

func TestTrapsE2AndE3AProofNeedsTwoSitesInServiceAndNoLaterLoss(t *testing.T) {
	ref, keys := transfer3().Ref(), money.ProofKeys{Network: network, Restores: []money.Expiries{{From: expiry, Before: expiry + 1}, {From: 0, Before: expiry}}}
	var signers []*ecdsa.PrivateKey
	for i := range 6 { // two coordinators at each of three sites
		if signers = append(signers, sure(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))); i == 5 {
			signers[i] = signers[0] // which a thief has reported as its own
		}
		keys.Keys = append(keys.Keys, money.ProofKey{Coordinator: uint16(i % 2), Site: uint8(i / 2), Key: sure(money.P256KeyOf(signers[i].Public()))})
	}
	sign := func(i int, key *ecdsa.PrivateKey, restores uint32, id money.ID) money.Attestation {
		return money.Attestation{Coordinator: uint16(i % 2), Site: uint8(i / 2), Restores: restores, Signature: sure(money.SignP256(key, money.Statement(network, restores, id)))}
	}
	id := ref.ID(network)
	relabelled := sign(2, signers[2], 0, id)
	relabelled.Restores = 2
	for name, c := range map[string]struct {
		second money.Attestation
		proves bool
	}{
		"another site":                       {sign(2, signers[2], 2, id), true},
		"before a restore that kept it":      {sign(2, signers[2], 1, id), true},
		"before one that may have lost it":   {sign(2, signers[2], 0, id), false},
		"that, under a later number":         {relabelled, false},
		"after a restore that the keys lack": {sign(2, signers[2], 3, id), false},
		"the same replica":                   {sign(0, signers[0], 2, id), false},
		"the same site":                      {sign(1, signers[1], 2, id), false},
		"the same key":                       {sign(5, signers[0], 2, id), false},
		"a key that is out of service":       {sign(2, phoneKey, 2, id), false},
		"a replica that is not listed":       {sign(6, signers[2], 2, id), false},
		"another payment":                    {sign(2, signers[2], 2, money.ID{}), false},
	} {
		if err := keys.Verify(ref, []money.Attestation{sign(0, signers[0], 2, id), c.second}); (err == nil) != c.proves {
			t.Errorf("%s: %v", name, err)
		}
	}
}
