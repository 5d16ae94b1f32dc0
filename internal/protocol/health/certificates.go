package health

import (
	"fmt"
	"time"

	"kestrel.example/kestrel/money"
)

const (
	day = 24 * time.Hour
	// expiryNotice is the warning for one node's certificate. The authority has longer, since every provider takes part in replacing it.
	expiryNotice    = 30 * day
	authorityNotice = 180 * day
)

// What to do about a certificate that is about to expire, or has.
const (
	RenewRemedy   = "Give it a new one with `kestrel credential renew`."
	RotateRemedy  = "Replace it while payments go on, starting with `kestrel authority begin`: see docs/certificates.md."
	ReplaceRemedy = "Run `kestrel authority replace`: see docs/certificates.md."
)

// Certificates is what a node trusts, and what it has seen. It names authorities by their ids.
type Certificates struct {
	Issuer        string    `json:"issuer"` // of its own
	IssuerExpires time.Time `json:"issuer_expires"`
	Trusted       []string  `json:"trusted"`
	// MapIssuers are those of the certificates that have signed the copy of the map on its disk.
	MapIssuers []string `json:"map_issuers"`
	// ProofKey is that of a coordinator's certificate, with which it attests payments.
	ProofKey money.P256Key `json:"proof_key,omitzero"`
	// Callers has, by serial, the callers' credentials that it has let in since it started.
	Callers map[string]Use `json:"callers,omitempty"`
}

// A Use is what a node has seen of one credential.
type Use struct {
	Open  int       `json:"open,omitempty"` // connections or requests
	Began time.Time `json:"began"`          // the latest call, or message of a stream
}

// AuthorityExpiry returns the warning that is due for an authority, if any is.
func AuthorityExpiry(expires, now time.Time) (_ Problem, due bool) {
	at := expires.UTC().Format(time.RFC3339)
	if now.After(expires) {
		return Problem{Critical, fmt.Sprintf("The certificate authority expired at %s, so no connection can be opened.", at), ReplaceRemedy}, true
	}
	return Problem{Degraded, fmt.Sprintf("The certificate authority expires at %s, and every credential with it.", at), RotateRemedy}, expires.Sub(now) < authorityNotice
}

// Expiries returns the warnings that some nodes' certificates call for.
func Expiries(reports ...Report) []Problem {
	var s Status
	var soonest *Report
	own := nodesWhere(reports, func(r Report) bool {
		if r.Certificates != nil && (soonest == nil || r.Certificates.IssuerExpires.Before(soonest.Certificates.IssuerExpires)) {
			soonest = &r
		}
		renewable := r.Certificates == nil || r.CertificateExpires.Before(r.Certificates.IssuerExpires)
		return renewable && !r.CertificateExpires.IsZero() && r.CertificateExpires.Sub(r.Clock) < expiryNotice
	})
	if soonest != nil {
		if problem, due := AuthorityExpiry(soonest.Certificates.IssuerExpires, MedianClock(reports)); due {
			s.Problems = append(s.Problems, problem)
		}
	}
	s.note(Degraded, own, "The certificate of %s expires within 30 days.", RenewRemedy)
	return s.Problems
}
