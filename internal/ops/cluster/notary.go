package cluster

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/roll"
	"kestrel.example/kestrel/money"
)

// A Notary makes and checks the signatures on copies of one cluster's map. A copy that replicas at three
// sites have signed proves itself, whichever disk or node it came from. It does not prove that it is the newest.
type Notary struct {
	Network money.Network // drawn at random for the cluster's genesis
	Trust   pki.Trust
}

// A signedCopy is a version of the map as it is stored and sent.
type signedCopy struct {
	Map        json.RawMessage        `json:"map"`
	Roll       string                 `json:"roll"` // which follows from the map, but is needed to check the signatures before that is read
	Signatures []clustermap.Signature `json:"signatures"`
}

// EncodeCopy returns a version of the map with its signatures.
func EncodeCopy(m *clustermap.Map) []byte {
	text, err := json.Marshal(signedCopy{m.Encode(), m.Roll().String(), m.Signatures})
	if err != nil {
		panic(err)
	}
	return text
}

// SignedRoll returns the part of a copy that a provider may see, or nil if the version has no signatures.
func SignedRoll(m *clustermap.Map) *api.SignedRoll {
	if len(m.Signatures) == 0 {
		return nil
	}
	digest := sha256.Sum256(m.Encode())
	signed := &api.SignedRoll{Text: m.Roll().String(), MapDigest: digest[:]}
	for _, s := range m.Signatures {
		signed.Signatures = append(signed.Signatures, &api.RollSignature{Certificate: s.Certificate, Value: s.Value})
	}
	return signed
}

// Sign returns a replica's signature of the version with a hash.
func (n Notary) Sign(replica *pki.Credential, hash []byte) (s clustermap.Signature, err error) {
	s.Certificate, s.Value, err = replica.Sign(roll.Statement(n.Network, hash))
	return s, err
}

// signers returns who made those of some signatures that are genuine.
func (n Notary) signers(hash []byte, signatures []clustermap.Signature) (signers []pki.Identity) {
	for _, s := range signatures[:min(len(signatures), protocol.Sites)] {
		if id, err := n.Trust.Signer(roll.Statement(n.Network, hash), s.Certificate, s.Value); err == nil {
			signers = append(signers, id)
		}
	}
	return signers
}

// SignedAt returns the sites whose signatures count on m, for a node whose own copy is held.
func (n Notary) SignedAt(m, held *clustermap.Map, signatures ...clustermap.Signature) (sites protocol.SiteSet) {
	for _, id := range n.signers(m.HashOf(m.Version), signatures) {
		if node, err := id.Node(); err == nil && clustermap.MaySign(node, id.Generation, m, held) {
			sites |= protocol.SetOf(node.Site)
		}
	}
	return sites
}

// DecodeCopy is the inverse of [EncodeCopy]. It refuses a copy that three sites have not signed.
// The signers must be good by the copy itself, and by the copy that the reader holds, if that is not nil.
func (n Notary) DecodeCopy(text []byte, held *clustermap.Map) (*clustermap.Map, error) {
	var signed signedCopy
	if err := strict.JSON(text, &signed); err != nil {
		return nil, fmt.Errorf("the copy of the map is damaged: %w", err)
	}
	// Nothing is read from the map yet, or damage could pass for the format of a later release.
	digest := sha256.Sum256(signed.Map)
	hash := roll.Hash(digest, signed.Roll)
	if signed.Roll == "" { // an earlier release wrote it, which Decode will say
		hash = digest[:]
	}
	if len(n.signers(hash, signed.Signatures)) < protocol.Majority {
		return nil, fmt.Errorf("the copy of the map is damaged, or of another cluster: it lacks %d good signatures", protocol.Majority)
	}
	m, err := clustermap.Decode(signed.Map)
	if err != nil {
		return nil, n.unreadable(signed, hash, held, err)
	}
	if held == nil {
		held = m
	}
	// Only the good signatures are kept. Whoever passed the copy on may have added others, which would go to every provider.
	var sites protocol.SiteSet
	for _, s := range signed.Signatures[:min(len(signed.Signatures), protocol.Sites)] {
		if at := n.SignedAt(m, held, s); at&^sites != 0 {
			sites, m.Signatures = sites|at, append(m.Signatures, s)
		}
	}
	if sites.Len() < protocol.Majority {
		return nil, fmt.Errorf("version %d of the map is signed by replicas in service at only %d sites", m.Version, sites.Len())
	}
	return m, nil
}
