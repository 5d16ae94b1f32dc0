package audit

import (
	"errors"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestAValidatorWhoseKeysAndMapAreBothOldTalliesNothing(t *testing.T) {
	r, topology, tallied := newRig(t), layout.Topology(), false
	r.part, topology.CoinKeys = r.part[:protocol.HashBytes], protocol.CoinKeys{"new"}
	for _, node := range layout.Nodes(protocol.Validator) {
		a := r.Host(node).Process().(validator)
		if count := a.Tally; node.Site == 2 {
			a.Tally = func(hashes []byte) protocol.Tally { tallied = true; return count(hashes) }
		} else {
			a.SetTopology(&topology)
			a.CoinKeys = topology.CoinKeys
		}
	}
	if r.audit(caller); tallied {
		t.Error("it tallies hashes that it cannot read")
	}
}

func TestAValidatorWhoseKeysAndMapAreBothOldBlamesNoSiteInItsOwnAudit(t *testing.T) {
	r, topology := newRig(t), layout.Topology()
	r.part, topology.CoinKeys = r.part[:protocol.HashBytes], protocol.CoinKeys{"new"}
	for _, node := range layout.Nodes(protocol.Validator) {
		if a := r.Host(node).Process().(validator); node == caller {
			a.Tally = func(hashes []byte) protocol.Tally {
				return protocol.Tally{Unreadable: int64(len(hashes) / protocol.HashBytes)}
			}
		} else {
			a.SetTopology(&topology)
			a.CoinKeys = topology.CoinKeys
		}
	}
	host, ended := r.Host(caller), false
	host.Do(func() {
		host.Process().(validator).Request(func(result Result, err error) {
			if ended = true; !errors.Is(err, ErrOldMap) {
				t.Errorf("the audit ends with %q, %v", result.Doubt, err)
			}
		})
	})
	if !r.RunUntil(time.Minute, func() bool { return ended }) {
		t.Fatal("no reply")
	}
}
