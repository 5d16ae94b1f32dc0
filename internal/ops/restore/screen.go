package restore

import (
	"encoding/binary"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// The verdicts of screening. The first two need no redo, and the rest refuse a claim.
const (
	InTheLogs     Verdict = "the logs confirm it"
	LongSettled   Verdict = "it expired well before the logs end, so their outcome stands"
	Invalid       Verdict = "it is invalid"
	TooLate       Verdict = "it expires later than the cluster could have admitted"
	Rejected      Verdict = "its home's log rejects it"
	NeverAdmitted Verdict = "its home's log shows that it was not confirmed"
	NeverVotedYes Verdict = "a shard's complete log shows that it was not confirmed"
	RivalOfProven Verdict = "it shares an input with a proven payment"
	RivalOfAClaim Verdict = "it shares an input with another claim, and neither is proven or chosen"
	UnchosenOrder Verdict = "it is an order of the issuer's that nothing proves: choose it if the issuer's books have it"
	NeverAnswered Verdict = "it had no answer, and nothing shows that it was confirmed"
)

// A screening is the search for what proves or refutes each claim.
//
// It looks only at the proven payments that are not redone, and at shares that no Admit names. A payment that
// is redone has taken its inputs away, and cannot have spent an output of a claim.
type screening struct {
	*Ledger
	makers map[protocol.Hash]*claim
	// spent has the inputs of proven payments.
	spent map[protocol.Hash]bool
	found []*claim // proven, in the order of finding
}

// redoClaims applies the proven claims, and then those that fill gaps.
func (w *Ledger) redoClaims(all []*claim) {
	s := screening{Ledger: w, makers: map[protocol.Hash]*claim{}, spent: map[protocol.Hash]bool{}}
	hasher := w.Keys.NewHasher()
	var hashes []protocol.Hash
	for _, c := range all {
		hashes = append(hashes, c.hashes...)
	}
	values := hasher.AppendValues(nil, hashes)
	var sound []*claim
	for _, c := range all {
		if c.verdict, values = c.check(values[:len(c.hashes)]), values[len(c.hashes):]; c.verdict != "" {
			continue
		}
		for _, h := range c.outputs() {
			s.makers[h] = c
		}
		sound = append(sound, c)
	}
	s.findProven(sound)
	for _, c := range s.found {
		if c.logged == nil {
			w.unredone[&c.payment], c.waited = struct{}{}, true
			w.redo(&c.payment)
		}
	}
	for _, c := range s.withoutRivals(s.gapFillers(sound)) {
		w.redo(&c.payment)
	}
}

// findProven finds the claims that have a proven payment's tag. A coin's hash names the
// payment that made it, so a claim is also proven if a proven payment has made or spent one of its outputs.
func (s *screening) findProven(claims []*claim) {
	byRef := map[protocol.Ref]*claim{}
	for _, c := range claims {
		byRef[c.Ref], byRef[c.Short()] = c, c // a log may lack the tail
	}
	for _, p := range s.sortedUnredone() {
		if c := byRef[p.Ref]; c != nil {
			if s.prove(c); p.verdict == LacksAShare {
				delete(s.unredone, p) // the claim takes its place
			} else {
				c.logged = p
			}
		}
		s.follow(s.takes(p))
	}
	for _, share := range s.kept {
		for _, h := range slices.Concat(share.Inputs, share.Outputs) {
			s.prove(s.makers[h])
		}
	}
	for i := 0; i < len(s.found); i++ {
		s.follow(s.takes(&s.found[i].payment))
	}
}

// takes returns what no two confirmed payments share: the inputs, and the tag's place in its bucket of outcomes, which counts as one more input.
func (s *screening) takes(p *payment) []protocol.Hash {
	var place protocol.Hash
	binary.BigEndian.PutUint64(place[copy(place[:], p.Tag[:]):], uint64(s.homes[p.home].Bucket(p.Ref)))
	return append(slices.Clip(p.inputs()), place)
}

func (s *screening) prove(c *claim) {
	if c != nil && !c.proven {
		c.proven, s.found = true, append(s.found, c)
	}
}

func (s *screening) follow(inputs []protocol.Hash) {
	for _, h := range inputs {
		s.spent[h] = true
		s.prove(s.makers[h])
	}
}

// A held is a hash that a share has locked as an input, or staged as an output.
type held struct {
	protocol.Hash
	output bool
}

// gapFillers gives a verdict to each unproven claim that fills no gap, and returns the others.
func (s *screening) gapFillers(claims []*claim) (fillers []*claim) {
	standing, keptWith, awaited := map[held]bool{}, map[protocol.Hash]*protocol.Share{}, map[protocol.Hash]bool{}
	for _, share := range s.standing {
		for i, h := range slices.Concat(share.Inputs, share.Outputs) {
			standing[held{h, i >= len(share.Inputs)}] = true
		}
	}
	for i, share := range s.kept {
		for _, h := range share.Inputs {
			keptWith[h] = &s.kept[i]
		}
	}
	for p := range s.unredone {
		for _, h := range p.outputs() {
			awaited[h] = true
		}
	}
	for _, c := range claims {
		if c.proven {
			continue
		}
		// A kept share that has only inputs does not say whose it is, so it may be the claim's own. Had it one of the claim's outputs, that would be proven.
		taken := func(h protocol.Hash) bool {
			share := keptWith[h]
			return s.spent[h] || share != nil && (len(share.Outputs) > 0 || slices.ContainsFunc(share.Inputs, func(in protocol.Hash) bool { return !slices.Contains(c.inputs(), in) }))
		}
		impossible := func(h protocol.Hash) bool {
			_, exists := s.coins.Find(&h)
			return !exists && !awaited[h] && s.makers[h] == nil
		}
		switch h := s.homes[c.home]; {
		case c.Expiry >= s.Report.LogTime:
			c.verdict = TooLate
		case slices.ContainsFunc(s.takes(&c.payment), taken):
			c.verdict = RivalOfProven
		case h.log.Complete && !s.hopeful[c.Tag], h.end.time > c.Expiry && !s.admitted[c.Tag]: // "expired" is never logged
			c.verdict = NeverAdmitted
		case s.lacksAVote(c, standing):
			c.verdict = NeverVotedYes
		case slices.ContainsFunc(c.inputs(), impossible):
			c.verdict = LacksAnInput
		case c.order != nil && !slices.Contains(s.Chosen, c.id):
			c.verdict = UnchosenOrder
		case c.asserted || slices.Contains(s.Chosen, c.id):
			fillers = append(fillers, c)
		default:
			c.verdict = NeverAnswered
		}
	}
	for i := 0; i < len(fillers); i++ { // a child can be answered before its parent
		for _, h := range fillers[i].inputs() {
			if parent := s.makers[h]; parent != nil && parent.verdict == NeverAnswered {
				parent.verdict, fillers = "", append(fillers, parent)
			}
		}
	}
	return fillers
}

func (s *screening) lacksAVote(c *claim, standing map[held]bool) bool {
	for i, h := range c.hashes {
		if s.witnessed[h.Part(s.Machines.Layout.PartBits)] && !standing[held{h, i >= c.ins}] {
			return true
		}
	}
	return false
}

// withoutRivals leaves out each claim that shares an input with another, unless it alone of them is chosen.
func (s *screening) withoutRivals(claims []*claim) []*claim {
	spenders, chosenSpenders := map[protocol.Hash]int{}, map[protocol.Hash]int{}
	for _, c := range claims {
		for _, h := range s.takes(&c.payment) {
			if spenders[h]++; slices.Contains(s.Chosen, c.id) {
				chosenSpenders[h]++
			}
		}
	}
	return slices.DeleteFunc(claims, func(c *claim) bool {
		rivals := spenders
		if slices.Contains(s.Chosen, c.id) {
			rivals = chosenSpenders
		}
		if slices.ContainsFunc(s.takes(&c.payment), func(h protocol.Hash) bool { return rivals[h] > 1 }) {
			c.verdict = RivalOfAClaim
		}
		return c.verdict != ""
	})
}
