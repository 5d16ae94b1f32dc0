package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"kestrel.example/kestrel/internal/base/durable"
	"kestrel.example/kestrel/money"
)

// WriteSecret creates a file that only its owner can read, and any directories
// above it. It never replaces a file, which might be the last copy of a key.
func WriteSecret(path string, secret []byte) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(secret)
	if err := errors.Join(err, file.Sync(), file.Close(), durable.SyncName(path)); err != nil {
		return errors.Join(err, os.Remove(path)) // or half a key would pass for one that must be kept
	}
	return nil
}

// ReadSecret reads a file, unless others than its owner and its group could have done so too, or others than its owner
// could have changed it. Kubernetes gives a mounted secret to a process by way of its group.
func ReadSecret(path string) ([]byte, error) {
	info, err := os.Stat(path)
	var secret []byte
	if err == nil {
		secret, err = os.ReadFile(path)
	}
	if errors.Is(err, os.ErrPermission) {
		return nil, fmt.Errorf("%w: run this as the file's owner, or give its directory to this user with chown -R", err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: copy this secret from where it was made", err)
	}
	if mode := info.Mode().Perm(); mode&0o037 != 0 {
		return nil, fmt.Errorf("%s is a secret that other users can reach (mode %04o): run chmod 600 %[1]s", path, mode)
	}
	return secret, nil
}

// WriteSigningKey saves an Ed25519 key as a secret, in the form that
// `openssl genpkey -algorithm ed25519` also writes.
func WriteSigningKey(path string, key money.PrivateKey) error {
	seed := key.Seed()
	text, err := keyPEM(ed25519.NewKeyFromSeed(seed[:]))
	if err != nil {
		return err
	}
	return WriteSecret(path, text)
}

// ReadSigningKey is the inverse of [WriteSigningKey].
func ReadSigningKey(path string) (money.PrivateKey, error) {
	text, err := ReadSecret(path)
	if err != nil {
		return money.PrivateKey{}, err
	}
	if block, _ := pem.Decode(text); block != nil {
		parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); err == nil && ok {
			return money.KeyFromSeed(money.Seed(key.Seed())), nil
		}
	}
	return money.PrivateKey{}, fmt.Errorf("%s is not a signing key: use an Ed25519 private key in PKCS #8 PEM form", path)
}

func keyPEM(key crypto.PrivateKey) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), nil
}
