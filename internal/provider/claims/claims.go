// Package claims reads and writes the file in which a provider lists its payments for a restore.
//
// It is text, so that any program can write one:
//
//	kestrel claims 1 NETWORK
//	covers SINCE WRITTEN           which may be left out
//	confirmed PAYMENT              or "unanswered PAYMENT", any number of times
//	turn ADVANCE                   for each wallet's store, if any
//	signed CERTIFICATE SIGNATURE
//
// The network is in hexadecimal, the two times are in Unix seconds, and the other values in base64. The signature is ECDSA, in ASN.1, by the key of
// the provider's credential. It is over the SHA-256 of all earlier lines, each ended by one line feed.
package claims

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"kestrel.example/kestrel/money"
)

const (
	covers, confirmed, unanswered, signed = "covers", "confirmed", "unanswered", "signed"

	turnOfStore = "turn"

	maxLineBytes = 2 * money.MaxPaymentBytes
)

// A Claim is the bytes of a payment that a provider has sent.
type Claim struct {
	Payment []byte
	// Unanswered says that the provider had no final answer, rather than a confirmation.
	// Such a payment is restored only if the logs prove it, or a confirmed one has spent its output.
	Unanswered bool
	// Turn is set in place of Payment. It is a store's last signed advance, which keeps its older copies from going on after the restore.
	Turn []byte
}

// A Period is that of which a file has all of its writer's payments, in Unix seconds. The zero value says nothing.
type Period struct {
	Since, Written int64
}

// A File is what one says besides its claims.
type File struct {
	Signer *x509.Certificate
	Covers Period
}

func heading(network money.Network) []byte { return fmt.Appendf(nil, "kestrel claims 1 %s", network) }

// Write writes a file, and returns how many payments it claims.
func Write(w io.Writer, network money.Network, period Period, credential tls.Certificate, claims iter.Seq2[Claim, error]) (count int, _ error) {
	key, canSign := credential.PrivateKey.(crypto.Signer)
	if !canSign || len(credential.Certificate) == 0 {
		return 0, errors.New("claims must be signed: give the provider's certificate and key")
	}
	hash := sha256.New()
	out := bufio.NewWriter(io.MultiWriter(w, hash))
	out.Write(append(heading(network), '\n')) // Flush returns any error
	if period != (Period{}) {
		fmt.Fprintln(out, covers, period.Since, period.Written)
	}
	var line []byte
	for claim, err := range claims {
		if err != nil {
			return count, err
		} else if len(claim.Turn) > 0 {
			fmt.Fprintln(out, turnOfStore, base64.StdEncoding.EncodeToString(claim.Turn))
			continue
		} else if len(claim.Payment) == 0 || len(claim.Payment) > money.MaxPaymentBytes {
			continue // no cluster has confirmed it
		}
		if line = append(line[:0], confirmed...); claim.Unanswered {
			line = append(line[:0], unanswered...)
		}
		line = append(base64.StdEncoding.AppendEncode(append(line, ' '), claim.Payment), '\n')
		out.Write(line)
		count++
	}
	if err := out.Flush(); err != nil {
		return count, err
	}
	signature, err := key.Sign(rand.Reader, hash.Sum(nil), crypto.SHA256)
	if err == nil {
		_, err = fmt.Fprintln(w, signed, base64.StdEncoding.EncodeToString(credential.Certificate[0]), base64.StdEncoding.EncodeToString(signature))
	}
	return count, err
}

// Read passes each claim of a file to take, and says who has signed them. The caller must check who issued that certificate.
// After an error, none of the claims can be believed. It passes over blank lines, and whatever an editor adds at the ends of lines.
func Read(r io.Reader, network money.Network, take func(Claim) error) (f File, _ error) {
	lines, hash := bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop))), sha256.New()
	lines.Buffer(nil, maxLineBytes)
	for number, begun := 1, false; lines.Scan(); number++ {
		line := bytes.TrimSpace(lines.Bytes())
		word, rest, _ := bytes.Cut(line, []byte(" "))
		var err error
		switch {
		case len(line) == 0:
			continue
		case !begun && !bytes.Equal(line, heading(network)):
			err = fmt.Errorf("it is not %q, so this is no file of claims for this cluster", heading(network))
		case !begun:
			begun = true
		case f.Signer != nil:
			err = errors.New("it comes after the signature: keep each provider's claims in a file of their own")
		case string(word) == signed:
			f.Signer, err = check(rest, hash.Sum(nil))
		case string(word) == covers:
			if _, err = fmt.Sscanln(string(rest), &f.Covers.Since, &f.Covers.Written); err != nil {
				err = errors.New("it must have two times, in Unix seconds")
			}
		case string(word) == confirmed || string(word) == unanswered:
			var payment []byte
			if payment, err = base64.StdEncoding.AppendDecode(nil, rest); err == nil {
				err = take(Claim{Payment: payment, Unanswered: string(word) == unanswered})
			}
		case string(word) == turnOfStore:
			var advance []byte
			if advance, err = base64.StdEncoding.AppendDecode(nil, rest); err == nil {
				err = take(Claim{Turn: advance})
			}
		default:
			err = errors.New("it is neither a claim nor the signature")
		}
		if err != nil {
			return File{}, fmt.Errorf("line %d: %w", number, err)
		}
		hash.Write(line)
		hash.Write([]byte{'\n'})
	}
	if f.Signer == nil || lines.Err() != nil {
		return File{}, cmp.Or(lines.Err(), errors.New("it ends without a signature, so it has been cut short"))
	}
	return f, nil
}

func check(text, digest []byte) (*x509.Certificate, error) {
	first, second, _ := bytes.Cut(text, []byte(" "))
	raw, rawErr := base64.StdEncoding.AppendDecode(nil, first)
	signature, signatureErr := base64.StdEncoding.AppendDecode(nil, second)
	certificate, err := x509.ParseCertificate(raw)
	if err := cmp.Or(rawErr, signatureErr, err); err != nil {
		return nil, err
	}
	if key, ok := certificate.PublicKey.(*ecdsa.PublicKey); !ok || !ecdsa.VerifyASN1(key, digest, signature) {
		return nil, errors.New("the signature does not match, so the file has been changed")
	}
	return certificate, nil
}
