package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

var earlierPayment, laterPayment = money.Ref{Expiry: 1}, money.Ref{Expiry: 2}

// A forgetter confirms every payment but the earlier one, of which it says what it is told.
type forgetter struct {
	*fakeSite
	ofEarlier *atomic.Int32
}

func (f forgetter) Outcomes(_ context.Context, r *connect.Request[api.OutcomesRequest]) (*connect.Response[api.OutcomesResponse], error) {
	response := new(api.OutcomesResponse)
	for _, ref := range r.Msg.Refs {
		reason := api.Reason_REASON_SETTLED
		if ref.GetExpiry() == earlierPayment.Expiry {
			reason = api.Reason(f.ofEarlier.Load())
		}
		response.Outcomes = append(response.Outcomes, &api.Outcome{Reason: reason})
	}
	return connect.NewResponse(response), nil
}

// withForgetters runs a test on a client that has seen the earlier payment confirmed. The first sites can change their word.
func withForgetters(t *testing.T, count int, test func(t *testing.T, c *client.Client, config client.Config, say func(api.Reason))) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := startFakeClusterFor(t, protocol.Validator)
		defer sites.stop()
		words := make([]atomic.Int32, len(sites))
		for i, site := range sites {
			words[i].Store(int32(api.Reason_REASON_SETTLED))
			_, site.server.Config.Handler = apiconnect.NewProviderServiceHandler(forgetter{site, &words[i]})
		}
		c, err := client.Dial(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if results, err := c.Outcomes(client.WithTwoSites(t.Context()), earlierPayment); err != nil || !results[0].Confirmed() {
			t.Fatalf("got %v, %v", results, err)
		}
		test(t, c, config, func(reason api.Reason) {
			for i := range count {
				words[i].Store(int32(reason))
			}
			time.Sleep(10 * time.Second)
		})
	})
}

func wantOfEveryCall(t *testing.T, c *client.Client, want error) {
	t.Helper()
	ctx := client.WithTwoSites(t.Context())
	_, outcomes := c.Outcomes(ctx, laterPayment)
	_, coins := c.Coins(ctx, money.Coin{Output: money.Output{Owner: money.PublicKey{1}.Owner(), Value: 2}})
	_, submit := c.Submit(ctx, []byte{1})
	if !errors.Is(outcomes, want) || !errors.Is(coins, want) || !errors.Is(submit, want) {
		t.Errorf("Outcomes gives %v, Coins %v and Submit %v, want %v", outcomes, coins, submit, want)
	}
}

func TestAClientDoesNotActOnALedgerThatLacksItsConfirmation(t *testing.T) {
	withForgetters(t, 5, func(t *testing.T, c *client.Client, _ client.Config, say func(api.Reason)) {
		for _, denial := range []api.Reason{api.Reason_REASON_UNDECIDED, api.Reason_REASON_UNAVAILABLE, api.Reason_REASON_EXPIRED} {
			say(denial)
			wantOfEveryCall(t, c, client.ErrLedgerWentBack)
		}
		say(api.Reason_REASON_SETTLED)
		wantOfEveryCall(t, c, nil)
	})
}

func TestNoRestorePruningOutageOrSingleLiarStopsAClient(t *testing.T) {
	for reason, sites := range map[api.Reason]int{
		api.Reason_REASON_LOST_IN_RESTORE: 5, api.Reason_REASON_TOO_OLD_TO_SAY: 5, api.Reason_REASON_UNAVAILABLE: 5, api.Reason_REASON_EXPIRED: 1,
	} {
		withForgetters(t, sites, func(t *testing.T, c *client.Client, _ client.Config, say func(api.Reason)) {
			say(reason)
			wantOfEveryCall(t, c, nil)
		})
	}
}

func TestARestartedClientDoesNotActOnALedgerThatLacksItsConfirmation(t *testing.T) {
	withForgetters(t, 5, func(t *testing.T, _ *client.Client, config client.Config, say func(api.Reason)) {
		say(api.Reason_REASON_EXPIRED)
		restarted, err := client.Dial(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		defer restarted.Close()
		wantOfEveryCall(t, restarted, client.ErrLedgerWentBack)
	})
}
