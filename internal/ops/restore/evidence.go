package restore

import (
	"cmp"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/shard"
)

// evidence gathers what the logs say, as a [backup.Follower].
type evidence struct {
	ledger *ledger
	err    error // of the cut
	claims []*claim

	admits []admit
	parts  map[partName]*part
	homes  protocol.Homes
	logs   map[uint16]*homeLog
}

// An admit is a batch as its coordinator's log has it at its end.
type admit struct {
	coordinator uint16
	batch       protocol.BatchID
	attempts    []coordinator.Attempt
	shards      []shardAttempts
	changes     map[uint32]*protocol.Supply // of the attempts whose orders are good
}

type shardAttempts struct {
	shard    uint16
	attempts []uint32 // one for each of the shard's shares
}

// A partName names what one shard has of one batch.
type partName struct {
	coordinator, shard uint16
	batch              protocol.BatchID
}

type part struct {
	shard.Voted
	resolutions []resolution // one for each share
}

// A resolution is the first that a share had.
type resolution struct {
	made, keep bool
	number     uint64
}

// A homeLog is what a coordinator says of the claims, each of which counts only if this is its home.
type homeLog struct {
	time     int64
	atBase   map[protocol.Tag]protocol.Answer // the outcomes in its checkpoint, and [protocol.Pruned] for all that are past change there
	admitted map[protocol.Tag]bool            // at its end
}

func (e *evidence) Cut(cut shard.CutRange) { e.err = cmp.Or(e.err, e.ledger.addCut(cut)) }

func (e *evidence) Coordinator(group uint16, c coordinator.Replay) (apply func([]byte), end func()) {
	log := &homeLog{atBase: map[protocol.Tag]protocol.Answer{}, admitted: map[protocol.Tag]bool{}}
	for _, claim := range e.claims {
		if answer, complete := c.Outcome(claim.Ref); answer != 0 || complete {
			log.atBase[claim.Tag] = cmp.Or(answer, protocol.Pruned)
		}
	}
	batches := c.BatchesAfter(protocol.BatchID{})
	apply = func(entry []byte) {
		var last protocol.BatchID
		if c.Apply(entry); len(batches) > 0 {
			last = batches[len(batches)-1].ID()
		}
		batches = append(batches, c.BatchesAfter(last)...)
	}
	return apply, func() {
		for _, b := range batches {
			e.admits = append(e.admits, admitOf(group, c, b))
		}
		for _, claim := range e.claims {
			if c.Admitted(claim.Tag) {
				log.admitted[claim.Tag] = true
			}
			if claim.Order == nil {
				continue
			} else if change, err := c.CheckOrder(claim.Ref, claim.Order); err == nil {
				claim.change = &change
			}
		}
		log.time, e.logs[group] = c.LogTime(), log
		e.homes.Handovers = e.homes.Handovers.With(c.Homes().Handovers)
	}
}

func admitOf(group uint16, c coordinator.Replay, b coordinator.Batch) admit {
	a := admit{coordinator: group, batch: b.ID(), attempts: b.Attempts(), changes: map[uint32]*protocol.Supply{}}
	for shard, attempts := range b.Parts {
		a.shards = append(a.shards, shardAttempts{shard, attempts})
	}
	for i, attempt := range a.attempts {
		if attempt.Order == nil {
			continue
		} else if change, err := c.CheckOrder(attempt.Ref, attempt.Order); err == nil {
			a.changes[uint32(i)] = &change
		}
	}
	return a
}

func (e *evidence) Shard(group uint16, s shard.Replay) (apply func([]byte), end func()) {
	e.addVotes(group, s.OpenBatches())
	return func(entry []byte) {
		voted, resolved := s.Watch(entry)
		e.addVotes(group, voted)
		for _, r := range resolved {
			p := e.parts[partName{r.Coordinator, group, r.Batch}]
			for _, next := range r.Resolutions {
				if int(next.Share) < len(p.resolutions) && !p.resolutions[next.Share].made {
					p.resolutions[next.Share] = resolution{true, next.Keep, next.Number}
				}
			}
		}
	}, func() {}
}

func (e *evidence) addVotes(group uint16, voted []shard.Voted) {
	for _, v := range voted {
		e.parts[partName{v.Coordinator, group, v.Batch}] = &part{v, make([]resolution, len(v.Votes))}
	}
}
