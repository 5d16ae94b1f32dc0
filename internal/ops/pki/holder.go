package pki

import (
	"crypto/x509"

	"kestrel.example/kestrel/internal/provider/roll"
)

// Holder returns whose a certificate is, if the authority issued it. It may have expired since.
func (t Trust) Holder(certificate *x509.Certificate) (Identity, error) {
	if err := roll.CheckIssued(t.roots, certificate); err != nil {
		return Identity{}, err
	}
	return identityOf(certificate)
}
