package wallet

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// An oldFile is a wallet of the first release: one owner, in JSON.
type oldFile struct {
	Version  int           `json:"version"`
	Network  money.Network `json:"network"`
	Seed     money.Seed    `json:"private_key"`
	Coins    []money.Coin  `json:"coins"` // those that pending payments spend included
	Payments []struct {
		Bytes  []byte     `json:"bytes"`
		Reason api.Reason `json:"reason"`
	} `json:"payments"`
	Authority money.Coin `json:"authority"`
}

func readOldFile(path string) (old oldFile, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return old, err
	}
	defer file.Close()
	if err := json.NewDecoder(file).Decode(&old); err != nil || old.Version != 1 || old.Seed == (money.Seed{}) {
		return old, fmt.Errorf("%s is not a wallet of the first release, or is damaged", path)
	}
	return old, nil
}

// Import adds a wallet file of the first release as a new owner, with its key,
// coins and payments. It then adds ".imported" to the old file's name, so that
// nobody spends from both. The old key does not follow from the recovery phrase:
// only this store and its mirror have it.
func (s *Store) Import(name, path string) (*Wallet, error) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	old, err := readOldFile(path)
	if err != nil {
		return nil, err
	}
	if old.Network != s.genesis.Network {
		return nil, fmt.Errorf("%s holds money of network %s, and %s of %s", path, old.Network, s.path, s.genesis.Network)
	}
	o := owner{ImportedKey: kv.Seal(s.seed.cipher("imported key"), old.Seed[:], []byte(name)), Authority: &old.Authority}
	w, err := s.addWallet(name, o, func(a account) error {
		return old.copyTo(a, &Wallet{s, name, money.KeyFromSeed(old.Seed)})
	})
	if err != nil {
		return nil, fmt.Errorf("importing %s: %w", path, err)
	}
	s.activity.touch(name)
	if err := os.Rename(path, path+".imported"); err != nil {
		return nil, fmt.Errorf("%s is imported, but could not be renamed: never use it again (%w)", path, err)
	}
	return w, nil
}

func (old oldFile) copyTo(a account, w *Wallet) error {
	key := w.Address().Append([]byte{importedTable})
	if name := a.tx.Get(key); name != nil {
		return fmt.Errorf("its key has been imported already, as owner %q", name)
	}
	a.tx.Set(key, []byte(w.name))
	for _, coin := range old.Coins {
		if coin.Owner != w.Address() || coin.Value == 0 || coin.Value > money.MaxValue {
			return errors.New("it lists a coin that it cannot spend")
		}
		a.gain(coin, 0)
	}
	now := time.Now()
	for i, entry := range old.Payments {
		var p money.Payment
		ref, err := p.Decode(entry.Bytes)
		if err == nil {
			err = p.CheckUnsigned(old.Network, w.store.genesis.Issuer)
		}
		if _, repeated := a.payment(ref); err != nil || repeated {
			return fmt.Errorf("its payment %d is damaged", i+1)
		}
		s := saved{Ref: ref, Bytes: entry.Bytes, Reason: entry.Reason}
		if s.pending() {
			s, _ = w.reserve(a, p) // a second copy of an order finds its inputs reserved by the first
		}
		s.Time = now.Add(time.Duration(i - len(old.Payments))) // to keep their order
		a.setPayment(s)
	}
	return nil
}
