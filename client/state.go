package client

import (
	"cmp"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"kestrel.example/kestrel/internal/base/durable"
	"kestrel.example/kestrel/money"
)

// What a [Config.StateDir] holds.
const (
	journalDir    = "journal"
	confirmedFile = "confirmed.json" // see [memory]
	rollFile      = "roll.json"
	addressesFile = "addresses.json" // that the validators' names last had
)

// saveStateInterval is how much a crash can make a client forget, outside its journal.
const saveStateInterval = time.Second

// A stateDir is where a client keeps what its next run needs. An empty one keeps nothing. Several clients may share one.
// Whichever wrote a file last wrote something true, and a file that is missing or damaged only leaves a client as wise as a new one.
type stateDir string

// openState fails only for a directory that the config names. A program with no home can still ask questions, and send the payments that it keeps itself.
func (c *Client) openState() error {
	dir, err := c.config.StateDir, error(nil)
	if c.config.Stateless {
		return nil
	} else if dir != "" {
		c.state = stateDir(dir)
		return makeWritable(dir)
	}
	if dir, err = defaultStateDir(c.config); err == nil {
		err = makeWritable(dir)
	}
	if err == nil {
		// A directory that the environment names is somebody's choice. Any other state is still worth keeping while the container lasts.
		if c.state = stateDir(dir); namedStateHome() == "" && durable.IsFleeting(dir) {
			c.homeless = fmt.Errorf("%s is in memory, or would be lost with its container", dir)
		}
		return nil
	}
	slog.Warn("the Kestrel client has nowhere to keep its state: set Config.StateDir", "error", err)
	c.homeless = err
	return nil
}

// checkKept refuses a payment that neither its caller nor a journal would keep, since a restore of the cluster could lose it once it is confirmed.
func (c *Client) checkKept(byCaller bool) error {
	if byCaller || c.journal != nil || c.homeless == nil {
		return nil
	}
	return fmt.Errorf("%w\nThis program has nowhere to keep one (%v). Name a lasting directory in Config.StateDir or XDG_STATE_HOME, or set Config.Stateless if you store each payment's bytes", ErrJournal, c.homeless)
}

// namedStateHome returns the directory that the environment names for programs' state, or "".
func namedStateHome() string {
	if base := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(base) {
		return base
	}
	return ""
}

func defaultStateDir(config Config) (string, error) {
	base := namedStateHome()
	if base == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", err
		}
		base = filepath.Join(home, ".local", "state")
	}
	caller := "caller"
	if leaf, err := x509.ParseCertificate(ownCertificate(config.TLS)); err == nil {
		caller = url.PathEscape(cmp.Or(leaf.Subject.OrganizationalUnit...) + "-" + leaf.Subject.CommonName)
	}
	return filepath.Join(base, "kestrel", config.Network.String(), caller), nil
}

func makeWritable(dir string) error {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, "")
	if err != nil {
		return err
	}
	return cmp.Or(file.Close(), os.Remove(file.Name()))
}

func (d stateDir) path(name string) string { return filepath.Join(string(d), name) }

// advice says how to make a client forget a file, once the operator has explained why the cluster contradicts it.
func (d stateDir) advice(name string) string {
	if d == "" {
		return ""
	}
	return "\nIf the operator has put the cluster back on purpose, stop this program and remove " + d.path(name)
}

func loadState[T any](d stateDir, name string) (none T) {
	if d == "" {
		return none
	}
	var value T
	if text, err := os.ReadFile(d.path(name)); err != nil || json.Unmarshal(text, &value) != nil {
		return none
	}
	return value
}

func (d stateDir) save(name string, value any) error {
	file, err := os.CreateTemp(string(d), name)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := cmp.Or(json.NewEncoder(file).Encode(value), file.Sync(), file.Close()); err != nil {
		return err
	}
	return durable.Rename(file.Name(), d.path(name))
}

// keepState saves what has changed, and does so a last time at Close.
func (c *Client) keepState() {
	confirmed, version := loadState[money.Ref](c.state, confirmedFile), c.savedRoll().Version
	for running := true; running; {
		select {
		case <-time.After(saveStateInterval):
		case <-c.ctx.Done():
			running = false
		}
		if latest := c.memory.lastConfirmed(); latest != confirmed && c.state.save(confirmedFile, latest) == nil {
			confirmed = latest
		}
		if r := c.roster.settledRoll(); r.Version > version && c.state.save(rollFile, r.Proof) == nil {
			version = r.Version
		}
	}
}
