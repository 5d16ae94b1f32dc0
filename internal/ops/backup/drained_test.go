package backup

import (
	"context"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/peers"
)

// A parting is where a replica stands for good once its shard has been removed. It counts from the entry at which the shard was empty.
type parting struct {
	applied, saved int
	stays          bool // it is not empty, so it does not take the new map
	silent         bool
	cloned         bool // the other logs have a clone's nonce for it
}

type parted struct {
	*world
	sites [protocol.Sites]parting
}

func (p parted) KeepLog(ctx context.Context, h admin.Host, stored uint64) (directory.Span, error) {
	span, err := p.world.KeepLog(ctx, h, stored)
	p.set(func() {
		at, end := p.sites[h.Site], p.lives[Group{h.Role, h.Group}].to
		if span.MapVersion = p.truth.Version; end.IsZero() {
			return
		}
		empty := int(p.appliedAt(end))
		if span.Applied, span.Saved = uint64(empty+at.applied), uint64(empty+at.saved); at.stays {
			span.MapVersion--
		}
		span.ID, span.Nonces = peers.FoundingID(h.Site), map[peers.ID]uint64{}
		for site, other := range p.sites {
			if other.cloned && !at.cloned {
				span.Nonces[peers.FoundingID(protocol.Site(site))] = 7
			}
		}
		if at.silent {
			err = context.DeadlineExceeded
		}
	})
	return span, err
}
