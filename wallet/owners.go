package wallet

import (
	"cmp"
	"fmt"

	"kestrel.example/kestrel/wallet/internal/kv"
)

// DefaultOwner names the wallet that a new store starts with.
const DefaultOwner = "default"

// Owners returns the names of the store's wallets, in order.
func (s *Store) Owners() (names []string, _ error) {
	err := s.db.View(func(tx *kv.Tx) error {
		names = ownersIn(tx)
		return nil
	})
	return names, err
}

// AddWallet adds an empty wallet. Its key follows from the recovery phrase and the name, which
// first loses its surrounding space and is put in Unicode's form NFC.
// It is stale if the default wallet is, or if [RestoreKeys] made the store.
func (s *Store) AddWallet(name string) (*Wallet, error) { return s.add(normalName(name), s.findOwner) }

// AddWalletExactly is [Store.AddWallet], but keeps the name's bytes as they are. It brings back
// the key of an owner that a store has lost, and that was added before names were normalised.
func (s *Store) AddWalletExactly(name string) (*Wallet, error) { return s.add(name, findExactOwner) }

func (s *Store) add(name string, find func(*kv.Tx, string) string) (*Wallet, error) {
	if err := checkName("an owner's name", name); err != nil {
		return nil, err
	}
	err := s.db.Update(func(tx *kv.Tx) error {
		if other := find(tx, name); other != "" {
			return fmt.Errorf("%s has an owner %q already: choose another name", s.path, other)
		}
		account{tx, name}.open()
		s.noteSpelling(name)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return s.Wallet(name)
}

// Wallet returns the wallet of the owner that has exactly this name, or else the same name once both are normalised.
func (s *Store) Wallet(name string) (*Wallet, error) {
	var stored string
	err := s.db.View(func(tx *kv.Tx) error {
		if stored = s.findOwner(tx, name); stored == "" {
			return fmt.Errorf("%s has no owner %q: add it first", s.path, name)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &Wallet{store: s, name: stored, key: s.seed.key("owner", stored)}, nil
}

// findOwner returns a name as the store spells it, or "".
func (s *Store) findOwner(tx *kv.Tx, name string) string {
	normal := normalName(name)
	found := cmp.Or(findExactOwner(tx, name), findExactOwner(tx, normal))
	if spelling, ok := s.spellings.Load(normal); ok && found == "" {
		return findExactOwner(tx, spelling.(string))
	}
	return found
}

func findExactOwner(tx *kv.Tx, name string) string {
	if _, found := (account{tx, name}).owner(); !found {
		return ""
	}
	return name
}

func (s *Store) noteSpelling(name string) {
	if normal := normalName(name); normal != name {
		s.spellings.LoadOrStore(normal, name)
	}
}
