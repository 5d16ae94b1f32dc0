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

func TestAProgramWithNoHomeStillPays(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", "")
	t.Setenv("HOME", "")
	memnet.Run(t, func(t *testing.T) {
		_, config := start(t)
		config.StateDir = ""
		if r, err := dial(t, config).Submit(t.Context(), retail); !r.Confirmed() {
			t.Errorf("got %v, %v", r, err)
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

func TestADefaultJournalThatFailsStopsNoPaymentAndSaysWhatItLacks(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		_, config := start(t)
		c, dir, began := dial(t, config), filepath.Join(config.StateDir, "journal"), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		os.RemoveAll(dir)
		for i := range uint16(2) {
			if r, err := c.Submit(ctx, spend(c.Info(), i)); !r.Confirmed() {
				t.Fatalf("payment %d got %v, %v", i, r, err)
			}
			os.Mkdir(dir, 0o700)
		}
		var errs []error
		for _, err := range client.ReadJournal(dir, began) {
			errs = append(errs, err)
		}
		if confirmed, _ := countClaims(dir); confirmed != 1 || !errors.Is(errors.Join(errs...), client.ErrJournalLine) {
			t.Errorf("%d are claimed, with the errors %v", confirmed, errs)
		}
	})
}
