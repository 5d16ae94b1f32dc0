package pki

import (
	"crypto"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"

	"kestrel.example/kestrel/internal/provider/roll"
	"kestrel.example/kestrel/money"
)

// Sign returns the holder's certificate, and its signature of a text. The text must begin by
// naming its purpose, so that it cannot be taken for anything that TLS has the same key sign.
func (c *Credential) Sign(text []byte) (certificate, signature []byte, err error) {
	digest := sha256.Sum256(text)
	signature, err = c.pair.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return c.pair.Leaf.Raw, signature, err
}

// Attest is [Credential.Sign] for a [money.Statement].
func (c *Credential) Attest(statement []byte) (money.P256Signature, error) {
	return money.SignP256(c.pair.PrivateKey.(crypto.Signer), statement)
}

// ProofKey returns the key that verifies what [Credential.Attest] signs, or zero if the certificate's is of another kind.
func (c *Credential) ProofKey() money.P256Key {
	key, _ := money.P256KeyOf(c.pair.Leaf.PublicKey)
	return key
}

// Signer returns who signed a text. It does not read the clock, since a signature stays good when its certificate has expired.
func (t Trust) Signer(text, certificate, signature []byte) (Identity, error) {
	leaf, err := roll.Signer(t.roots, text, certificate, signature)
	if err != nil {
		return Identity{}, err
	}
	return identityOf(leaf)
}

// DeriveKey returns a secret that only the holder of this credential can work out, and that tells nothing of its private key.
func (c *Credential) DeriveKey(purpose string) (key [32]byte, err error) {
	private, err := x509.MarshalPKCS8PrivateKey(c.pair.PrivateKey)
	if err != nil {
		return key, err
	}
	derived, err := hkdf.Key(sha256.New, private, nil, purpose, len(key))
	copy(key[:], derived)
	return key, err
}
