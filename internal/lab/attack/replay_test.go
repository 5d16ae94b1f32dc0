//go:build long || race

package attack

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// The thief has a validator's files, and only true stamps. It has seen the issuer's mint, and uses each stamp more than once.
func TestAStolenValidatorGainsNothingByTrueStamps(t *testing.T) {
	r := start(t, cluster.Plan{Layout: small}, wan.None)
	f, self := r.stealValidator(), protocol.Node{Role: protocol.Validator, Site: 4}
	stamped := func(p *money.Payment, keys ...money.PrivateKey) protocol.Swap {
		p.Sign(keys...)
		s := r.derive(self, p)
		s.Stamp = f.stampOf(p)
		return s
	}
	mint := r.payment([]money.Coin{r.authority}, money.Output{Owner: r.Config.Genesis.Issuer()}, money.Output{Owner: f.key.Owner(), Value: 1000})
	mint.Kind, mint.Amount = money.Mint, 1000
	minting := stamped(mint, must(r.Config.TrialIssuerKeys())...)
	unlisted := minting
	unlisted.Order = nil
	f.wantRefused("a mint that the supply would not count", unlisted)
	f.settle(minting)

	// A checker knows nothing of which coins exist, so it stamps these.
	own := mint.Coin(mint.ID(), 1)
	larger := own
	larger.Value = 1e15
	inflating := stamped(r.payment([]money.Coin{larger}, larger.Output), f.key)
	spend, again := r.payment([]money.Coin{own}, own.Output), r.payment([]money.Coin{own}, own.Output)
	spending, rival := stamped(spend, f.key), stamped(again, f.key)
	f.settle(spending)

	answers := map[protocol.Tag]protocol.Answer{minting.Tag: protocol.Confirmed, spending.Tag: protocol.Confirmed, rival.Tag: protocol.InputAbsent, inflating.Tag: protocol.InputAbsent}
	for site := range protocol.Site(protocol.Sites) {
		for _, s := range []protocol.Swap{minting, rival, spending, inflating} {
			ask(f.thief, coordinatorB.At(site), &protocol.Submit{Swaps: []protocol.Swap{s, s}, Age: math.MaxInt64 / 2}, func(m *protocol.Answers) bool {
				for _, reply := range m.Replies {
					if want, known := answers[reply.Tag]; known && reply.Answer.Final() && reply.Answer != want {
						t.Errorf("by way of site %s, a payment has the answer %d and not %d", site, reply.Answer, want)
					}
				}
				return slices.Contains(m.Replies, s.Reply(answers[s.Tag]))
			})
		}
	}

	// A seal must stay with its own payment, whatever stands beside that in a request.
	forged := r.payment([]money.Coin{larger}, larger.Output)
	forged.Signatures = spend.Signatures
	payments := slices.Repeat([][]byte{spend.Encode()}, 300)
	bad := map[int][]byte{0: nil, 1: payments[0][:50], 2: make([]byte, 2*money.MaxOwnerKeys), 130: forged.Encode(), 299: forged.Encode()}
	for i, raw := range bad {
		payments[i] = raw
	}
	for _, groupSize := range []int{0, 1, 2, 17, 128, math.MaxUint16} {
		id := uint64(2 * (groupSize + 1))
		checked := ask(f.thief, checkerE, &protocol.Check{ID: id, GroupSize: groupSize, Payments: payments}, func(m *protocol.Checked) bool { return m.ID == id })
		for i, seal := range checked.Seals {
			if _, isBad := bad[i]; isBad && seal != (protocol.Seal{}) || !isBad && seal != spending.Stamp.Seal() {
				t.Errorf("in groups of %d, payment %d has the seal %x", groupSize, i, seal)
			}
		}
	}
	r.wantUnspent(spend.Coin(spend.ID(), 0))
}

// A profile could show a stamp's key, and a backup's requests give whole hashes.
func TestAValidatorOrACheckerReadsNothingSecretAtAnAdminPort(t *testing.T) {
	r := startDirect(t, cluster.Plan{Layout: small})
	for _, stolen := range []protocol.Node{{Role: protocol.Validator, Site: 4}, checkerE} {
		for _, node := range r.At(1) {
			c := &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{TLSClientConfig: must(r.Config.NodeCredential(stolen)).ClientConfigFor(node)}}
			for _, call := range []string{"GET /status", "GET /debug/pprof/heap", "GET /map/signature", "GET /backup/", "POST /backup/", "POST /test-payments", "POST /vouch"} {
				method, path, _ := strings.Cut(call, " ")
				response := must(c.Do(must(http.NewRequest(method, r.Config.Nodes[node].AdminURL()+path, nil))))
				if response.Body.Close(); response.StatusCode != http.StatusForbidden {
					t.Errorf("%s at %s: %s gets %s", stolen, node, call, response.Status)
				}
			}
		}
	}
}
