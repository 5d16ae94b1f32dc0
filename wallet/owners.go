package wallet

import (
	"cmp"
	"fmt"

	"kestrel.example/kestrel/money"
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
func (s *Store) AddWallet(name string) (*Wallet, error) {
	return s.add(normalName(name), findOwner, money.P256Key{})
}

// AddWalletExactly is [Store.AddWallet], but keeps the name's bytes as they are. It brings back
// the key of an owner that a store has lost, and that was added before names were normalised.
func (s *Store) AddWalletExactly(name string) (*Wallet, error) {
	return s.add(name, findExactOwner, money.P256Key{})
}

func (s *Store) add(name string, find func(*kv.Tx, string) string, device money.P256Key) (*Wallet, error) {
	owners, err := s.addAll([]string{name}, find, device)
	if err != nil {
		return nil, err
	} else if owners[0].existed {
		return nil, errOwnerExists(s.path, owners[0].name)
	}
	return s.Wallet(name)
}

func errOwnerExists(path, name string) error {
	return fmt.Errorf("%s has an owner %q already: choose another name", path, name)
}

type added struct {
	name    string // as the store spells it
	existed bool
	device  money.Condition
}

// addAll adds, in one step, those of some owners that the store lacks. The key is their device's, or zero.
func (s *Store) addAll(names []string, find func(*kv.Tx, string) string, key money.P256Key) (owners []added, _ error) {
	device, err := deviceOf(key)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if err := checkName("an owner's name", name); err != nil {
			return nil, err
		}
	}
	err = s.db.Update(func(tx *kv.Tx) error {
		for _, name := range names {
			other := find(tx, name)
			a := s.account(tx, cmp.Or(other, name))
			var first deviceRow
			if key != (money.P256Key{}) && load(tx, deviceKey(device), &first) && first.Owner != a.name {
				return fmt.Errorf("the owner %q has that device's key already: give each owner a key of its own", first.Owner)
			}
			if other == "" {
				a.open()
				a.setDevice(device)
				noteSpelling(tx, name)
			} else if key != (money.P256Key{}) && a.device() != device {
				return errOwnerExists(s.path, other)
			}
			owners = append(owners, added{a.name, other != "", a.device()})
		}
		return nil
	})
	return owners, err
}

// An OwnerBalance is one row of [Store.Balances].
type OwnerBalance struct {
	Name string
	Balance
}

// Balances returns up to [MaxLines] owners whose names come after one, in order.
func (s *Store) Balances(after string) (all []OwnerBalance, _ error) {
	err := s.db.View(func(tx *kv.Tx) error {
		for key := range tx.Ascend([]byte{ownerTable}, append([]byte(after), 1)) {
			if all = append(all, OwnerBalance{Name: string(key[1 : len(key)-1])}); len(all) == MaxLines {
				break
			}
		}
		for i := range all {
			all[i].Balance = s.account(tx, all[i].Name).balance()
		}
		return nil
	})
	return all, err
}

// Wallet returns the wallet of the owner that has exactly this name, or else the same name once both are normalised.
func (s *Store) Wallet(name string) (*Wallet, error) {
	var stored string
	var device money.Condition
	err := s.db.ViewPart(name, func(tx *kv.Tx) error { // owners are added only by changes that run alone
		if stored = findOwner(tx, name); stored == "" {
			return notFound(fmt.Errorf("%s has no owner %.200q: add it first", s.path, name))
		}
		device = s.account(tx, stored).device() // which never changes
		return nil
	})
	if err != nil {
		return nil, err
	}
	return s.wallet(stored, device), nil
}

func (s *Store) wallet(name string, device money.Condition) *Wallet {
	return &Wallet{s, name, s.seed.key("owner", name), device}
}

// findOwner returns a name as the store spells it, or "".
func findOwner(tx *kv.Tx, name string) string {
	if findExactOwner(tx, name) != "" {
		return name
	}
	normal := normalName(name)
	return cmp.Or(findExactOwner(tx, normal), string(tx.Get(spellingKey(normal))))
}

func findExactOwner(tx *kv.Tx, name string) string {
	if tx.Get(account{name: name}.key(ownerTable)) == nil {
		return ""
	}
	return name
}

func spellingKey(normal string) []byte { return append([]byte{spellingTable}, normal...) }

func noteSpelling(tx *kv.Tx, name string) {
	if normal := normalName(name); normal != name && tx.Get(spellingKey(normal)) == nil {
		tx.Set(spellingKey(normal), []byte(name))
	}
}
