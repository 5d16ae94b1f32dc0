package replica

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

// Two releases that have one version connect, so they must be able to read each other's frames.
func TestAChangeOfTheReplicasMessagesRaisesTheVersion(t *testing.T) {
	const want = "version 13 encodes the samples as 60f4f67b13dc7be1"
	if got := fmt.Sprintf("version %d encodes the samples as %.8x", protocol.Version, sha256.Sum256(bytes.Join(sampleFrames(), nil))); got != want {
		t.Errorf("got %q, want %q: if a message has changed or been added, raise protocol.Version, and then correct this test", got, want)
	}
}
