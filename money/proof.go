package money

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// ProofSites is at how many sites a payment must be attested, so that one replica's key alone can prove nothing.
// A stolen replica can still put a false confirmation in the ledger, which others then attest.
const ProofSites = 2

// An Attestation is the word of one replica of a payment's coordinator that the payment is confirmed.
type Attestation struct {
	Coordinator uint16
	Site        uint8
	Restores    uint32        // how often the cluster had been restored from a backup
	Signature   P256Signature // of the [Statement], by the key of the replica's certificate
}

// Statement returns what an [Attestation] signs. It begins with its purpose, since the same key signs for TLS.
func Statement(network Network, restores uint32, id ID) []byte {
	return fmt.Appendf(nil, "kestrel proof 1\nnetwork %s\nrestores %d\nconfirmed %s\n", network, restores, id)
}

// ProofKeys is all that it takes to check a proof. Take it from the central bank, and never from whoever shows the proof.
type ProofKeys struct {
	Network   Network    `json:"network"`
	Published time.Time  `json:"published"`
	Keys      []ProofKey `json:"keys"`
	// Restores has, for each restore from a backup, the expiries of the payments that it may have lost.
	Restores []Expiries `json:"restores"`
}

// A ProofKey is that of one replica in service.
type ProofKey struct {
	Coordinator uint16  `json:"coordinator"`
	Site        uint8   `json:"site"`
	Key         P256Key `json:"key"`
}

// Expiries are the Unix times from From up to, but not including, Before.
type Expiries struct {
	From   int64 `json:"from"`
	Before int64 `json:"before"`
}

// Verify returns an error unless some attestations prove that a payment is confirmed.
func (k *ProofKeys) Verify(ref Ref, attestations []Attestation) error {
	var counted []ProofKey
	why := errors.New("it is forged or altered, or the keys have changed since: fetch the latest keys, and ask for a fresh proof")
	for _, a := range attestations {
		at := slices.IndexFunc(k.Keys, func(key ProofKey) bool { return key.Coordinator == a.Coordinator && key.Site == a.Site })
		switch {
		case uint64(a.Restores) > uint64(len(k.Restores)):
			why = errors.New("the keys are from before a restore of the cluster: fetch the latest")
		case slices.ContainsFunc(k.Restores[a.Restores:], func(e Expiries) bool { return e.From <= ref.Expiry && ref.Expiry < e.Before }):
			why = errors.New("a later restore of the cluster may have lost the payment: ask for a fresh proof")
		case at < 0 || slices.ContainsFunc(counted, k.Keys[at].overlaps):
		case k.Keys[at].Key.Verify(Statement(k.Network, a.Restores, ref.ID(k.Network)), a.Signature):
			counted = append(counted, k.Keys[at])
		}
	}
	if len(counted) < ProofSites {
		return fmt.Errorf("the proof needs good signatures from %d sites, and has %d: %w", ProofSites, len(counted), why)
	}
	return nil
}

func (k ProofKey) overlaps(other ProofKey) bool { return k.Site == other.Site || k.Key == other.Key }
