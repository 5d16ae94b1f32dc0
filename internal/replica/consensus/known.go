package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kestrel.example/kestrel/internal/protocol/wire"
)

// Knows reports whether this program can apply an entry. The data of a [Command] is for its state machine to judge.
func Knows(kind Kind, data []byte) bool {
	switch kind {
	case Nonce:
		return len(data) == 8 || len(data) == 16
	case pb.EntryConfChangeV2:
		_, known := parseChange(data)
		return known
	}
	return kind == Command || kind == Check
}

func parseChange(data []byte) (ch change, known bool) {
	var proposed pb.ConfChangeV2
	known = proto.Unmarshal(data, &proposed) == nil && wire.Unmarshal(proposed.Context, ch.code) == nil
	return ch, known
}
