package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// beginSlowAudit asks for an audit whose reading takes some time. The result has a number once it has balanced.
func (r *cluster) beginSlowAudit(takes time.Duration) *audit.Result {
	r.slowViews(takes)
	host, result := r.Host(validator), new(audit.Result)
	host.Do(func() {
		host.Process().(*dispatch.Dispatcher).Audit(func(found audit.Result, err error) {
			if *result = found; err != nil || !found.Balanced() {
				r.Errorf("the audit found %+v, %v", found, err)
			}
		})
	})
	return result
}

func (r *cluster) killForASecond(node protocol.Node) {
	r.Host(node).Kill()
	r.After(time.Second, func() {
		if err := r.Host(node).Start(); err != nil {
			r.Error(err)
		}
	})
}

func (r *cluster) killTheLeaderThatNumbersAudits() {
	for _, node := range layout.Nodes(protocol.Coordinator) {
		if node.Group == protocol.AuditGroup && r.member(node).Leads() {
			r.killForASecond(node)
			return
		}
	}
	r.Fatal("the first coordinator has no leader")
}

func TestAnAuditGoesOnThroughChangesOfLeader(t *testing.T) {
	r := newCluster(t)
	result := r.beginSlowAudit(12 * time.Second)
	for range 3 {
		r.World.Run(3 * time.Second)
		r.killTheLeaderThatNumbersAudits()
	}
	if r.World.Run(8 * time.Second); result.Number != 1 {
		t.Errorf("after 17 s the result is %+v, want that of the first audit", result)
	}
}

func TestANewLeaderStartsAfreshIfTheViewsAreGone(t *testing.T) {
	r := newCluster(t)
	result := r.beginSlowAudit(12 * time.Second)
	r.World.Run(3 * time.Second)
	r.Filter = func(from, to protocol.Node, frame []byte) bool { // the leader ends the audit, unknown to the auditor
		if protocol.KindOf(frame) != protocol.KindAuditBegin {
			return protocol.KindOf(frame) != protocol.KindView
		}
		begin, _ := protocol.Decode(frame)
		r.After(0, func() {
			r.Deliver(from, to, protocol.Encode(&protocol.AuditEnd{Nonce: begin.(*protocol.AuditBegin).Nonce}))
		})
		return false
	}
	r.World.Run(time.Second)
	r.killTheLeaderThatNumbersAudits()
	r.Filter = nil
	if r.World.Run(8 * time.Second); result.Number != 2 {
		t.Errorf("the result is %+v, want that of the second audit", result)
	}
}
