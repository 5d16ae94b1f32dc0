package wallet

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/text/unicode/norm"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// ErrPassphrase means that a wallet file is encrypted under another passphrase, or under none.
var ErrPassphrase = errors.New("the passphrase is wrong")

// A seed is the secret that a recovery phrase stands for. Every key comes from it.
type seed []byte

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

func (s seed) fileKeys(version int) kv.Keys {
	keys := kv.Keys{Rows: s.cipher("rows"), State: s.cipher("state"), Mirror: s.cipher("mirror"), Digest: s.derive("digest")}
	if version >= hidingVersion {
		keys.Names = must(aes.NewCipher(s.derive("names")))
	}
	return keys
}

// A header is the part of a wallet file that its mirror lacks: the seed, encrypted under the passphrase.
type header struct {
	Version int    `json:"version"` // which also fixes the cost of Argon2id
	Salt    []byte `json:"salt"`
	Seed    []byte `json:"seed"`
	// Checksum keeps damage from being reported as a wrong passphrase.
	Checksum uint32 `json:"checksum"`
}

// Version 5 adds fields to some rows, and a store of version 4 is read as one in which they are empty. Version 6 adds
// the tree of hashes, the lines and packed rows. An older store is converted when it is opened, and keeps its header.
// Version 7 hides the keys of its rows.
const oldestStoreVersion, plainVersion, hidingVersion = 4, 6, 7

// lockStore returns the header and the keys for a new file. With no passphrase, anyone could read what it hid.
func (s seed) lockStore(passphrase string) ([]byte, kv.Keys) {
	version := hidingVersion
	if passphrase == "" {
		version = plainVersion
	}
	return lock(s, passphrase, version), s.fileKeys(version)
}

// versionOf is for a header that has been unlocked.
func versionOf(text []byte) int {
	var h header
	json.Unmarshal(text, &h)
	return h.Version
}

func lock(s seed, passphrase string, version int) []byte {
	h := header{Version: version, Salt: []byte(rand.Text())}
	h.Seed = kv.Seal(h.cipher(passphrase), s, nil)
	h.Checksum = h.checksum()
	return must(json.Marshal(h))
}

func unlock(text []byte, passphrase string) (seed, error) {
	var h header
	err := json.Unmarshal(text, &h)
	if err != nil || h.Version < oldestStoreVersion || h.Version > hidingVersion || h.Checksum != h.checksum() {
		return nil, fmt.Errorf("its header %w, or is not of version %d to %d: keep the file, and restore the wallet to a new one", ErrDamaged, oldestStoreVersion, hidingVersion)
	}
	s, err := kv.Unseal(h.cipher(passphrase), h.Seed, nil)
	if err == nil {
		return s, nil
	}
	if _, err := kv.Unseal(h.cipher(""), h.Seed, nil); err == nil {
		return nil, fmt.Errorf("%w: one was given, and the file has none; if it should have one, someone has put another file in its place", ErrPassphrase)
	}
	return nil, ErrPassphrase
}

// LockKey encrypts a key under a passphrase, as a store's keys are.
func LockKey(key money.PrivateKey, passphrase string) []byte {
	secret := key.Seed()
	return lock(secret[:], passphrase, plainVersion)
}

// UnlockKey is the inverse of [LockKey]. It fails with [ErrPassphrase].
func UnlockKey(locked []byte, passphrase string) (money.PrivateKey, error) {
	secret, err := unlock(locked, passphrase)
	if errors.Is(err, ErrPassphrase) {
		return money.PrivateKey{}, ErrPassphrase
	} else if len(secret) != len(money.Seed{}) {
		return money.PrivateKey{}, errors.New("the key is damaged: use another copy")
	}
	return money.KeyFromSeed(money.Seed(secret)), nil
}

func (h header) checksum() uint32 { return crc32.ChecksumIEEE(slices.Concat(h.Salt, h.Seed)) }

// cipher makes each guess at a passphrase costly, with the second setting of Argon2id in RFC 9106.
// It normalises the passphrase, since keyboards differ in how they encode a letter with an accent.
func (h header) cipher(passphrase string) cipher.AEAD {
	const passes, memoryKiB, lanes = 3, 64 << 10, 4
	key := make([]byte, chacha20poly1305.KeySize) // without a passphrase there is nothing to guess
	if passphrase != "" {
		key = argon2.IDKey([]byte(norm.NFKD.String(passphrase)), h.Salt, passes, memoryKiB, lanes, chacha20poly1305.KeySize)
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
