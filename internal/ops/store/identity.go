package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// IdentityName is that of the object which tells a store from whatever else may come to be at its place, such as a bare mount point.
const IdentityName = "identity"

// ErrGone says that a store is no longer at its place. It says nothing of any object.
var ErrGone = errors.New("the store has gone from its place: mount its file system, or put it back")

// Identity returns a store's, which is empty if it has none.
func Identity(ctx context.Context, s Store) (string, error) {
	text, err := s.Get(ctx, IdentityName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("reading %s: %w", IdentityName, err)
	}
	return strings.TrimSpace(string(text)), nil
}

// Only returns a store that changes nothing, lists nothing and calls nothing missing, unless it has an identity.
// It gives [ErrGone] meanwhile. An empty identity asks for none.
func Only(s Store, identity string) Store {
	switch g := s.(type) {
	case guarded:
		return guarded{g.medium, identity}
	case ranged:
		return guarded{g.medium, identity}
	}
	return guarded{fixed{s}, identity}
}

// A fixed medium has nothing to open for a call.
type fixed struct{ Store }

func (f fixed) lend(_ context.Context, _ bool, call func(Store) error) error { return call(f.Store) }

func (g guarded) identify(ctx context.Context, s Store) error {
	if g.identity == "" {
		return nil
	}
	found, err := Identity(ctx, s)
	if err == nil && found != g.identity {
		return ErrGone
	}
	return err
}
