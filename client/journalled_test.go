package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// withJournal gives a test a client of a cluster that confirms everything, and the directory of its journal.
func withJournal(t *testing.T, test func(*testing.T, *client.Client, string)) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := startFakeClusterFor(t, protocol.Validator)
		defer sites.stop()
		config.Journal, config.MaxPendingBytes = filepath.Join(t.TempDir(), "journal"), 10_000
		c, err := client.Dial(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		test(t, c, config.Journal)
	})
}

func countClaims(dir string) (confirmed, unanswered int) {
	for claim := range client.ReadJournal(dir, time.Time{}) {
		if claim.Unanswered {
			unanswered++
		} else if claim.Payment != nil {
			confirmed++
		}
	}
	return confirmed, unanswered
}

func TestAConfirmationIsInTheJournalBeforeItIsReported(t *testing.T) {
	withJournal(t, func(t *testing.T, c *client.Client, dir string) {
		kept := make(chan int, 2)
		look := func(client.Result) { confirmed, _ := countClaims(dir); kept <- confirmed }
		if err := c.Send(client.Request{Payment: []byte{1}, Observe: look, Done: look}); err != nil {
			t.Fatal(err)
		}
		if observed, done := <-kept, <-kept; observed != 1 || done != 1 {
			t.Errorf("the journal had %d confirmations at Observe, and %d at Done", observed, done)
		}
	})
}

func TestAConfirmationThatCannotBeKeptIsNeverReported(t *testing.T) {
	withJournal(t, func(t *testing.T, c *client.Client, dir string) {
		os.RemoveAll(dir)
		results := make(chan client.Result, 2)
		done, began := func(r client.Result) { results <- r }, time.Now()
		c.Send(client.Request{Payment: []byte{1}, Done: done})
		c.Send(client.Request{Payment: []byte{2}, Done: done, Deadline: began.Add(3 * time.Second)})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if r, err := c.Submit(ctx, []byte{3}); r.Final() || !strings.Contains(fmt.Sprint(err), "mend its disk") {
			t.Errorf("Submit gives %v, %v", r, err)
		}
		if r := <-results; !r.WorthRetrying() || time.Since(began) > 4*time.Second {
			t.Errorf("the payment with a deadline is %v after %v", r, time.Since(began))
		}
		c.Close()
		if r := <-results; !r.WorthRetrying() {
			t.Errorf("at Close the other is %v", r)
		}
	})
}

func TestAConfirmationIsReportedOnceTheJournalIsMended(t *testing.T) {
	withJournal(t, func(t *testing.T, c *client.Client, dir string) {
		os.RemoveAll(dir)
		time.AfterFunc(time.Minute, func() { os.Mkdir(dir, 0o700) })
		r, err := c.Submit(t.Context(), []byte{1})
		if confirmed, _ := countClaims(dir); !r.Confirmed() || err != nil || confirmed != 1 {
			t.Errorf("Submit gives %v, %v, and the journal has %d confirmations", r, err, confirmed)
		}
	})
}

func TestAPaymentThatWasNotSentIsNotInTheJournal(t *testing.T) {
	withJournal(t, func(t *testing.T, c *client.Client, dir string) {
		output := money.Output{Owner: money.KeyFromSeed(money.Seed{1}).Owner(), Value: 1}
		large := money.Payment{Kind: money.Transfer, Inputs: []money.Coin{{Output: output}}, Outputs: slices.Repeat([]money.Output{output}, 500)}
		err := c.Send(client.Request{Payment: large.Encode()})
		c.Close()
		if _, unanswered := countClaims(dir); !errors.Is(err, client.ErrFull) || unanswered != 0 {
			t.Errorf("Send gives %v, and the journal has %d unanswered payments", err, unanswered)
		}
	})
}
