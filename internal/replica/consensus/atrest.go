package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// AtRest follows a stopped replica's log from the members and nonces of its checkpoint. It returns the
// log's nonces, and the members at the last committed entry followed by those after each later change.
func AtRest(members peers.Members, nonces peers.Nonces, log storage.Run, committed uint64) ([]peers.Members, peers.Nonces) {
	all, t := []peers.Members{members}, tail{nonces: nonces}
	for i, e := range log.Entries {
		index := log.After.Index + uint64(i) + 1
		switch Kind(e.Kind) {
		case Nonce:
			t.noteNonces([]*pb.Entry{{Index: &index, Term: &e.Term, Type: Nonce.Enum(), Data: e.Data}})
		case pb.EntryConfChangeV2:
			if ch, known := parseChange(e.Data); known {
				if members, _ = ch.apply(members); index <= committed {
					all = nil
				}
				all = append(all, members)
			}
		}
	}
	return all, t.nonces
}
