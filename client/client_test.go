package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

var retail = make([]byte, 350)

func dial(t testing.TB, config client.Config) *client.Client {
	t.Helper()
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func start(t testing.TB) (fakeCluster, client.Config) {
	sites, config := startFakeClusterFor(t, protocol.Validator)
	t.Cleanup(sites.stop)
	return sites, config
}

func TestDialRefusesTheWrongCluster(t *testing.T) {
	sites, config := start(t)
	elsewhere := config
	elsewhere.Network = money.Network{8}
	if _, err := client.Dial(t.Context(), elsewhere); !errors.Is(err, client.ErrWrongCluster) {
		t.Errorf("another network: got %v", err)
	}
	for _, site := range sites {
		site.version.Add(1)
	}
	if _, err := client.Dial(t.Context(), config); !errors.Is(err, client.ErrWrongCluster) {
		t.Errorf("another version: got %v", err)
	}
}

func TestDialNamesEverySiteThatRefused(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := startFakeClusterFor(t, protocol.Validator)
		sites.stop()
		if _, err := client.Dial(t.Context(), config); err == nil || strings.Count(err.Error(), "connection refused") != len(sites) {
			t.Errorf("got %v", err)
		}
	})
}

func TestExpiryFollowsTheClustersClock(t *testing.T) {
	_, config := start(t)
	ahead := time.Until(time.Unix(dial(t, config).Info().Expiry(), 0)) - time.Hour
	if ahead < 140*time.Second || ahead > 160*time.Second {
		t.Errorf("the expiry is %v ahead of the cluster, whose window is 300 s", ahead)
	}
}

// A payment whose expiry came from a slow clock would be rejected, for good.
func TestTwoWrongClocksDoNotMoveTheExpiry(t *testing.T) {
	for _, skew := range []time.Duration{-5 * time.Hour, 5 * time.Hour} {
		sites, config := start(t)
		sites[0].skew.Store(int64(skew))
		sites[1].skew.Store(int64(skew))
		if offset := dial(t, config).Info().ClockOffset; (offset - time.Hour).Abs() > 10*time.Second {
			t.Errorf("with two clocks off by %v, the cluster's is taken to be %v ahead, not 1h", skew, offset)
		}
	}
}

func TestQuestionsGoRoundVanishedSites(t *testing.T) {
	sites, config := start(t)
	c := dial(t, config)
	sites[0].vanished.Store(true)
	sites[1].vanished.Store(true)
	coins := make([]money.Coin, 3000)
	for i := range coins {
		coins[i].Value = uint64(i)
	}
	states, err := c.Coins(t.Context(), coins...)
	if err != nil || len(states) != len(coins) {
		t.Fatalf("got %d states, %v", len(states), err)
	}
	for i, state := range states {
		if (state == api.CoinState_COIN_STATE_UNSPENT) != (i%2 == 0) {
			t.Fatalf("coin %d is %v", i, state)
		}
	}
}

func TestQuestionsShareOneConnection(t *testing.T) {
	sites, config := start(t)
	var dials atomic.Int64
	dialSite := config.Dial
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		time.Sleep(50 * time.Millisecond) // a round trip, in which more questions come
		return dialSite(ctx, network, address)
	}
	c := dial(t, config)
	sites[0].server.CloseClientConnections()
	var asking sync.WaitGroup
	for range 500 {
		asking.Go(func() {
			if _, err := c.Coins(t.Context(), money.Coin{}); err != nil {
				t.Error(err)
			}
		})
	}
	asking.Wait()
	if n := dials.Load(); n > int64(1+len(sites)) {
		t.Fatalf("500 questions opened %d connections", n)
	}
}

func TestEveryPaymentIsAnsweredOnceThroughTheLossOfTwoSites(t *testing.T) {
	for name, lose := range map[string]func(*fakeSite){
		"silently":    func(s *fakeSite) { s.vanished.Store(true) },
		"with resets": func(s *fakeSite) { s.server.Listener.Close(); s.server.CloseClientConnections() },
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Run(t, func(t *testing.T) {
				sites, config := start(t)
				c := dial(t, config)
				var answered sync.WaitGroup // panics at one answer too many
				ticker := time.NewTicker(10 * time.Millisecond)
				defer ticker.Stop()
				for round := range 120 {
					<-ticker.C
					if round == 40 {
						lose(sites[0])
						lose(sites[1])
					}
					for range 20 {
						answered.Add(1)
						err := c.Send(client.Request{Payment: retail, Deadline: time.Now().Add(2 * time.Second), Done: func(r client.Result) {
							if !r.Confirmed() || round > 40 && r.Site < "c" {
								t.Errorf("round %d: %v from site %q", round, r, r.Site)
							}
							answered.Done()
						}})
						if err != nil {
							t.Fatal(err)
						}
					}
				}
				answered.Wait()
			})
		})
	}
}

func refuseAll(sites fakeCluster, reason api.Reason) {
	for _, site := range sites {
		site.reason.Store(int32(reason))
	}
}

func TestObserveSeesEachTryAgain(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := start(t)
		refuseAll(sites, api.Reason_REASON_OVERLOADED)
		c, done := dial(t, config), make(chan client.Result)
		var seen []client.Result
		err := c.Send(client.Request{Payment: retail, Done: func(r client.Result) { done <- r }, Observe: func(r client.Result) {
			if seen = append(seen, r); len(seen) == 3 {
				refuseAll(sites, api.Reason_REASON_INPUT_ABSENT)
			}
		}})
		if err != nil {
			t.Fatal(err)
		}
		if r := <-done; r.String() != "rejected (input absent)" || len(seen) != 4 || c.Stats().TryAgains != 3 {
			t.Errorf("got %v after %v", r, seen)
		}
	})
}

func TestMemoryIsBoundedAndCloseAnswersTheRest(t *testing.T) {
	sites, config := start(t)
	refuseAll(sites, api.Reason_REASON_SHARD_STALLED)
	config.MaxPendingBytes = 100_000
	c := dial(t, config)
	accepted, told := 0, 0
	request := client.Request{Payment: retail, Done: func(r client.Result) {
		if r.Answer() == api.Answer_ANSWER_TRY_AGAIN {
			told++
		}
	}}
	for c.Send(request) == nil {
		if accepted++; accepted*len(retail) > 100_000 {
			t.Fatal("the client took more than its limit")
		}
	}
	c.Close()
	if err := c.Send(request); accepted == 0 || told != accepted || !errors.Is(err, client.ErrClosed) {
		t.Errorf("%d of %d were told to try again, and a later Send returned %v", told, accepted, err)
	}
}

func TestSubmitExplainsWhyItGaveUp(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := start(t)
		refuseAll(sites, api.Reason_REASON_SHARD_STALLED)
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		r, err := dial(t, config).Submit(ctx, retail)
		if r.Final() || !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "shard stalled") {
			t.Errorf("got %v, %v", r, err)
		}
	})
}

func TestOversizedPaymentIsInvalid(t *testing.T) {
	_, config := start(t)
	r, err := dial(t, config).Submit(t.Context(), make([]byte, api.MaxRequestBytes))
	if err != nil || r.Reason != api.Reason_REASON_TOO_LARGE {
		t.Errorf("got %v, %v", r, err)
	}
}

// BenchmarkSend times one client and its fake validators together.
func BenchmarkSend(b *testing.B) {
	_, config := start(b)
	c, window := dial(b, config), make(chan struct{}, 20_000)
	request := client.Request{Payment: retail, Done: func(client.Result) { <-window }}
	b.ReportAllocs()
	for b.Loop() {
		window <- struct{}{}
		request.Deadline = time.Now().Add(time.Minute)
		if err := c.Send(request); err != nil {
			b.Fatal(err)
		}
	}
}
