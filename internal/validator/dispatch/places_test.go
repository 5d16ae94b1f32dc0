package dispatch

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A placing is a dispatcher that has sent four payments in two calls and one frame, and asked about two others.
type placing struct {
	*world.World
	d           *Dispatcher
	host        *world.Host
	refs        [6]protocol.Ref
	heard       [6]protocol.Answer
	submit, ask uint64 // the frames' numbers
}

func newPlacing(t *testing.T, level release.Level) *placing {
	p := &placing{World: world.New(1)}
	t.Cleanup(p.Close)
	config := Config{Self: protocol.Node{Role: protocol.Validator}, Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1}}
	p.host = p.Add(config.Self, func(e env.Env, _ storage.FS) (env.Process, error) {
		topology := config.Layout.Topology()
		p.d, topology.Level = New(e, config), level
		p.d.SetTopology(&topology)
		return p.d, nil
	})
	p.Add(protocol.Node{Role: protocol.Coordinator}, nil) // never started
	if err := p.host.Start(); err != nil {
		t.Fatal(err)
	}
	p.Filter = func(_, _ protocol.Node, frame []byte) bool {
		switch m, _ := protocol.Decode(frame); m := m.(type) {
		case *protocol.Submit:
			p.submit = m.Number
		case *protocol.Ask:
			p.ask = m.Number
		}
		return true
	}
	var swaps []protocol.Swap
	for i := range p.refs {
		p.refs[i] = protocol.Ref{Tag: protocol.Tag{byte(i)}, Tail: protocol.Tail{1}}
		swaps = append(swaps, protocol.Swap{Ref: p.refs[i], Inputs: []protocol.Hash{{1}}})
	}
	hear := func(from int) func(int, protocol.Answer) {
		return func(i int, a protocol.Answer) { p.heard[from+i] = a }
	}
	p.host.Do(func() {
		p.d.Submit(swaps[:1], hear(0), nil)
		p.d.Submit(swaps[1:4], hear(1), nil)
		p.d.Await(p.refs[4:], hear(4))
	})
	p.Run(time.Millisecond)
	return p
}

// places names some payments of the frame that begins with payment first.
func (p *placing) places(frame uint64, first uint32, at ...uint32) protocol.Places {
	places := protocol.Places{Frame: frame, At: at}
	for _, i := range at {
		places.Sum += p.refs[first+i].Checksum()
	}
	return places
}

func (p *placing) deliver(frame []byte) {
	p.host.Do(func() { _ = p.d.Receive(protocol.Node{Role: protocol.Coordinator}, frame) })
	p.Run(100 * time.Millisecond)
}

func (p *placing) confirm(places ...protocol.Places) {
	p.deliver(protocol.Encode(&protocol.Answers{Confirmed: places}))
}

func TestAFrameIsKeptUntilItsPaymentsHaveTheirAnswers(t *testing.T) {
	const yes = protocol.Confirmed
	p := newPlacing(t, release.Columns)
	if p.confirm(p.places(p.submit, 0, 0, 2), p.places(p.ask, 4, 1)); p.heard != [...]protocol.Answer{yes, 0, yes, 0, 0, yes} {
		t.Errorf("the answers are %v", p.heard)
	}
	if p.confirm(p.places(p.submit, 0, 1, 3), p.places(p.ask, 4, 0)); slices.Contains(p.heard[:], 0) || len(p.d.frames) > 0 {
		t.Errorf("the answers are %v, and %d frames are kept", p.heard, len(p.d.frames))
	}
}

func TestNoFrameIsNumberedBeforeTheLevelAllows(t *testing.T) {
	if p := newPlacing(t, release.Columns-1); p.submit != 0 || p.ask != 0 || len(p.d.frames) > 0 {
		t.Errorf("the numbers are %d and %d, and %d frames are kept", p.submit, p.ask, len(p.d.frames))
	}
}

func TestNoFlippedBitInThePlacesConfirmsAnotherPayment(t *testing.T) {
	for bit, bits := 8, 9; bit < bits; bit++ {
		p := newPlacing(t, release.Columns)
		frame := protocol.Encode(&protocol.Answers{Confirmed: []protocol.Places{p.places(p.submit, 0, 1)}})
		frame[bit/8], bits = frame[bit/8]^1<<(bit%8), 8*len(frame)
		p.deliver(frame)
		if p.heard[1] = 0; p.heard != [len(p.heard)]protocol.Answer{} {
			t.Errorf("with bit %d flipped the answers are %v", bit, p.heard)
		}
	}
}
