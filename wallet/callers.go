package wallet

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/kestrel/wallet/internal/kv"
)

// A Role says what a caller of the service may do.
type Role string

const (
	RolePay     Role = "pay"     // everything but managing callers and accepting a stale wallet
	RoleRead    Role = "read"    // the books, the metrics and the health check
	RoleWatch   Role = "watch"   // the metrics and the health check
	RoleDeliver Role = "deliver" // handing in receipts
)

// DefaultCallsPerSecond is a new caller's limit.
const DefaultCallsPerSecond = 20_000

// A Caller is a program that may use the service. Callers are kept in the store, so that only someone with its passphrase can add one.
type Caller struct {
	Name           string `json:"name"`
	Role           Role   `json:"role"`
	CallsPerSecond int    `json:"calls_per_second"`
}

type callerRow struct {
	Caller
	TokenHash []byte `json:"token_hash"`
}

type callers map[[sha256.Size]byte]Caller

func callerKeyOf(name string) []byte { return append([]byte{callerTable}, normalName(name)...) }

func callersIn(tx *kv.Tx) *callers {
	all := make(callers)
	for _, row := range decodeAll[callerRow](tx.Ascend([]byte{callerTable}, nil)) {
		all[[sha256.Size]byte(row.TokenHash)] = row.Caller
	}
	return &all
}

// Grant adds a caller, and returns its token. The store keeps only a hash of that.
func (s *Store) Grant(c Caller) (token string, _ error) {
	c.Name, token = normalName(c.Name), "kest1"+rand.Text()
	if !slices.Contains([]Role{RolePay, RoleRead, RoleWatch, RoleDeliver}, c.Role) || c.CallsPerSecond < 1 {
		return "", invalid(errors.New("a caller needs a role, which is pay, read, watch or deliver, and at least one call a second"))
	}
	if err := checkName("a caller's name", c.Name); err != nil {
		return "", err
	}
	hash := sha256.Sum256([]byte(token))
	err := s.db.Update(func(tx *kv.Tx) error {
		if tx.Get(callerKeyOf(c.Name)) != nil {
			return fmt.Errorf("there is a caller %q already: revoke it first, or choose another name", c.Name)
		}
		save(tx, callerKeyOf(c.Name), callerRow{c, hash[:]})
		s.callers.Store(callersIn(tx))
		return nil
	})
	if err != nil {
		return "", err
	}
	return token, nil
}

// Revoke removes a caller. Its next call is refused. Old copies of the store learn of it from the store's next turn.
func (s *Store) Revoke(name string) error {
	defer s.fence.owed.Store(true)
	return s.db.Update(func(tx *kv.Tx) error {
		var revoked callerRow
		if !load(tx, callerKeyOf(name), &revoked) {
			return notFound(fmt.Errorf("there is no caller %q: see kestrel wallet callers", name))
		}
		s.removeCaller(tx, name)
		s.fence.change(tx, func(row *fenceRow) {
			if row.RevokedTokens = row.RevokedTokens.With([sha256.Size]byte(revoked.TokenHash)); !row.NoMarks {
				row.Revoked = append(row.Revoked, revoked.TokenHash)
			}
		})
		return nil
	})
}

func (s *Store) removeCaller(tx *kv.Tx, name string) {
	tx.Set(callerKeyOf(name), nil)
	s.callers.Store(callersIn(tx))
}

// Callers returns the callers, in order of their names.
func (s *Store) Callers() (all []Caller, _ error) {
	err := s.db.View(func(tx *kv.Tx) error {
		all = decodeAll[Caller](tx.Ascend([]byte{callerTable}, nil))
		return nil
	})
	return all, err
}

// CallerOf returns the caller that has a token.
func (s *Store) CallerOf(token string) (Caller, bool) {
	c, found := (*s.callers.Load())[sha256.Sum256([]byte(token))]
	return c, found
}
