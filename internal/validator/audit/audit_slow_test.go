//go:build long || tooling

package audit

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestDelayCostsAnAuditLittleMoreThanItLasts(t *testing.T) {
	calm := newRig(t).audit(caller)
	const delay = 1500 * time.Millisecond
	for name, harm := range map[string]func(*rig){
		"the cut settles late": func(r *rig) { r.readyAt = delay },
		"a replica pauses": func(r *rig) {
			host := r.Host(protocol.Node{Role: protocol.Shard})
			r.After(300*time.Millisecond, host.Pause)
			r.After(300*time.Millisecond+delay, host.Resume)
		},
		"a reader dies":      func(r *rig) { r.After(500*time.Millisecond, r.Host(caller.At(1)).Kill) },
		"two sites are lost": func(r *rig) { r.kill(func(n protocol.Node) bool { return n.Site == 1 || n.Site == 2 }) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			harm(r)
			if took := r.audit(caller); took > 2*calm+2*delay || r.bytesAcross > 0 {
				t.Errorf("it took %v, against %v in calm, and %d bytes went between sites", took, calm, r.bytesAcross)
			}
		})
	}
}

func TestAnAuditSlowsDownWhilePaymentsAreLateAndStillEnds(t *testing.T) {
	took := func(wait time.Duration) time.Duration {
		r := newRig(t)
		var note func()
		note = func() {
			for _, node := range layout.Nodes(protocol.Validator) {
				host := r.Host(node)
				host.Do(func() { host.Process().(validator).NoteWait(wait) })
			}
			r.After(200*time.Millisecond, note)
		}
		note()
		return r.audit(caller)
	}
	if prompt, late := took(300*time.Millisecond), took(time.Second); late < 3*prompt || late > 5*prompt {
		t.Errorf("it took %v beside prompt payments, and %v beside late ones", prompt, late)
	}
}

// A replica keeps its view for about a minute of the peak. Slowed fourfold, this audit would take 80 s.
func TestALargeAuditEndsInTimeThoughPaymentsAreAlwaysLate(t *testing.T) {
	defer func(usual protocol.Layout) { layout = usual }(layout)
	layout = protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 12}
	r := newRig(t)
	r.part = make([]byte, 160_000_000>>layout.PartBits*protocol.HashBytes)
	var note func()
	note = func() {
		for _, node := range layout.Nodes(protocol.Validator) {
			host := r.Host(node)
			host.Do(func() { host.Process().(validator).NoteWait(time.Second) })
		}
		r.After(200*time.Millisecond, note)
	}
	note()
	if took := r.audit(caller); took < longestRead*3/4 || took > longestRead*5/4 {
		t.Errorf("it took %v", took)
	}
}

func TestTheAuditorOfSeventyShardsHandlesFewFrames(t *testing.T) {
	defer func(usual protocol.Layout) { layout = usual }(layout)
	layout = protocol.Layout{Validators: 50, Coordinators: 1, Shards: 70, PartBits: 10}
	r, frames := newRig(t), 0
	r.part = r.part[:protocol.HashBytes]
	r.Filter = func(from, to protocol.Node, _ []byte) bool {
		if (from == caller || to == caller) && from.Role == to.Role {
			frames++
		}
		return true
	}
	took := r.audit(caller)
	if perSecond := float64(frames) / took.Seconds(); perSecond > 15_000 || took > 2*time.Second {
		t.Errorf("it took %v, with %.0f frames a second", took, perSecond)
	}
}

func TestSharedAuditIsReadTwiceAndEvenlyAtFourSites(t *testing.T) {
	r := newRig(t)
	r.audit(layout.Nodes(protocol.Validator)...)
	if half := r.viewBytes() / 2; !slices.Equal(slices.Sorted(slices.Values(r.bytesAt[:])), []int{0, half, half, half, half}) {
		t.Errorf("the sites read %v bytes, of %d", r.bytesAt, r.viewBytes())
	}
}
