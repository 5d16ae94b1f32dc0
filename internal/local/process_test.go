package local

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestAReplicaHasOneThreadOnlyWhenThatIsAskedFor(t *testing.T) {
	shard := protocol.Node{Role: protocol.Shard}
	if n := (&Cluster{replicaThreads: 1}).processors(shard); n != 1 {
		t.Errorf("a replica has %d threads, want the one that was asked for", n)
	}
	if n := new(Cluster).processors(shard); n < 2 || n > 4 {
		t.Errorf("a replica has %d threads by default, want 2 to 4", n)
	}
}
