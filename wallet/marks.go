package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
)

// A mark is a payment of a coin that never existed. The cluster rejects it, and remembers that, so a store of 1952eb96 could leave a fact
// there that outlasts its machine (see lastmarks.go). It follows from the recovery phrase, a name and an expiry, so only copies of the store
// can make it or ask about it. Copies of other releases must find it too, so none of its bytes may change.
//
// Each mark is sent as two twins, which have different coordinators unless the cluster has only one, and often different shards.
// Either shows the mark. So a store can do without either coordinator.
type marks struct {
	cluster  Cluster
	info     client.Info
	seed     seed
	key      money.PrivateKey
	lastLine int64 // see [marksSeen]
	sparing  bool  // one twin's answers are enough
}

func (s *Store) marksAt(c Cluster) marks {
	return marks{c, c.Info(), s.seed, s.seed.key("mark"), s.fence.lastLine, false}
}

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

// A twin says which of a mark's two payments is meant.
type twin int

const twins = 2

// A markName says which mark is meant.
type markName struct {
	text   string
	expiry int64
}

func numbered(at markPlace) markName { return markName{fmt.Sprint(at.Number), at.Expiry} }

func revoking(tokenHash []byte, expiry int64) markName {
	return markName{fmt.Sprintf("revoked %x", tokenHash), expiry}
}

// payment steers one twin to the first site and one to the last, which share no coordinator.
func (m marks) payment(name markName, t twin) (money.Payment, money.Ref) {
	output := money.Output{Owner: m.key.Owner(), Value: 1}
	absent := money.Coin{Payment: money.ID(m.seed.derive("mark", fmt.Sprint(name.expiry), name.text)), Index: uint16(t), Output: output}
	p := money.Payment{Format: money.Format1, Network: m.info.Network, Expiry: name.expiry, Inputs: []money.Coin{absent}, Outputs: []money.Output{output}}
	ref := p.Steer(int(t) * (money.Sites - 1))
	return p, ref
}

func isMarked(r api.Reason) bool { return r == api.Reason_REASON_INPUT_ABSENT }

// ask fails unless it has an answer for at least one twin of each mark.
func (m marks) ask(ctx context.Context, all ...markName) ([]api.Reason, error) {
	return answered(patiently(ctx, m.askBoth, all, isUnavailable))
}

func isUnavailable(r client.Result) bool { return r.Reason == api.Reason_REASON_UNAVAILABLE }

func (m marks) askBoth(ctx context.Context, all ...markName) ([]client.Result, error) {
	var answers [twins][]client.Result
	ask := func(ctx context.Context, t twin) (err error) {
		answers[t], err = outcomes(ctx, m.cluster, m.refs(all, t), func(r client.Result) bool { return isUnanswered(r) && !isUnavailable(r) })
		_, err = answered(answers[t], err)
		return err
	}
	if m.sparing && ask(ctx, 0) == nil {
		return answers[0], nil
	}
	err := forBothTwins(ctx, ask)
	var best []client.Result
	for _, results := range answers {
		if best == nil {
			best = results
		}
		for i, r := range results {
			if isUnanswered(best[i]) || isMarked(r.Reason) {
				best[i] = r
			}
		}
	}
	if best == nil {
		return nil, err
	}
	return best, nil
}

func (m marks) refs(all []markName, t twin) []money.Ref {
	return mapAll(all, func(name markName) money.Ref { _, ref := m.payment(name, t); return ref })
}

var errMarksUnanswered = errors.New("part of the cluster is not answering")

func answered(results []client.Result, err error) ([]api.Reason, error) {
	if errors.Is(err, errUnchecked) {
		return nil, err
	} else if err == nil && slices.ContainsFunc(results, isUnanswered) {
		err = errMarksUnanswered
	}
	if err != nil {
		return nil, passing(errors.Join(errUnchecked, err))
	}
	return mapAll(results, func(r client.Result) api.Reason { return r.Reason }), nil
}

// forBothTwins runs do for each, side by side. Once one has succeeded it waits little for the other, whose coordinator may be away.
func forBothTwins(ctx context.Context, do func(context.Context, twin) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var errs [twins]error
	var both sync.WaitGroup
	for t := range twin(twins) {
		both.Go(func() {
			if errs[t] = do(ctx, t); errs[t] == nil {
				time.AfterFunc(time.Second, cancel)
			}
		})
	}
	both.Wait()
	return cmp.Or(errs[:]...)
}

// leave sends a twin of some marks, in order, and succeeds once two sites say that the cluster has them.
func (m marks) leave(ctx context.Context, t twin, all ...markName) error {
	for _, name := range all {
		p, ref := m.payment(name, t)
		p.Sign(m.key)
		if _, err := submitKept(ctx, m.cluster, p.Encode()); err != nil {
			return err
		}
		reasons, err := answered(outcomes(ctx, m.cluster, []money.Ref{ref}, isUnanswered))
		if err != nil {
			return err
		} else if reasons[0] == api.Reason_REASON_EXPIRED {
			return errMistimed
		} else if !isMarked(reasons[0]) {
			return fmt.Errorf("no two sites say that the cluster has the wallet's mark, which is %s", client.Result{Reason: reasons[0]})
		}
	}
	return nil
}

// lackingBefore returns the marks before one, with its expiry, of which the cluster lacks a twin. They are left in order, so it has all before any that it has.
func (m marks) lackingBefore(ctx context.Context, t twin, at markPlace) (lacking []markName, _ error) {
	for atOnce := uint64(1); at.Number > 0; atOnce *= 2 {
		atOnce = min(atOnce, at.Number)
		at.Number -= atOnce
		asked := numberedFrom(at, int(atOnce))
		reasons, err := answered(outcomes(ctx, m.cluster, m.refs(asked, t), isUnanswered))
		if lacking = append(asked[countMarked(reasons):], lacking...); err != nil || countMarked(reasons) > 0 {
			return lacking, err
		}
	}
	return lacking, nil
}

// numberedFrom returns so many numbered marks, from one on.
func numberedFrom(from markPlace, count int) []markName {
	return mapAll(places(count), func(i int) markName { return numbered(markPlace{from.Expiry, from.Number + uint64(i)}) })
}

// countMarked returns how many marks of a run the cluster has, before the first that it lacks.
func countMarked(reasons []api.Reason) (count int) {
	for count < len(reasons) && isMarked(reasons[count]) {
		count++
	}
	return count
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
	m.sparing = from.Expiry < latest-2*marksPerQuestion*m.step() // or a look after idle weeks would take twice as long
	seen := sighting{next: from, isLast: len(asked) < marksPerQuestion}
	reasons, err := m.ask(ctx, mapAll(asked, numbered)...)
	for i, reason := range reasons {
		if isMarked(reason) {
			seen.expiries, seen.next = append(seen.expiries, asked[i].Expiry), asked[i]
		}
	}
	m.sparing = false
	for atOnce, more := 16, len(seen.expiries) > 0; more && err == nil; atOnce = min(2*atOnce, marksPerQuestion) {
		var found []api.Reason
		found, err = m.ask(ctx, numberedFrom(seen.next, atOnce)...)
		seen.next.Number, more = seen.next.Number+uint64(countMarked(found)), countMarked(found) == atOnce
	}
	// Only the cluster knows what has expired, since this host's clock may just have stepped. The next stretch
	// overlaps this one by more than a window, in which marks may yet arrive. Moving on costs a commit, which a short stretch is not worth.
	const overlap = 8
	passed := len(reasons)
	for passed > 0 && reasons[passed-1] == api.Reason_REASON_UNDECIDED {
		passed--
	}
	if passed > 3*overlap && asked[passed-overlap].Expiry > seen.next.Expiry {
		seen.next = asked[passed-overlap]
	}
	seen.isLast = seen.isLast || passed < len(asked)-overlap
	return seen, err
}

// trailSeconds is how far the cluster's agreed time may follow the clocks.
const trailSeconds = 10

var errMistimed = passing(errors.New("the wallet's first turn must wait, since this host's clock is far from the cluster's"))

// hasPassed asks whether the cluster's time is past some time, by way of a payment that was never sent.
func (m marks) hasPassed(ctx context.Context, unix int64) (bool, error) {
	reasons, err := m.ask(ctx, markName{"never sent", unix})
	return err == nil && reasons[0] != api.Reason_REASON_UNDECIDED, err
}

// checkNotEarly fails if the cluster's time is far from admitting an expiry. A store that saved such a mark's number could leave no other until then.
func (m marks) checkNotEarly(ctx context.Context, expiry int64) error {
	passed, err := m.hasPassed(ctx, expiry-2*m.step()-trailSeconds)
	if err == nil && !passed {
		return errMistimed
	}
	return err
}
