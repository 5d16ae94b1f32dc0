package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
)

// open carries a store on, or begins one. From then on the backup uses no other, whatever comes to be at its place.
func (s *shipper) open(ctx context.Context) error {
	found, err := store.Identity(ctx, s.Store)
	if err != nil {
		return err
	}
	s.reader.Store = store.Only(s.Store, found)
	numbers, err := s.reader.numbers(ctx, indexFolder)
	if err == nil && len(numbers) == 0 {
		s.next = Record{Store: cmp.Or(found, rand.Text()), Number: 1, Logs: map[Group]Log{}}
		if err = s.mayBegin(ctx); err == nil && found == "" && s.CheckPlace != nil { // after the wait, which may be long
			err = s.CheckPlace()
		}
	} else if err == nil {
		err = s.resume(ctx, numbers)
	}
	if err := cmp.Or(err, s.next.checkIdentity(found)); err != nil {
		return err
	}
	if found == "" { // It is tried only once, since by a later try another store may be at this place.
		if err := s.reader.putOnce(ctx, store.IdentityName, []byte(s.next.Store)); errors.Is(err, errTaken) {
			return errShared(store.IdentityName)
		} else if err != nil {
			return err
		}
	}
	s.next.Identified, s.reader.Store = true, store.Only(s.Store, s.next.Store)
	return nil
}

// checkIdentity returns an error unless a record belongs in a store with an identity, which is empty if that has none.
func (r Record) checkIdentity(found string) error {
	if found == r.Store || found == "" && !r.Identified {
		return nil
	}
	return &Damage{store.IdentityName, "it is missing or altered. If this is the whole store, and its file system is mounted, write " + r.Store + " to that object"}
}

// resume takes up the index at its last record that can be read.
func (s *shipper) resume(ctx context.Context, numbers []uint64) (err error) {
	var damage error
	last := numbers[len(numbers)-1]
	for _, number := range slices.Backward(numbers[max(len(numbers)-maxDamagedEnd, 0):]) {
		var record storedRecord
		if record, err = s.reader.record(ctx, number); isDamage(err) {
			damage = err
			continue
		} else if err != nil {
			return err
		}
		if s.restoredSince(record.Setup.MapVersion) {
			return errRestored
		}
		s.written, s.next = record.Record, record.Record
		s.next.Number, s.next.Runs, s.next.Logs, s.next.Previous = last+1, nil, maps.Clone(record.Logs), Sum{}
		if number == last {
			s.next.Previous = record.sum
		}
		s.troubles.recall(record.Alarms)
		if s.distrusts.Store(record.Damage != ""); damage != nil {
			s.noteDamage(damage)
		}
		s.adoptStoredMap(ctx, record.Setup.Map)
		return s.followFromBase(ctx)
	}
	return fmt.Errorf("%w. If this is another cluster's store, name this one's own, or a new one", err)
}

// followFromBase has all changes of the map since the newest base accounted for again.
func (s *shipper) followFromBase(ctx context.Context) (err error) {
	if s.next.Base.Number == 0 {
		return nil
	}
	if s.followed, err = s.reader.mapAtBase(ctx, s.next.Base); isDamage(err) {
		s.noteDamage(err)
		return nil
	}
	return err
}

var errStoreGone = errors.New("the store is empty, but the cluster says that this backup may have written to it: mount its file system. " +
	"To begin afresh, name another directory or prefix. If the map has been founded again since this backup last ran, issue it a new credential instead")

// mayBegin waits until the map's replicas say whether this backup has had a store at this place. A store on a file
// system that is not mounted looks empty, and one that was begun there would vanish under the mount.
func (s *shipper) mayBegin(ctx context.Context) error {
	for ok := true; ok; ok = sleep.For(ctx, shipInterval) {
		if m, err := s.Nodes.Latest(ctx); mustStop(m, err) { // which also finds replicas that have moved
			return err
		}
		var err error
		had := slices.ContainsFunc(s.places(), func(place string) bool {
			had, unknown := s.hadStoreAt(ctx, place)
			err = cmp.Or(err, unknown)
			return had
		})
		switch {
		case had:
			return errStoreGone
		case err != nil:
			s.troubles.raise(nodesFail, fmt.Errorf("the store is empty, and none is begun until three replicas of the map say that there was none before: %w", err))
		default:
			s.troubles.end(nodesFail)
			return nil
		}
	}
	return ctx.Err()
}

// places returns the hashes by which the map's replicas may know the store's place. The first is what this backup tells them.
// An earlier release told them of the name just as it was written.
func (s *shipper) places() (hashes []string) {
	endpoint, name, _ := strings.Cut(s.Place, " ")
	for _, place := range slices.Compact([]string{strings.TrimRight(endpoint, "/") + " " + store.PlainName(name), s.Place}) {
		hashes = append(hashes, fmt.Sprintf("%x", sha256.Sum256([]byte(place))))
	}
	return hashes
}

// hadStoreAt takes two replicas' word for yes, since one may be stolen, and a majority's for no.
func (s *shipper) hadStoreAt(ctx context.Context, place string) (_ bool, unknown error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	yes, no, status := 0, 0, s.status()
	status.Place = place
	for _, err := range inOrder(protocol.Sites, protocol.Sites, func(site int) (any, error) {
		return nil, s.Nodes.Tell(ctx, s.mapReplica(protocol.Site(site)), status)
	}) {
		switch {
		case errors.Is(err, admin.ErrOtherStore):
			yes++
		case err == nil:
			no++
		default:
			unknown = err
		}
	}
	if yes >= 2 || no >= protocol.Majority {
		return yes >= 2, nil
	}
	return false, unknown
}

func (s *shipper) mapReplica(site protocol.Site) admin.Host {
	node := protocol.Node{Role: protocol.Map, Site: site}
	return admin.Host{Node: node, Endpoint: s.Cluster.Endpoint(node)}
}

// restoredSince reports whether the cluster file is of a restore that came after a version of the map.
// That version would hide the new nodes. Only a restore founds any but the map's with the first version of an epoch.
func (s *shipper) restoredSince(version uint64) bool {
	for node, at := range s.Cluster.Nodes {
		if node.Role != protocol.Map && at.Generation > version && at.Generation == clustermap.FirstVersion(clustermap.EpochOf(at.Generation)) {
			return true
		}
	}
	return false
}

func (s *shipper) epochOfFile() (epoch uint64) {
	for _, at := range s.Cluster.Nodes {
		epoch = max(epoch, clustermap.EpochOf(at.Generation))
	}
	return epoch
}

// adoptStoredMap finds nodes that have moved since the cluster file was written. Without it, the file is all there is.
// A map that was founded again may lack something that the stored one has, which would then shut it out for good.
func (s *shipper) adoptStoredMap(ctx context.Context, ref Ref) {
	if text, err := s.reader.object(ctx, ref); err == nil {
		if m, err := (cluster.Notary{Network: s.Cluster.Genesis.Network, Trust: s.Credential.WithRetired()}).DecodeCopy(text, nil); err == nil && m.Epoch() >= s.epochOfFile() {
			s.Cluster.Adopt(m)
		}
	}
}
