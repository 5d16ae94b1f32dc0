//go:build long

package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
)

// docs/guarantees.md: payments go on with round trips of up to four seconds. Here no site is near.
func TestAClientStartsAndPaysWithRoundTripsOfOverThreeSeconds(t *testing.T) {
	t.Parallel()
	const roundTrip = 3100 * time.Millisecond
	_, config := start(t)
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(roundTrip)
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &lateConn{Conn: conn, roundTrip: roundTrip}, nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c, err := client.Dial(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if offset := c.Info().ClockOffset; (offset - time.Hour).Abs() > time.Minute {
		t.Errorf("the cluster's clock is taken to be %v ahead, not 1h", offset)
	}
	if result, err := c.Submit(ctx, retail); !result.Confirmed() {
		t.Errorf("got %v, %v", result, err)
	}
}
