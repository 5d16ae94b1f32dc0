package wallet

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/cosmos/go-bip39"
	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// ErrPassphrase means that a wallet file is encrypted under another passphrase.
var ErrPassphrase = errors.New("the passphrase is wrong")

// NewPhrase returns a new recovery phrase: 24 random words, as in BIP 39.
func NewPhrase() string {
	entropy := make([]byte, 32)
	rand.Read(entropy)
	return must(bip39.NewMnemonic(entropy))
}

// A seed is the secret that a recovery phrase stands for. Every key comes from it.
type seed []byte

func seedOf(phrase string) (seed, error) {
	s, err := bip39.NewSeedWithErrorChecking(strings.Join(strings.Fields(strings.ToLower(phrase)), " "), "")
	if err != nil { // whose text would quote a word of the secret
		return nil, errors.New("that is not a recovery phrase: check each word, and their order")
	}
	return s, nil
}

// derive gives each purpose a secret of its own. No part but the last may hold a zero byte.
func (s seed) derive(purpose ...string) []byte {
	return must(hkdf.Key(sha256.New, s, nil, "kestrel/wallet/1\x00"+strings.Join(purpose, "\x00"), 32))
}

func (s seed) key(purpose ...string) money.PrivateKey {
	return money.KeyFromSeed(money.Seed(s.derive(purpose...)))
}

func (s seed) cipher(purpose string) cipher.AEAD {
	return must(chacha20poly1305.NewX(s.derive(purpose)))
}

// A header is the part of a wallet file that its mirror lacks: the seed, encrypted under the passphrase.
type header struct {
	Version int    `json:"version"`
	Salt    []byte `json:"salt"`
	Seed    []byte `json:"seed"`
}

const storeVersion = 3

func lock(s seed, passphrase string) []byte {
	h := header{Version: storeVersion, Salt: []byte(rand.Text())}
	h.Seed = kv.Seal(h.cipher(passphrase), s, nil)
	return must(json.Marshal(h))
}

func unlock(text []byte, passphrase string) (seed, error) {
	var h header
	if err := json.Unmarshal(text, &h); err != nil {
		return nil, fmt.Errorf("its header is damaged: %w", err)
	}
	if h.Version != storeVersion {
		return nil, fmt.Errorf("its version is %d and this program reads %d", h.Version, storeVersion)
	}
	s, err := kv.Unseal(h.cipher(passphrase), h.Seed, nil)
	if err != nil {
		return nil, ErrPassphrase
	}
	return s, nil
}

// cipher makes each guess at a passphrase costly, with the second setting of Argon2id in RFC 9106.
func (h header) cipher(passphrase string) cipher.AEAD {
	const passes, memoryKiB, lanes = 3, 64 << 10, 4
	key := make([]byte, chacha20poly1305.KeySize) // without a passphrase there is nothing to guess
	if passphrase != "" {
		key = argon2.IDKey([]byte(passphrase), h.Salt, passes, memoryKiB, lanes, chacha20poly1305.KeySize)
	}
	return must(chacha20poly1305.NewX(key))
}

// must is for calls that cannot fail, and for decoding within a transaction,
// which reports a panic as damage to the file.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
