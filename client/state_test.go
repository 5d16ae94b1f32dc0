//go:build long || tooling

package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/memnet"
)

func TestAClientKeepsAJournalByDefault(t *testing.T) {
	home := t.TempDir()
	t.Setenv("XDG_STATE_HOME", home)
	memnet.Run(t, func(t *testing.T) {
		_, config := start(t)
		config.StateDir = ""
		c := dial(t, config)
		_, plain := c.Submit(t.Context(), spend(c.Info(), 0))
		_, kept := c.Submit(client.WithKeptPayments(t.Context()), spend(c.Info(), 1))
		confirmed, unanswered := countClaims(filepath.Join(home, "kestrel", network.String(), "provider-first-bank", "journal"))
		if err := errors.Join(plain, kept); err != nil || confirmed != 1 || unanswered != 0 {
			t.Errorf("of two payments, one of which its caller keeps, %d are claimed and %d unanswered: %v", confirmed, unanswered, err)
		}
	})
}

func TestAProgramWithNoHomeSendsOnlyWhatIsKept(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", "")
	t.Setenv("HOME", "")
	memnet.Run(t, func(t *testing.T) {
		_, config := start(t)
		config.StateDir = ""
		c, stateless, named := dial(t, config), config, config
		if r, err := c.Submit(t.Context(), retail); !errors.Is(err, client.ErrJournal) || c.Stats().Copies > 0 {
			t.Errorf("a payment that nobody keeps got %v, %v", r, err)
		}
		if r, err := c.Submit(client.WithKeptPayments(t.Context()), retail); !r.Confirmed() {
			t.Errorf("a payment that its caller keeps got %v, %v", r, err)
		}
		stateless.Stateless, named.Journal = true, t.TempDir()
		for _, config := range []client.Config{stateless, named} {
			if r, err := dial(t, config).Submit(t.Context(), retail); !r.Confirmed() {
				t.Errorf("with the journal %q it got %v, %v", config.Journal, r, err)
			}
		}
	})
}

// The validators at a and b are revoked. As the client starts again, c has an old map, and d and e are lost.
func TestARestartedClientRemembersWhoIsRevoked(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := startWithThief(t)
		signers := mapReplicas(2, 3, 4)
		give(signedList(1, sites, signers), sites[:2]...)
		give(signedList(2, sites[2:], signers), sites[2:]...)
		dial(t, config).Close()
		give(sites[0].list.Load(), sites[2])
		sites[3].server.Close()
		sites[4].server.Close()
		if c, err := client.Dial(t.Context(), config); !distrusts(err) {
			t.Errorf("Dial returned %v", err)
			c.Close()
		}
	})
}

// The default journal cannot be written, as when its disk is full, and is back just afterwards.
func TestAConfirmationIsClaimedThoughTheDefaultJournalFailed(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		_, config := start(t)
		c, dir := dial(t, config), filepath.Join(config.StateDir, "journal")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		os.RemoveAll(dir)
		r, _ := c.Submit(ctx, spend(c.Info(), 0))
		os.Mkdir(dir, 0o700)
		c.Close()
		if confirmed, unanswered := countClaims(dir); r.Confirmed() && confirmed+unanswered == 0 {
			t.Error("the payment was reported as confirmed, and no claim has it")
		}
	})
}

func TestADefaultJournalThatFailsStopsOnlyItsOwnPaymentsAndOnlyUntilItIsMended(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		_, config := start(t)
		c, dir := dial(t, config), filepath.Join(config.StateDir, "journal")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		os.RemoveAll(dir)
		c.Submit(ctx, spend(c.Info(), 0))
		if r, err := c.Submit(t.Context(), spend(c.Info(), 1)); !errors.Is(err, client.ErrJournal) {
			t.Errorf("a new payment got %v, %v", r, err)
		}
		if r, err := c.Submit(client.WithKeptPayments(t.Context()), spend(c.Info(), 2)); !r.Confirmed() {
			t.Errorf("a payment that its caller keeps got %v, %v", r, err)
		}
		os.Mkdir(dir, 0o700)
		time.Sleep(time.Second)
		r, err := c.Submit(t.Context(), spend(c.Info(), 1))
		if confirmed, _ := countClaims(dir); !r.Confirmed() || confirmed != 2 {
			t.Errorf("afterwards it got %v, %v, and %d are claimed", r, err, confirmed)
		}
	})
}
