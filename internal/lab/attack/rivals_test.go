//go:build long || race

package attack

import (
	"context"
	crand "crypto/rand"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// A wallet with a few coins of 1 unit keeps them locked with free, doomed payments (a real
// coin plus made-up ones). Its valid payments over all those coins must get their turn all the
// same. Each is sent once, through a rate-limited provider.
func TestDoomedPaymentsKeepNoValidOneInDoubt(t *testing.T) {
	coinCount, junkEach := knob("COINS", 14), knob("JUNK", 40) // junk a second for each coin
	pins, pinRate, outputs, seconds := knob("PINS", 3000), knob("PINRATE", 100), knob("OUTPUTS", 1), knob("SECS", 60)
	layout := protocol.Layout{Validators: 1, Coordinators: knob("COORDINATORS", 1), Shards: knob("SHARDS", 4), PartBits: 4}
	r := start(t, cluster.Plan{Layout: layout, AdmissionWindowSeconds: int64(knob("WINDOW", 300))}, wan.Reference)
	evil, honest := money.GenerateKey(), money.GenerateKey()
	own, spare := r.mint(evil.Owner(), coinCount, uint64(outputs)), r.mint(honest.Owner(), 2000, 100)
	credential := r.provider("hostile", knob("LIMIT", 500))
	var hostile []*client.Client
	for site := range protocol.Site(knob("SITES", 5)) {
		hostile = append(hostile, r.connect(protocol.Provider, credential, (site+1)%5))
	}
	var sent atomic.Int64
	once := func(p *money.Payment) {
		p.Sign(evil)
		hostile[int(sent.Add(1))%len(hostile)].Send(client.Request{Payment: p.Encode(), Deadline: time.Now().Add(400 * time.Millisecond), Done: func(client.Result) {}})
	}
	every := func(ctx context.Context, perSecond int, do func(i int)) {
		for i, tick := 0, time.Tick(time.Second/time.Duration(perSecond)); ctx.Err() == nil; i++ {
			do(i)
			<-tick
		}
	}
	ctx, stopJunk := context.WithCancel(t.Context())
	defer stopJunk()
	if junkEach > 0 {
		go every(ctx, coinCount*junkEach, func(i int) {
			ghost := own[i%coinCount]
			crand.Read(ghost.Payment[:])
			once(r.payment([]money.Coin{own[i%coinCount], ghost}, money.Output{Owner: evil.Owner(), Value: 2 * ghost.Value}))
		})
	}
	time.Sleep(time.Second)
	go every(ctx, pinRate, func(i int) {
		if i < pins {
			out := slices.Repeat([]money.Output{{Owner: evil.Owner(), Value: uint64(coinCount)}}, outputs)
			once(r.payment(own, out...))
		}
	})
	probe := func(outputs int) string {
		coin := spare[0]
		spare = spare[1:]
		p := r.payment([]money.Coin{coin}, slices.Repeat([]money.Output{{Owner: honest.Owner(), Value: 100 / uint64(outputs)}}, outputs)...)
		p.Sign(honest)
		began := time.Now()
		return fmt.Sprintf("%v in %d ms", r.submit(p, 2*time.Second), time.Since(began).Milliseconds())
	}
	var lastRetries uint64
	var lastSent int64
	var lastUsage = r.Usage(r.Config.AllNodes()...)
	last := time.Now()
	show := func() (doubt int, oldest int64) {
		small, large := probe(2), probe(20)
		var retries uint64
		var live, sealed, term int64
		for _, report := range r.Reports(t.Context()) {
			if c := report.Coordinator; c != nil && report.Leads() {
				doubt, oldest, retries, live, sealed = doubt+c.InDoubt, max(oldest, c.OldestDoubtMS), retries+c.Retries, live+c.LiveOutcomes, sealed+c.SealedBytes
				term += int64(report.Replica.Term)
			}
		}
		s, usage := time.Since(last).Seconds(), r.Usage(r.Config.AllNodes()...)
		t.Logf("sent %.0f/s; retries %.0f/s; in doubt %d, oldest %ds; live outcomes %d, sealed %d B; term %d; disk %.1f MB/s; cpu %.2f; purchase %s; 20 outputs %s",
			float64(sent.Load()-lastSent)/s, float64(int64(retries-lastRetries))/s, doubt, oldest/1000, live, sealed, term,
			float64(usage.WrittenBytes-lastUsage.WrittenBytes)/s/1e6, (usage.CPU-lastUsage.CPU).Seconds()/s, small, large)
		last, lastRetries, lastSent, lastUsage = time.Now(), retries, sent.Load(), usage
		return
	}
	var oldest int64
	for end := time.Now().Add(time.Duration(seconds) * time.Second); time.Now().Before(end); {
		time.Sleep(5 * time.Second)
		_, now := show()
		if now < oldest && now < 1000 {
			t.Log("a valid payment got through")
			break
		}
		oldest = now
	}
	if oldest > 30_000 {
		t.Errorf("with all five sites well, a payment has been in doubt for %d s", oldest/1000)
	}
	stopJunk()
	t.Log("the attacker stops")
	for range 3 {
		time.Sleep(3 * time.Second)
		show()
	}
	if audit, err := r.connect(protocol.Auditor, "", 1).Audit(t.Context()); !audit.GetBalanced() {
		t.Errorf("the audit did not balance: %v, %v", audit, err)
	}
}
