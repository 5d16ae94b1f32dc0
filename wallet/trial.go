package wallet

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// OpenOrCreate returns the default wallet of a store that has no passphrase, which suits trials and tests. It keeps the
// recovery phrase beside the store, in a file whose name ends in ".phrase", and restores a store that has been lost.
func OpenOrCreate(path string, network money.Network, issuer money.Owner) (*Wallet, error) {
	s, err := Open(path, Options{})
	if errors.Is(err, fs.ErrNotExist) {
		s, err = restoreOrCreate(path, network, issuer)
	}
	if err != nil {
		return nil, err
	}
	w, err := s.Wallet(DefaultOwner)
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return w, nil
}

const phraseSuffix = ".phrase"

func phraseFileOf(store string) string { return store + phraseSuffix }

// checkPhraseIsHidden fails if some directory has the file in which [OpenOrCreate] left a seed's phrase.
// It goes by the contents, since the store may have been renamed or moved.
func (s seed) checkPhraseIsHidden(dirs ...string) error {
	for _, dir := range slices.Compact(dirs) {
		names, _ := fs.Glob(os.DirFS(dir), "*"+phraseSuffix)
		for _, name := range names {
			text, _ := os.ReadFile(filepath.Join(dir, name))
			if seed, _ := seedOf(string(text)); bytes.Equal(seed, s) {
				return fmt.Errorf("%s holds the recovery phrase, which no passphrase protects: write it down, remove that file, and try again", filepath.Join(dir, name))
			}
		}
	}
	return nil
}

func restoreOrCreate(path string, network money.Network, issuer money.Owner) (*Store, error) {
	_, mirrorIsLeft := Options{}.forNewStore(path)
	kept, err := os.ReadFile(phraseFileOf(path))
	switch {
	case err == nil && mirrorIsLeft != nil:
		return Restore(path, string(kept), Options{})
	case err == nil:
		return RestoreKeys(path, string(kept), network, issuer, Options{})
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case mirrorIsLeft != nil:
		return nil, mirrorIsLeft
	}
	phrase := NewPhrase()
	s, err := Create(path, phrase, network, issuer, Options{})
	if err != nil {
		return nil, err
	}
	// The store comes first, so that of two processes only the one that made it writes a phrase.
	if err := kv.WriteFile(phraseFileOf(path), []byte(phrase+"\n")); err != nil {
		return nil, errors.Join(err, s.Close(), os.Remove(path), os.Remove(DefaultMirror(path)))
	}
	return s, nil
}
