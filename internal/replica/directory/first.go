package directory

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

// FirstName is a file in the unused directory of a restored replica. It describes the checkpoint that the replica is to be founded with.
const FirstName = "first-checkpoint"

// WriteFirst writes that file, once the checkpoint's blobs are in the directory.
func WriteFirst(dir storage.FS, self protocol.Node, genesis [32]byte, cp storage.Checkpoint) error {
	body := wire.Marshal(nil, codeFirst(&cp))
	if err := storage.WriteFile(dir, FirstName, sumOfFirst(self, genesis, body), body); err != nil {
		return err
	}
	return dir.Sync()
}

// ReadFirst is the inverse of [WriteFirst]. It refuses the file of another replica or of another build.
func ReadFirst(dir storage.FS, self protocol.Node, genesis [32]byte) (cp storage.Checkpoint, _ error) {
	file, err := dir.Open(FirstName)
	if err != nil {
		return cp, fmt.Errorf("%w: copy the whole of the bundle that `kestrel restore fetch` wrote", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return cp, err
	}
	if len(text) < sha256.Size || string(text[:sha256.Size]) != string(sumOfFirst(self, genesis, text[sha256.Size:])) {
		return cp, fmt.Errorf("the file %q is damaged, or is of another replica or another build: copy this replica's bundle again", FirstName)
	}
	err = wire.Unmarshal(text[sha256.Size:], codeFirst(&cp))
	return cp, err
}

func codeFirst(cp *storage.Checkpoint) func(*wire.Codec) {
	return func(c *wire.Codec) {
		c.Version(1)
		c.Bytes(&cp.Head)
		storage.CodeBlobs(c, &cp.Blobs)
	}
}

func sumOfFirst(self protocol.Node, genesis [32]byte, body []byte) []byte {
	sum := sha256.Sum256(append([]byte(ownerOf(self, genesis)), body...))
	return sum[:]
}
