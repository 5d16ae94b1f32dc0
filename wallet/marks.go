package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
)

// A mark is a payment of a coin that never existed. The cluster rejects it, and remembers that, so a store can leave a fact
// there that outlasts its machine. It follows from the recovery phrase, a name and an expiry, so only copies of the store
// can make it or ask about it. Copies of other releases must find it too, so none of its bytes may change.
type marks struct {
	cluster Cluster
	info    client.Info
	seed    seed
	key     money.PrivateKey
}

func (s *Store) marksAt(c Cluster) marks { return marks{c, c.Info(), s.seed, s.seed.key("mark")} }

// step is the seconds between the expiries that marks can have.
func (m marks) step() int64 { return max(windowSeconds(m.info)/2, 1) }

func (m marks) roundUp(unix int64) int64 { return (unix + m.step() - 1) / m.step() * m.step() }

// expiry is the one for a mark that is sent now. It is about a quarter of a window from either end of that window, or more.
func (m marks) expiry() int64 { return m.roundUp(m.info.Expiry() - (m.step()-1)/2) }

// A markPlace names a numbered mark. Those with one expiry are numbered from 0, with no gap.
type markPlace struct {
	Expiry int64  `json:"expiry"`
	Number uint64 `json:"number"`
}

func (m marks) named(name string, expiry int64) money.Payment {
	output := money.Output{Owner: m.key.Owner(), Value: 1}
	absent := money.Coin{Payment: money.ID(m.seed.derive("mark", fmt.Sprint(expiry), name)), Output: output}
	return money.Payment{Format: money.Format1, Network: m.info.Network, Expiry: expiry, Inputs: []money.Coin{absent}, Outputs: []money.Output{output}}
}

func (m marks) numbered(at markPlace) money.Payment { return m.named(fmt.Sprint(at.Number), at.Expiry) }

func (m marks) revoking(tokenHash []byte, expiry int64) money.Payment {
	return m.named(fmt.Sprintf("revoked %x", tokenHash), expiry)
}

func isMarked(r api.Reason) bool { return r == api.Reason_REASON_INPUT_ABSENT }

func (m marks) ask(ctx context.Context, all ...money.Payment) ([]api.Reason, error) {
	results, err := outcomes(ctx, m.cluster, mapAll(all, func(p money.Payment) money.Ref { return p.Ref() }), isUnanswered)
	if err != nil || slices.ContainsFunc(results, isUnanswered) {
		return nil, passing(errors.Join(errUnchecked, err))
	}
	return mapAll(results, func(r client.Result) api.Reason { return r.Reason }), nil
}

var errUnchecked = errors.New("the cluster has yet to say whether this wallet is an old copy: try again")

// leave sends a mark, and succeeds once two sites say that the cluster has it.
func (m marks) leave(ctx context.Context, p money.Payment) error {
	p.Sign(m.key)
	if _, err := submitKept(ctx, m.cluster, p.Encode()); err != nil {
		return err
	}
	reasons, err := m.ask(ctx, p)
	if err == nil && !isMarked(reasons[0]) {
		return fmt.Errorf("the cluster has not kept the wallet's mark, and calls it %s", client.Result{Reason: reasons[0]})
	}
	return err
}

// ensure is [marks.leave] for a mark that the cluster probably has.
func (m marks) ensure(ctx context.Context, p money.Payment) error {
	if reasons, err := m.ask(ctx, p); err != nil || isMarked(reasons[0]) {
		return err
	}
	return m.leave(ctx, p)
}

// marksPerQuestion is what the default rate limit lets through in a second.
const marksPerQuestion = 192

// A sighting is what one stretch of time shows.
type sighting struct {
	expiries []int64   // at which there are marks
	next     markPlace // the first that can still be sent, or that was not asked about
	isLast   bool      // the stretch reaches the latest expiry that a mark can have
}

// search looks for numbered marks, from one place on.
func (m marks) search(ctx context.Context, from markPlace) (sighting, error) {
	latest, asked := clusterTime(m.info).Add(m.info.AdmissionWindow+time.Second).Unix(), []markPlace{from}
	for expiry := from.Expiry + m.step(); expiry <= latest && len(asked) < marksPerQuestion; expiry += m.step() {
		asked = append(asked, markPlace{Expiry: expiry})
	}
	reasons, err := m.ask(ctx, mapAll(asked, m.numbered)...)
	seen := sighting{next: from, isLast: len(asked) < marksPerQuestion}
	for i, reason := range reasons {
		if isMarked(reason) {
			seen.expiries, seen.next = append(seen.expiries, asked[i].Expiry), asked[i]
		}
	}
	for more := len(seen.expiries) > 0; more && err == nil; {
		const atOnce = 16
		var found []api.Reason
		found, err = m.ask(ctx, mapAll(places(atOnce), func(i int) money.Payment {
			return m.numbered(markPlace{seen.next.Expiry, seen.next.Number + uint64(i)})
		})...)
		count := slices.IndexFunc(append(found, api.Reason_REASON_UNDECIDED), func(r api.Reason) bool { return !isMarked(r) })
		seen.next.Number, more = seen.next.Number+uint64(count), count == atOnce
	}
	// The next stretch overlaps this one by more than a window, in which marks may yet arrive. Moving on costs a commit, which a short stretch is not worth.
	const overlap = 8
	if len(asked) > 3*overlap && asked[len(asked)-overlap].Expiry > seen.next.Expiry {
		seen.next = asked[len(asked)-overlap]
	}
	return seen, err
}
