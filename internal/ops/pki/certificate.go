package pki

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"kestrel.example/kestrel/internal/provider/roll"
)

// ReadHolder returns whose certificate comes first in a PEM file, if the authority issued it.
// The file needs no key, and the certificate may have expired.
func (t Trust) ReadHolder(path string) (Identity, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Identity{}, err
	}
	block, _ := pem.Decode(text[max(bytes.Index(text, []byte("-----BEGIN CERTIFICATE-----")), 0):])
	if block == nil || block.Type != "CERTIFICATE" {
		return Identity{}, fmt.Errorf(`%s holds no certificate: name a credential, or a file in ASCII with its lines from "BEGIN CERTIFICATE" to "END CERTIFICATE"`, path)
	}
	leaf, err := x509.ParseCertificate(block.Bytes)
	if err == nil {
		err = roll.CheckIssued(t.roots, leaf)
	}
	if err != nil {
		return Identity{}, fmt.Errorf("the certificate in %s is damaged, or of another cluster: %w", path, err)
	}
	return identityOf(leaf)
}
