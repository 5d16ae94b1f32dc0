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

// opensVersion is the first of that file to have [First.Opens].
const opensVersion = 2

// A First is what that file holds. The file is gone once the replica is founded, so its format needs no level.
type First struct {
	storage.Checkpoint
	// Opens is the Unix second that a coordinator's host must reach before it founds the replica. Releases that would not wait cannot read it.
	Opens int64
}

// Write writes that file, once the checkpoint's blobs are in the directory.
func (f First) Write(dir storage.FS, self protocol.Node, genesis [32]byte) error {
	body := wire.Marshal(nil, f.code(opensVersion))
	if err := storage.WriteFile(dir, FirstName, sumOfFirst(self, genesis, body), body); err != nil {
		return err
	}
	return dir.Sync()
}

// ReadFirst is the inverse of [First.Write]. It refuses the file of another replica or of another build.
func ReadFirst(dir storage.FS, self protocol.Node, genesis [32]byte) (f First, _ error) {
	file, err := dir.Open(FirstName)
	if err != nil {
		return f, fmt.Errorf("%w: copy the whole of the bundle that `kestrel restore fetch` wrote", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return f, err
	}
	if len(text) < sha256.Size || string(text[:sha256.Size]) != string(sumOfFirst(self, genesis, text[sha256.Size:])) {
		return f, fmt.Errorf("the file %q is damaged, or is of another replica or another build: copy this replica's bundle again", FirstName)
	}
	body, version := text[sha256.Size:], uint8(opensVersion)
	if len(body) > 0 && body[0] == 1 {
		version = 1
	}
	err = wire.Unmarshal(body, f.code(version))
	return f, err
}

func (f *First) code(version uint8) func(*wire.Codec) {
	return func(c *wire.Codec) {
		c.Version(version)
		c.Bytes(&f.Head)
		if storage.CodeBlobs(c, &f.Blobs); version >= opensVersion {
			wire.Number(c, &f.Opens)
		}
	}
}

func sumOfFirst(self protocol.Node, genesis [32]byte, body []byte) []byte {
	sum := sha256.Sum256(append([]byte(ownerOf(self, genesis)), body...))
	return sum[:]
}
