package peers

import "kestrel.example/kestrel/internal/protocol"

// Shards is the section in which a coordinator's replica says which shards it can use. A follower
// tries those that its leader cannot, and those that it could not when it last led.
type Shards struct {
	Unreached protocol.ShardSet // their votes are overdue if it leads, and otherwise they have yet to pass its trial
	Reached   protocol.ShardSet // they have passed its trial
	Blamed    protocol.ShardSet // from a leader: it is asking their leaders to make way
	Beside    bool              // all are led from its own site; this is not sent
}
