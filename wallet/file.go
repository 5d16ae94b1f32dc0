package wallet

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"kestrel.example/kestrel/money"
)

// fileVersion is the version of wallet files and order files.
const fileVersion = 1

// state is the content of a wallet's file.
type state struct {
	Version  int           `json:"version"`
	Network  money.Network `json:"network"`
	Seed     money.Seed    `json:"private_key"`
	Coins    []money.Coin  `json:"coins"` // those that pending payments spend included
	Payments []Payment     `json:"payments"`
	// Authority is the latest of the issuer's authority coins that this wallet knows of.
	Authority money.Coin `json:"authority"`
}

// lockFile locks a file beside the wallet's, which is replaced at every change.
func lockFile(path string) (*os.File, error) {
	lock, err := os.OpenFile(path+".lock", os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, fmt.Errorf("a wallet needs a directory that exists and can be written to: %w", err)
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("another command is using %s: wait until it ends (%w)", path, err)
	}
	return lock, nil
}

func readState(path string) (state, error) {
	info, err := os.Stat(path)
	if err != nil {
		return state{}, err
	}
	if info.Mode().Perm()&0o077 != 0 {
		return state{}, fmt.Errorf("others can read the private key in %s: run chmod 600 on it", path)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return state{}, err
	}
	s, err := parseState(text)
	if err != nil {
		return state{}, fmt.Errorf("%s is not a wallet, or is damaged: %w", path, err)
	}
	return s, nil
}

func parseState(text []byte) (s state, err error) {
	if err := json.Unmarshal(text, &s); err != nil {
		return s, err
	}
	if s.Version != fileVersion {
		return s, fmt.Errorf("its version is %d and this program reads %d", s.Version, fileVersion)
	}
	if s.Seed == (money.Seed{}) {
		return s, errors.New("it has no private key")
	}
	return s, nil
}

// update makes a change on disk, and then in memory.
func (w *Wallet) update(change func(*state)) error {
	next := w.state
	next.Coins, next.Payments = slices.Clone(next.Coins), slices.Clone(next.Payments)
	change(&next)
	err := writeJSON(w.path, next)
	if err == nil || errors.Is(err, errUnsynced) {
		w.state = next
	}
	if err != nil {
		return fmt.Errorf("saving the wallet: %w", err)
	}
	return nil
}

// errUnsynced means that a new file is in place, though a power cut may yet undo that.
var errUnsynced = errors.New("the directory was not synced")

// syncDir is replaced by tests.
var syncDir = (*os.File).Sync

// writeJSON leaves either the old file or the new, whenever the power fails.
func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	temp, err := os.CreateTemp(dir.Name(), filepath.Base(path)+".*.tmp") // only its owner can read it
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	_, err = temp.Write(append(text, '\n'))
	if err := errors.Join(err, temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := os.Rename(temp.Name(), path); err != nil {
		return err
	}
	if err := syncDir(dir); err != nil {
		return fmt.Errorf("%w: %w", errUnsynced, err)
	}
	return nil
}
