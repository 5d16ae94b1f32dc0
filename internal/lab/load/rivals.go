package load

import (
	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// rivalsInSet is how many clients spend a contested coin at once.
const rivalsInSet = 10

// The parts into which the conflict workload splits the figures.
const (
	contestedPart   = "contested"
	uncontestedPart = "uncontested"
)

// A rivalry is a set of payments of which exactly one must be confirmed. The set
// counts as one payment, whose wait is the winner's.
type rivalry struct {
	sameBytes bool
	waiting   int
	givenUp   bool
	won       bool
	winner    money.ID
}

func (l *lane) conflict() bool {
	l.part = uncontestedPart
	if l.random.Float64() >= contestedShare {
		return l.sweepOrPurchase(retailPersonalShare)
	}
	l.part = contestedPart
	var orders [rivalsInSet]*order
	set := &rivalry{waiting: rivalsInSet}
	var ok bool
	switch l.random.IntN(3) {
	case 0:
		set.sameBytes = true
		ok = l.replays(orders[:])
	case 1:
		ok = l.doubleSpends(orders[:])
	case 2:
		ok = l.ring(orders[:])
	}
	if !ok {
		return false
	}
	// Sending waits until all are signed, and starts anywhere, to give each a chance.
	first := l.random.IntN(rivalsInSet)
	for i, o := range orders {
		o.rivalry = set
		l.send(o, l.rivals[(first+i)%rivalsInSet])
	}
	return true
}

func (l *lane) replays(orders []*order) bool {
	payer, ok := l.ledger.take()
	if !ok {
		return false
	}
	orders[0] = l.purchase(&payer, retailPersonalShare)
	for i := 1; i < len(orders); i++ {
		orders[i] = l.begin()
		orders[i].terms = orders[0].terms
		orders[i].credits = append(orders[i].credits, orders[0].credits...)
	}
	return true
}

func (l *lane) doubleSpends(orders []*order) bool {
	payer, ok := l.ledger.take()
	if !ok {
		return false
	}
	for i := range orders {
		orders[i] = l.purchase(&payer, retailPersonalShare)
	}
	return true
}

// ring has each rival spend two of three coins. Any two rivals share a coin, yet no
// coin is wanted by all, so they can hold one each and wait for each other.
func (l *lane) ring(orders []*order) bool {
	var coins [3]purse
	if !l.ledger.takeSingles(coins[:]) {
		return false
	}
	for i := range orders {
		orders[i] = l.exchange(&coins[i%3], &coins[(i+1)%3])
		orders[i].spared = &coins[(i+2)%3]
	}
	return true
}

func (l *lane) judgeRival(o *order) {
	set := o.rivalry
	l.observed = append(l.observed, observation{due: o.due, at: o.answeredAt, rival: true, answered: !givenUp(o.answer)})
	switch {
	case givenUp(o.answer):
		set.givenUp = true
	case o.answer == api.Reason_REASON_SETTLED && !set.won:
		set.won, set.winner = true, o.id
		l.confirm(o)
	case o.answer == api.Reason_REASON_SETTLED && o.id != set.winner:
		l.wrong("rivals %s and %s were both confirmed", set.winner, o.id)
	case o.answer == api.Reason_REASON_SETTLED:
	case o.answer != api.Reason_REASON_INPUT_ABSENT || set.sameBytes:
		l.wrong("rival %s was answered %s", o.id, o.answer)
	}
	if set.waiting--; set.waiting == 0 && !set.won {
		if !set.givenUp {
			l.wrong("neither %s nor any of its rivals was confirmed", o.id)
		}
		l.abandon(o)
	}
}
