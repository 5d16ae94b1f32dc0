package money

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
)

// A P256Key is a public key on the curve P-256, compressed as in SEC 1.
type P256Key [33]byte

// P256KeyOf compresses a public key.
func P256KeyOf(public crypto.PublicKey) (P256Key, error) {
	key, ok := public.(*ecdsa.PublicKey)
	if !ok || key.Curve != elliptic.P256() {
		return P256Key{}, errors.New("the key is not an ECDSA key on the curve P-256")
	}
	whole, err := key.Bytes()
	if err != nil {
		return P256Key{}, err
	}
	whole[0] = 2 | whole[len(whole)-1]&1
	return P256Key(whole), nil
}

// ECDSA is the inverse of [P256KeyOf].
func (k P256Key) ECDSA() (*ecdsa.PublicKey, error) {
	_, y := elliptic.UnmarshalCompressed(elliptic.P256(), k[:])
	if y == nil {
		return nil, fmt.Errorf("%x is not a compressed point of the curve P-256", k[:])
	}
	whole := [65]byte{4}
	y.FillBytes(whole[1+copy(whole[1:], k[1:]):])
	return ecdsa.ParseUncompressedPublicKey(elliptic.P256(), whole[:])
}

// Verify reports whether k has signed a message, with ECDSA and SHA-256. For many signatures, a [P256Verifier] is quicker.
func (k P256Key) Verify(message []byte, s P256Signature) bool {
	claim := P256Claim{Key: k, Signature: s, Digest: sha256.Sum256(message)}
	return claim.Valid()
}

// MarshalText returns k in hexadecimal.
func (k P256Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText is the inverse of [P256Key.MarshalText].
func (k *P256Key) UnmarshalText(text []byte) error { return unhex(k[:], text, "P-256 key") }

// A P256Signature is ECDSA's r and s, big-endian, as WebCrypto writes them. Both values of s are accepted.
type P256Signature [64]byte

// P256SignatureOf reads a signature in DER, as OpenSSL and phones' key stores write it.
func P256SignatureOf(der []byte) (s P256Signature, _ error) {
	var pair struct{ R, S *big.Int }
	fits := func(n *big.Int) bool { return n.Sign() > 0 && n.BitLen() <= 256 }
	if rest, err := asn1.Unmarshal(der, &pair); err != nil || len(rest) > 0 || !fits(pair.R) || !fits(pair.S) {
		return s, errors.New("that is not a P-256 signature in DER")
	}
	pair.R.FillBytes(s[:32])
	pair.S.FillBytes(s[32:])
	return s, nil
}

// SignP256 signs a message with ECDSA and SHA-256. For a [Consent], the message is the payment's id.
func SignP256(key crypto.Signer, message []byte) (P256Signature, error) {
	digest := sha256.Sum256(message)
	der, err := key.Sign(rand.Reader, digest[:], crypto.SHA256)
	if err != nil {
		return P256Signature{}, err
	}
	return P256SignatureOf(der)
}

// AppendP256Claims appends a claim for each of the payment's P-256 signatures.
func (p *Payment) AppendP256Claims(dst []P256Claim, id ID) []P256Claim {
	for i := range p.Consents {
		if c := &p.Consents[i]; c.Condition.kind() == p256Condition {
			dst = append(dst, P256Claim{Key: c.Condition.P256Key(), Signature: c.Signature, Digest: sha256.Sum256(id[:])})
		}
	}
	return dst
}

func (p *Payment) countP256() (n int) {
	for i := range p.Consents {
		if p.Consents[i].Condition.kind() == p256Condition {
			n++
		}
	}
	return n
}

// p256Weight is as many bytes of ordinary payments as cost the cluster what one P-256 signature adds. See journal/hints.md.
const p256Weight = usualBodyBytes / 2

// Weight returns what some bytes may cost to check as a payment, without decoding them: their number, and more for each P-256 signature.
func Weight(raw []byte) int {
	if len(raw) < 2 || raw[0] != Format3.Byte() {
		return len(raw)
	}
	return len(raw) + min(int(raw[1]), MaxConsents)*p256Weight
}
