package wan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// packetBytes is the largest packet of the networks over which Kestrel is measured.
const packetBytes = 60_000

// A Network is the delay and loss between the sites. The zero value has neither.
type Network struct {
	RoundTripMS [protocol.Sites][protocol.Sites]int
	Loss        float64 // the share of packets lost, each way
	// BurstPackets, if over 1, is how many packets the delay line loses in a row, on average. Otherwise it loses each by itself.
	BurstPackets float64
}

var referenceMS = [protocol.Sites][protocol.Sites]int{
	{0, 40, 50, 60, 80},
	{40, 0, 40, 55, 70},
	{50, 40, 0, 45, 60},
	{60, 55, 45, 0, 40},
	{80, 70, 60, 40, 0},
}

// The networks over which Kestrel is measured.
var (
	None      = Network{}
	Reference = Network{RoundTripMS: referenceMS, Loss: 0.001}
	Lossy     = Network{RoundTripMS: referenceMS, Loss: 0.01}
	Bursty    = Network{RoundTripMS: referenceMS, Loss: 0.01, BurstPackets: 8}
)

// Named returns the network called none, reference, lossy or bursty.
func Named(name string) (Network, error) {
	network, ok := map[string]Network{"none": None, "reference": Reference, "lossy": Lossy, "bursty": Bursty}[name]
	if !ok {
		return None, fmt.Errorf("%q is not a network: use none, reference, lossy or bursty", name)
	}
	return network, nil
}

// RoundTrip returns the time there and back between two sites.
func (n *Network) RoundTrip(a, b protocol.Site) time.Duration {
	return time.Duration(n.RoundTripMS[a][b]) * time.Millisecond
}

// longestBurst ends a burst of losses on a path that carries few packets, as the router's full queue would have drained.
const longestBurst = 5 * time.Millisecond

// A burst is the run of losses, if any, that one path is in.
type burst struct{ until time.Time }

// loses draws whether a path's next packet is lost.
func (n *Network) loses(b *burst, now time.Time) bool {
	length := max(n.BurstPackets, 1)
	if now.Before(b.until) && rand.Float64() >= 1/length {
		return true
	}
	if b.until = (time.Time{}); rand.Float64() >= n.Loss/length {
		return false
	}
	b.until = now.Add(longestBurst)
	return true
}

// delay draws the time that some bytes take from one site to another. TCP
// notices a lost packet after a round trip and a quarter, and sends it again.
func (n *Network) delay(from, to protocol.Site, bytes int) time.Duration {
	roundTrip := n.RoundTrip(from, to)
	packets := math.Ceil(float64(bytes) / packetBytes)
	if rand.Float64() < n.Loss*packets {
		return roundTrip/2 + roundTrip*5/4
	}
	return roundTrip / 2
}
