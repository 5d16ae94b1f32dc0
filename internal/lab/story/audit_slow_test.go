//go:build long || tooling

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// Two auditors crawl for some minutes, which lengthens the turn. Ten quick audits must shorten it again.
func TestQuickAuditsShortenTheTurnAgain(t *testing.T) {
	r := newCluster(t)
	crawl := func(nonce uint64) {
		for site := range protocol.Site(protocol.Sites) {
			r.Deliver(validator.At(4), protocol.Node{Role: protocol.Coordinator, Group: protocol.AuditGroup, Site: site}, protocol.Encode(&protocol.AuditBegin{Nonce: nonce}))
		}
		r.World.Run(500 * time.Millisecond)
	}
	host, done := r.Host(validator), false
	request := func() {
		done = false
		host.Do(func() {
			host.Process().(*dispatch.Dispatcher).Audit(func(result audit.Result, err error) { done = err == nil && result.Balanced() })
		})
	}
	for i := range uint64(200) {
		crawl(1)
		crawl(2 + i)
	}
	r.World.Run(5 * time.Second)
	for i := range 10 {
		if request(); !r.RunUntil(5*time.Second, func() bool { return done }) {
			t.Fatalf("quick audit %d did not finish", i+1)
		}
	}
	crawl(1)
	request()
	began := r.Now()
	for !done && r.Now()-began < 10*time.Minute {
		crawl(1)
	}
	if waited := r.Now() - began; waited > 30*time.Second {
		t.Errorf("a sound caller waited %v behind a crawling audit", waited)
	}
}

// For five minutes only the crawling site asks for audits, and each of its own is cut short for the next.
func TestASiteThatHasCrawledAloneHoldsUpNoOthersFirstAudit(t *testing.T) {
	r := newCluster(t)
	crawl := func(nonce uint64) {
		for site := range protocol.Site(protocol.Sites) {
			r.Deliver(validator.At(4), protocol.Node{Role: protocol.Coordinator, Group: protocol.AuditGroup, Site: site}, protocol.Encode(&protocol.AuditBegin{Nonce: nonce}))
		}
		r.World.Run(500 * time.Millisecond)
	}
	for i := range uint64(330) {
		crawl(1)
		crawl(2 + i)
	}
	host, began, done := r.Host(validator), r.Now(), false
	host.Do(func() {
		host.Process().(*dispatch.Dispatcher).Audit(func(result audit.Result, err error) { done = err == nil && result.Balanced() })
	})
	for !done && r.Now()-began < 30*time.Second {
		crawl(1)
	}
	if !done {
		t.Error("a sound caller has waited 30 s behind a crawling audit")
	}
}
