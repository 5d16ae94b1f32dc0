package wallet

import (
	"errors"
	"fmt"

	"kestrel.example/kestrel/wallet/internal/kv"
)

// These sort the wallet's errors for the service's callers. An error that is none of them is a refusal.
var (
	errBadInput = errors.New("bad input")
	errNotFound = errors.New("not found")
	errTryAgain = errors.New("try again")
	errStopped  = kv.ErrStopped
	// errLostHistory never passes, however often the call is repeated.
	errLostHistory = fmt.Errorf("%w, in history that the wallet has lost: ask the payee, and if nothing came, pay its address", ErrMaybePaid)
)

// A marked error is also another, whose text it does not show.
type marked struct {
	error
	mark error
}

func (m marked) Unwrap() []error { return []error{m.error, m.mark} }

func mark(err, as error) error {
	if err == nil {
		return nil
	}
	return marked{err, as}
}

func invalid(err error) error  { return mark(err, errBadInput) }
func notFound(err error) error { return mark(err, errNotFound) }
func passing(err error) error  { return mark(err, errTryAgain) }
