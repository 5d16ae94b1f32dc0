package datagram

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const oneWay, beat = 30 * time.Millisecond, 20 * time.Millisecond

// A model is a sender, a receiver and the path between them, on a fake clock.
type model struct {
	*testing.T
	sender   *Sender
	receiver *Receiver
	random   *rand.Rand
	now      time.Time

	loss, reportLoss float64
	queue, queueBack time.Duration
	refusing         bool
	packetBytes      int
	tamper           func(packet []byte) [][]byte

	out, back []arrival
	wireBytes int

	sent     map[uint64][]byte
	delays   map[uint64]time.Duration // of the blocks that were taken
	returned map[uint64]bool
	sentAt   map[uint64]time.Time
}

type arrival struct {
	at    time.Time
	bytes []byte
}

func newModel(t *testing.T) *model {
	m := &model{
		T: t, packetBytes: MaxPacketBytes, random: rand.New(rand.NewPCG(1, 2)), now: time.Unix(1, 0), tamper: func(p []byte) [][]byte { return [][]byte{p} },
		sent: map[uint64][]byte{}, delays: map[uint64]time.Duration{}, returned: map[uint64]bool{}, sentAt: map[uint64]time.Time{},
	}
	m.sender = NewSender(Secret{1, 2, 3, idBytes: 4}, m)
	m.receiver = NewReceiver(Secret{1, 2, 3, idBytes: 4}, func(block []byte) bool {
		if n := m.check(block); !m.refusing && m.delays[n] == 0 {
			m.delays[n] = m.now.Sub(m.sentAt[n])
		}
		return !m.refusing
	})
	return m
}

// check returns the number of a block, which must be as it was sent.
func (m *model) check(block []byte) uint64 {
	n := binary.BigEndian.Uint64(block)
	if !bytes.Equal(block, m.sent[n]) {
		m.Fatalf("block %d has changed", n)
	}
	return n
}

func (m *model) Path() (time.Duration, int) { return 2 * oneWay, m.packetBytes }

func (m *model) WriteTrain(train []byte, packetBytes int) {
	m.wireBytes += len(train)
	for packet := range slices.Chunk(train, packetBytes) {
		if m.random.Float64() >= m.loss {
			for _, p := range m.tamper(slices.Clone(packet)) {
				m.out = append(m.out, arrival{m.now.Add(oneWay + m.queue), p})
			}
		}
	}
}

// run offers so many bytes on every beat, and returns the share of them that the sender took. The receiver's clock runs 1% fast.
func (m *model) run(length time.Duration, bytesPerBeat int) (share float64) {
	took := 0
	for ms := time.Duration(0); ms < length; ms += time.Millisecond {
		m.now = m.now.Add(time.Millisecond)
		for ; len(m.out) > 0 && !m.out[0].at.After(m.now); m.out = m.out[1:] {
			if p, _, ok := Cut(m.out[0].bytes); ok {
				if report := m.receiver.Receive(m.now.Add(m.now.Sub(time.Unix(1, 0))/100), p); report != nil && m.random.Float64() >= m.reportLoss {
					m.back = append(m.back, arrival{m.now.Add(oneWay + m.queueBack), report})
				}
			}
		}
		for ; len(m.back) > 0 && !m.back[0].at.After(m.now); m.back = m.back[1:] {
			m.sender.Hear(m.now, m.back[0].bytes)
		}
		if at, due := m.sender.Due(); due && !at.After(m.now) {
			m.sender.Look(m.now)
		}
		for left := bytesPerBeat; ms%beat == 0 && left >= 8 && m.sender.Room(m.now) >= 8; {
			block, n := make([]byte, min(left, m.sender.Room(m.now))), uint64(len(m.sent))
			rand.NewChaCha8([32]byte{byte(n)}).Read(block)
			binary.BigEndian.PutUint64(block, n)
			m.sent[n], m.sentAt[n], left, took = block, m.now, left-len(block), took+len(block)
			m.sender.Send(m.now, block)
		}
		for _, block := range m.sender.Returned() {
			m.returned[m.check(block)] = true
		}
	}
	return float64(took) / float64(bytesPerBeat*int(length/beat))
}

// finish checks that every block has been taken or returned.
func (m *model) finish() {
	m.run(time.Second, 0)
	for n := range m.sent {
		if m.delays[n] == 0 && !m.returned[n] {
			m.Fatalf("block %d of %d was neither taken nor returned", n, len(m.sent))
		}
	}
	if _, due := m.sender.Due(); due {
		m.Error("the sender still wants to be woken")
	}
}

func TestALostPacketSeldomDelaysABlock(t *testing.T) {
	for _, c := range []struct {
		bytes          int
		loss, overhead float64
	}{{9, 0.01, 12}, {2_000, 0.01, 0.6}, {20_001, 0.01, 0.22}, {100_000, 0.01, 0.15}, {100_000, 0.001, 0.09}} {
		m := newModel(t)
		m.loss, m.reportLoss = c.loss, c.loss
		m.run(time.Second, c.bytes)
		before := m.wireBytes
		share := m.run(10*time.Second, c.bytes)
		overhead := float64(m.wireBytes-before)/float64(500*c.bytes) - 1
		m.finish()
		late := len(m.sent)
		for _, delay := range m.delays {
			if delay == oneWay {
				late--
			}
		}
		if share < 0.99 || late > len(m.sent)/200 || overhead > c.overhead {
			t.Errorf("%+v: it took %.3f of the bytes and added %.3f, and %d blocks of %d were late", c, share, overhead, late, len(m.sent))
		}
	}
}

func TestEveryBlockIsTakenOrReturnedWhateverThePathDoes(t *testing.T) {
	m := newModel(t)
	for range 200 {
		chances := []float64{0, 0, 0, 0, 0.02, 0.3, 1}
		m.loss, m.reportLoss = chances[m.random.IntN(len(chances))], chances[m.random.IntN(len(chances))]
		m.queue, m.refusing = time.Duration(m.random.IntN(60))*time.Millisecond, m.random.IntN(10) == 0
		m.run(time.Duration(1+m.random.IntN(40))*beat, 8+m.random.IntN(10_000))
	}
	m.finish()
	if len(m.delays) < 100 || len(m.returned) < 10 {
		t.Errorf("only %d blocks were taken, and %d returned", len(m.delays), len(m.returned))
	}
}

func TestALastBlockThatIsLostWholeIsSentAgain(t *testing.T) {
	m := newModel(t)
	m.run(time.Second, 1000)
	m.loss = 1
	m.run(beat, 1000)
	m.loss = 0
	m.finish()
	if took := m.delays[uint64(len(m.sent)-1)]; took == 0 || took > 6*oneWay {
		t.Errorf("it took %v", took)
	}
}

func TestASenderYieldsAPathThatIsNotClearAndTakesItBack(t *testing.T) {
	for name, set := range map[string]func(m *model, bad int){
		"a queue":           func(m *model, bad int) { m.queue = time.Duration(bad) * 50 * time.Millisecond },
		"losses":            func(m *model, bad int) { m.loss = float64(bad) * 0.15 },
		"blocked":           func(m *model, bad int) { m.loss = float64(bad) },
		"blocked reports":   func(m *model, bad int) { m.reportLoss = float64(bad) },
		"a stalled program": func(m *model, bad int) { m.refusing = bad == 1 },
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t)
			m.run(time.Second, 100_000)
			set(m, 1)
			m.run(600*time.Millisecond, 100_000)
			before := m.wireBytes
			if share := m.run(4*time.Second, 100_000); share > 0 || m.wireBytes-before > 2000 {
				t.Errorf("it took %.3f of the bytes, and sent %d", share, m.wireBytes-before)
			}
			set(m, 0)
			m.run(3*time.Second, 100_000)
			if share := m.run(time.Second, 100_000); share < 1 {
				t.Errorf("it then took only %.3f of the bytes", share)
			}
			m.finish()
		})
	}
}

func TestAQueueOnTheWayBackIsNotTheSendersAffair(t *testing.T) {
	m := newModel(t)
	m.run(10*time.Second, 2000)
	m.queueBack = 80 * time.Millisecond
	if share := m.run(2*time.Second, 2000); share < 1 {
		t.Errorf("it took only %.3f of the bytes", share)
	}
}

func TestASenderBeginsWithASmallWindow(t *testing.T) {
	m := newModel(t)
	if m.run(2*oneWay, 1<<20); len(m.sent) > 0 {
		t.Error("it took a block before any report came")
	}
	if m.run(2*oneWay, 1<<20); m.wireBytes < minWindowBytes || m.wireBytes > minWindowBytes*5/4 {
		t.Errorf("it sent %d bytes in its first round trip", m.wireBytes)
	}
}

func TestChangedAndRepeatedPacketsChangeNothing(t *testing.T) {
	m := newModel(t)
	m.tamper = func(p []byte) [][]byte {
		changed := slices.Clone(p)
		changed[m.random.IntN(min(len(p), 2*overheadBytes))] ^= 1 << m.random.IntN(8)
		return [][]byte{changed, slices.Clone(p[:m.random.IntN(len(p))]), slices.Clone(p), p}
	}
	m.run(time.Second, 20_000)
	for _, report := range m.back {
		changed := slices.Clone(report.bytes)
		changed[m.random.IntN(len(changed))]++
		before := m.sender.heard
		if m.sender.Hear(m.now, changed); m.sender.heard != before {
			t.Error("a changed report was believed")
		}
	}
	m.finish()
	if _, lost, _ := m.sender.Packets(); lost > 0 || len(m.returned) > 0 || len(m.delays) < 40 {
		t.Errorf("%d packets were lost, %d blocks returned, and %d taken", lost, len(m.returned), len(m.delays))
	}
}

func TestKeysChangeAndBelongToOneSecretAndDirection(t *testing.T) {
	from, to := series{name: "packets", last: 1<<keyBits - 2}, series{name: "packets", last: 1<<keyBits - 2}
	for range 3 {
		message := from.seal(nil, nil, []byte("body"))
		for _, stranger := range []series{{name: "reports", last: to.last}, {name: "packets", last: to.last, secret: Secret{idBytes: 1}}} {
			if _, ok := stranger.open(slices.Clone(message), 0); ok {
				t.Error("a stranger opened a message")
			}
		}
		if body, ok := to.open(message, 0); !ok || string(body) != "body" {
			t.Errorf("message %d gave %q", from.last, body)
		}
	}
	nonce := make([]byte, 12)
	if bytes.Equal(from.keys[0].Seal(nil, nonce, nil, nil), from.keys[1].Seal(nil, nonce, nil, nil)) {
		t.Error("the key has not changed")
	}
}

// A sender that was stopped may hear that a block was lost only after it has learnt that packets must be smaller.
func TestABlockThatNoLongerFitsIsReturned(t *testing.T) {
	m := newModel(t)
	m.run(time.Second, 1000)
	m.loss = 1
	m.run(beat, dataPackets*maxBodyBytes)
	m.loss, m.packetBytes = 0, 1200
	m.sender.rest(m.now, restAfterQueue)
	m.now = m.now.Add(askEvery)
	m.sender.Room(m.now) // it polls
	m.run(beat+oneWay, 0)
	m.now = m.now.Add(restAfterQueue)
	m.finish()
}

// Polls pass such a path, so the sender keeps trying it.
func TestAPathThatLosesOnlyLargePacketsIsSeldomTried(t *testing.T) {
	m := newModel(t)
	m.tamper = func(p []byte) [][]byte {
		if len(p) > MaxPacketBytes/2 {
			return nil
		}
		return [][]byte{p}
	}
	share := m.run(30*time.Second, 20_000)
	if m.finish(); share > 0.05 {
		t.Errorf("it took %.3f of the bytes", share)
	}
}
