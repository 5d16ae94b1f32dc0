package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/replica/storage"
)

func TestAStoredFileReadsAlikeAcrossItsPieces(t *testing.T) {
	ctx, content := context.Background(), make([]byte, 2*admin.PieceBytes+100)
	rand.NewChaCha8([32]byte{}).Read(content)
	r := Reader{Store: &memory{objects: map[string][]byte{}}}
	put := func(object []byte) Ref {
		ref := Ref{1, sha256.Sum256(object)}
		must(0, r.putOnce(ctx, ref.String(), object))
		return ref
	}
	var sums []byte
	for piece := range slices.Chunk(content, admin.PieceBytes) {
		sums = append(sums, new(put(piece)).Sum[:]...)
	}
	stored := File{storage.Blob{Label: "coins", Size: int64(len(content))}, put(sums)}
	file := must(newStoredDir(ctx, r, []File{stored}).Open(stored.Name()))
	for _, span := range [][2]int{{0, len(content)}, {admin.PieceBytes - 1, 2}, {5, 1}, {admin.PieceBytes, admin.PieceBytes}, {len(content) - 1, 2}, {len(content), 1}} {
		got, want := make([]byte, span[1]), content[span[0]:min(span[0]+span[1], len(content))]
		if n, err := file.ReadAt(got, int64(span[0])); !bytes.Equal(got[:n], want) || (err == io.EOF) != (n < len(got)) {
			t.Errorf("reading %d bytes at %d gives %d, %v", span[1], span[0], n, err)
		}
	}
}
