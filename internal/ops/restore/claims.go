package restore

import (
	"errors"
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/money"
)

// claimsPurpose begins a file of claims, and so the text that is signed.
const claimsPurpose = "kestrel claims 1\n"

// Claims are the payments that one provider says it saw confirmed.
type Claims struct {
	Provider string
	Payments [][]byte
}

type claimsFile struct {
	network                money.Network
	payments               [][]byte
	certificate, signature []byte
}

func (f *claimsFile) codeSigned(c *wire.Codec) {
	purpose := []byte(claimsPurpose)
	c.Fixed(purpose)
	c.Require(string(purpose) == claimsPurpose)
	c.Fixed(f.network[:])
	wire.Slice(c, &f.payments, 1, func(payment *[]byte, c *wire.Codec) { c.Bytes(payment) })
}

func (f *claimsFile) code(c *wire.Codec) {
	f.codeSigned(c)
	c.Bytes(&f.certificate)
	c.Bytes(&f.signature)
}

// SignClaims returns a provider's file of claims.
func SignClaims(provider *pki.Credential, network money.Network, payments [][]byte) (_ []byte, err error) {
	f := claimsFile{network: network, payments: slices.Clone(payments)}
	f.certificate, f.signature, err = provider.Sign(wire.Marshal(nil, f.codeSigned))
	return wire.Marshal(nil, f.code), err
}

// ReadClaims is the inverse of [SignClaims]. It refuses a file unless a provider that the map admits has signed it.
func ReadClaims(content []byte, trust pki.Trust, network money.Network, m *clustermap.Map) (Claims, error) {
	var f claimsFile
	if err := wire.Unmarshal(content, f.code); err != nil {
		return Claims{}, fmt.Errorf("it is not a whole file of claims: %w", err)
	}
	switch signer, err := trust.Signer(wire.Marshal(nil, f.codeSigned), f.certificate, f.signature); {
	case err != nil || f.network != network:
		return Claims{}, errors.New("it has been altered, or is of another cluster")
	case signer.Role != protocol.Provider || !m.Admits(signer.Role, signer.Name, signer.Serial):
		return Claims{}, fmt.Errorf("it is signed by %s, which version %d of the map does not admit as a provider", signer, m.Version)
	default:
		return Claims{signer.Name, f.payments}, nil
	}
}
