package cli

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"

	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

func TestClaimsAndRecordsAreSignedAfterTheAuthorityHasExpired(t *testing.T) {
	t.Chdir(t.TempDir())
	synctest.Test(t, func(t *testing.T) { wantComplaint(t, initSmall+"--trial-issuer-keys 2", "") }) // in the year 2000
	c := loadHere(t)
	if _, err := c.Credential(protocol.Provider, ""); !errors.Is(err, pki.ErrExpired) {
		t.Fatalf("for a connection, the credential gives %v", err)
	}
	writeText(t, filepath.Join("journal", "notes"), "")
	wantComplaint(t, "wallet claims --journal journal --since 1h --out claims", "")
	wantComplaint(t, "restore retire --name validator-0-a --out records --for-good", "")

	signer, err := c.Signer(protocol.Provider, "")
	if err != nil {
		t.Fatal(err)
	}
	certificate, signature, _ := signer.Sign([]byte("text"))
	if id, err := signer.Trust.Signer([]byte("text"), certificate, signature); err != nil || id != signer.Identity {
		t.Errorf("its signature is that of %s: %v", id, err)
	}
}
