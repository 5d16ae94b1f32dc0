package wan

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
)

const (
	headerBytes  = ipBytes + 20
	segmentBytes = mtuBytes - headerBytes
	trainPackets = 40
	oneWay       = 40 * time.Millisecond // from site a to site e
)

// A trainRig is a lane with no device and a fake clock. It carries one connection from shardA to shardE.
type trainRig struct {
	*lane
	t *testing.T
}

func newTrainRig(t *testing.T, loss float64) trainRig {
	s, way := newShaper(new(cluster.Cluster), Network{RoundTripMS: referenceMS, Loss: loss}), path{shardA, shardE}
	flows := map[flowKey]*flow{{dialler: netip.IPv4Unspecified()}: {path: way, sent: s.counter(way)}}
	return trainRig{&lane{shaper: s, flows: flows, first: time.Now()}, t}
}

// send sends a train, and returns how long each packet took that arrived, by its number. It checks their headers and bytes.
func (r trainRig) send(payloadBytes int) map[int]time.Duration {
	var firstSequence uint32 = 1<<32 - 5000 // so that it wraps
	train, order := make([]byte, offloadBytes+headerBytes+payloadBytes), binary.BigEndian
	sent, payload := train[offloadBytes:], train[offloadBytes+headerBytes:]
	train[offloadKind], sent[0], sent[ipProtocol], sent[tcpLength], sent[tcpFlags] = 1, plainHeader, protocolTCP, 5<<4, lastFlags
	binary.NativeEndian.PutUint16(train[offloadSegment:], segmentBytes)
	order.PutUint16(sent[ipLength:], uint16(len(sent)))
	order.PutUint32(sent[tcpSequence:], firstSequence)
	setChecksum(sent[:ipBytes])
	rand.Read(payload)

	took, began := map[int]time.Duration{}, r.first.Add(tick/2)
	r.hold(train, began)
	for now := began; r.count > 0; now = now.Add(tick / 4) {
		r.deliverDue(now, func(train []byte) {
			got, sum := train[offloadBytes:], 0
			from := int(order.Uint32(got[tcpSequence:]) - firstSequence)
			to := from + len(got) - headerBytes
			for i := 0; i < ipBytes; i += 2 {
				sum += int(order.Uint16(got[i:]))
			}
			if sum%0xffff != 0 || int(order.Uint16(got[ipLength:])) != len(got) || (got[tcpFlags] == lastFlags) != (to == payloadBytes) {
				r.t.Fatalf("bytes %d to %d have the headers %x", from, to, got[:headerBytes])
			}
			if !bytes.Equal(got[headerBytes:], payload[from:to]) {
				r.t.Fatalf("bytes %d to %d changed", from, to)
			}
			for ; from < to; from += segmentBytes {
				took[from/segmentBytes] = now.Sub(began)
			}
		})
	}
	return took
}

func TestEachPacketOfATrainIsLostByItself(t *testing.T) {
	const trains, loss = 500, 0.1
	r, lost, pairs := newTrainRig(t, loss), 0, 0
	for range trains {
		took := r.send(trainPackets * segmentBytes)
		lost += trainPackets - len(took)
		for n := range trainPackets - 1 {
			if took[n] == 0 && took[n+1] == 0 {
				pairs++
			}
		}
	}
	if lost < 1650 || lost > 2350 || pairs < 75 || pairs > 330 { // about eight standard deviations
		t.Errorf("%d packets were lost, and %d pairs of neighbours; want about 2,000 and 195", lost, pairs)
	}
}

func TestEachPacketOfATrainTakesItsTurnOnAThinLinkUntilTheQueueIsFull(t *testing.T) {
	const turn = 7 * time.Millisecond
	r := newTrainRig(t, 0)
	r.shaper.Cap(Nodes(shardA), Nodes(shardE), segmentBytes/turn.Seconds())
	took := r.send(trainPackets * segmentBytes)
	if want := int(routerQueue/turn) + 1; len(took) != want {
		t.Errorf("%d packets arrived, want %d", len(took), want)
	}
	for n := range len(took) {
		if want := oneWay + time.Duration(n+1)*turn; (took[n] - want).Abs() > tick {
			t.Errorf("packet %d took %v, want %v", n, took[n], want)
		}
	}
}

func TestABlackHoleJudgesEachPacketOfATrainAndNoneComesEarly(t *testing.T) {
	for limit, want := range map[int]int{mtuBytes: trainPackets + 1, mtuBytes - 1: 1} {
		r := newTrainRig(t, 0)
		r.shaper.LoseLargePackets(Nodes(shardA), Nodes(shardE), limit)
		if took := r.send(trainPackets*segmentBytes + 100); len(took) != want || took[trainPackets] != oneWay {
			t.Errorf("with packets of up to %d bytes, they took %v; want %d, the last after %v", limit, took, want, oneWay)
		}
	}
}

func TestABurstyNetworkLosesItsShareInRuns(t *testing.T) {
	const packets = 2_000_000
	var b burst
	lost, runs, now := 0, 0, time.Now()
	for i, before := 0, false; i < packets; i++ {
		loses := Bursty.loses(&b, now)
		if loses {
			lost++
		}
		if loses && !before {
			runs++
		}
		before = loses
	}
	if share, length := float64(lost)/packets, float64(lost)/float64(runs); share < 0.007 || share > 0.013 || length < 6 || length > 10 {
		t.Errorf("it lost %.4f of the packets, in runs of %.1f", share, length)
	}
}
