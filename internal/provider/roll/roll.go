// Package roll lets a provider's client learn for certain that a validator has been revoked, without seeing the map.
//
// A roll lists the certificates of the validators and the map's replicas that one version of the map accepts. The hash of
// that version covers the roll separately from the rest, so the signatures that make the version count prove the roll too.
// A thief can show an old roll or none, but a certificate that one roll shuts out is shut out for good. So one honest site
// outweighs any number of revoked ones. A roll is used only to refuse a certificate, and never to trust one.
package roll

import (
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// EpochVersions is how many version numbers each epoch has. An epoch is the life of one founding
// of the map. So a later epoch has higher versions, and with them higher generations and goals.
const EpochVersions = 1_000_000_000

// foundedFrom marks the last word of a roll that has a [Roll.FoundedFrom]. Earlier releases take that word for a serial, which no certificate has.
const foundedFrom = " from:"

// A Roll is what one version of the map says. The zero value shuts out nobody.
type Roll struct {
	Version uint64
	Serials []string
	// FoundedFrom, in the first version of a later epoch, is the version from which that took its validators.
	FoundedFrom uint64
	// Proof is the offer that [Roll.Newer] took it from.
	Proof *api.SignedRoll
}

// String returns the text that is hashed and sent.
func (r Roll) String() string {
	text := strings.Join(append([]string{strconv.FormatUint(r.Version, 10)}, r.Serials...), " ")
	if r.FoundedFrom > 0 {
		text += foundedFrom + strconv.FormatUint(r.FoundedFrom, 10)
	}
	return text
}

// parse is the inverse of [Roll.String].
func parse(text string) (r Roll, err error) {
	text, from, refounded := strings.Cut(text, foundedFrom)
	number, serials, _ := strings.Cut(text, " ")
	if r.Version, err = strconv.ParseUint(number, 10, 64); err == nil && refounded {
		r.FoundedFrom, err = strconv.ParseUint(from, 10, 64)
	}
	r.Serials = strings.Fields(serials)
	return r, err
}

// ShutsOut reports whether the certificate of a validator or of a replica of the map has been revoked, replaced or removed.
// One of a later generation than the roll could have is not.
//
// The first version of an epoch is signed before any node has taken it. If that founding fails, the old map carries on,
// so such a roll knows only the validators up to the version that it was founded from.
func (r Roll) ShutsOut(certificate *x509.Certificate) bool {
	generation, _ := strconv.ParseUint(certificate.Subject.SerialNumber, 10, 64) // absent for 0
	known := r.Version
	if r.Version > EpochVersions && r.Version%EpochVersions == 1 && !ofTheMap(certificate) {
		known = r.FoundedFrom
	}
	return r.Version > 0 && generation <= known && !slices.Contains(r.Serials, certificate.SerialNumber.Text(16))
}

func ofTheMap(certificate *x509.Certificate) bool {
	return slices.Equal(certificate.Subject.OrganizationalUnit, []string{"map"})
}

// Hash returns the hash of a version of the map, given the digest of its encoding and the text of its roll.
func Hash(digest [sha256.Size]byte, text string) []byte {
	hash := sha256.Sum256(append(digest[:], text...))
	return hash[:]
}

// Statement is what a replica of the map signs. The hash covers the version's number, and the hashes of its ancestors.
func Statement(network money.Network, hash []byte) []byte {
	return fmt.Appendf(nil, "kestrel map 1\nnetwork %s\nhash %x\n", network, hash)
}

// Signer returns the certificate of whoever signed a text, if the authority issued it. It does
// not read the clock, since a signature stays good when its certificate has expired.
func Signer(authority *x509.CertPool, text, certificate, signature []byte) (*x509.Certificate, error) {
	leaf, err := x509.ParseCertificate(certificate)
	if err != nil {
		return nil, err
	}
	if err := CheckIssued(authority, leaf); err != nil {
		return nil, err
	}
	return leaf, leaf.CheckSignature(x509.ECDSAWithSHA256, text, signature)
}

// CheckIssued returns an error unless the authority issued a certificate, which may have expired since.
func CheckIssued(authority *x509.CertPool, leaf *x509.Certificate) error {
	_, err := leaf.Verify(x509.VerifyOptions{Roots: authority, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, CurrentTime: leaf.NotBefore})
	return err
}

// Newer returns the roll that is offered, if it is newer than r and replicas of the map at three sites have signed it. Otherwise it returns r.
// The signers must be good by both rolls.
func (r Roll) Newer(offer *api.SignedRoll, network money.Network, authority *x509.CertPool) Roll {
	offered, err := parse(offer.GetText())
	if err != nil || offered.Version <= r.Version || len(offer.MapDigest) != sha256.Size || len(offer.Signatures) > money.Sites {
		return r
	}
	statement := Statement(network, Hash([sha256.Size]byte(offer.MapDigest), offer.Text))
	signers := map[string]bool{} // the map has one name at each site
	for _, s := range offer.Signatures {
		signer, err := Signer(authority, statement, s.Certificate, s.Value)
		if err == nil && ofTheMap(signer) && !r.ShutsOut(signer) && !offered.ShutsOut(signer) {
			signers[signer.Subject.CommonName] = true
		}
	}
	if len(signers) <= money.Sites/2 {
		return r
	}
	offered.Proof = offer
	return offered
}
