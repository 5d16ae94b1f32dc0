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
	Reference = Network{referenceMS, 0.001}
	Lossy     = Network{referenceMS, 0.01}
)

// Named returns the network called none, reference or lossy.
func Named(name string) (Network, error) {
	network, ok := map[string]Network{"none": None, "reference": Reference, "lossy": Lossy}[name]
	if !ok {
		return None, fmt.Errorf("%q is not a network: use none, reference or lossy", name)
	}
	return network, nil
}

// RoundTrip returns the time there and back between two sites.
func (n *Network) RoundTrip(a, b protocol.Site) time.Duration {
	return time.Duration(n.RoundTripMS[a][b]) * time.Millisecond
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
