package protocol

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"kestrel.example/kestrel/internal/protocol/release"
)

// tallyOfBytes depends on every byte of every hash, and not on how they are split among calls.
func tallyOfBytes(hashes []byte) (t Tally) {
	for h := range slices.Chunk(hashes, HashBytes) {
		t = t.Plus(Tally{Value: Sum{Lo: xxhash.Sum64(h)}, Coins: 1})
	}
	return t
}

func foldedHashes(n int) (all []byte) {
	random := rand.NewChaCha8([32]byte{byte(n)})
	for range n {
		var h Hash
		random.Read(h[:])
		h.Fold()
		all = append(all, h[:]...)
	}
	return all
}

func checkFramed(t *testing.T, frame []byte) {
	want, wantErr := Decode(frame)
	got, err := DecodeFramed(frame)
	if (err == nil) != (wantErr == nil) {
		t.Fatalf("got %v, where Decode gives %v", err, wantErr)
	}
	view, isView := want.(*View)
	if !isView {
		return
	}
	framed := got.(*FramedView)
	if framed.Bytes() != view.Bytes() || framed.Tally(tallyOfBytes) != tallyOfBytes(view.Plus).Minus(tallyOfBytes(view.Minus)) {
		t.Errorf("it has other hashes, in %d bytes for %d", framed.Bytes(), view.Bytes())
	}
	if framed.Plus, framed.Minus = view.Plus, view.Minus; !reflect.DeepEqual(&framed.View, view) {
		t.Error("it differs in more than its hashes")
	}
}

func viewFrames(sizes ...int) (frames [][]byte) {
	for _, level := range []release.Level{release.Base, release.Columns} {
		for _, n := range sizes {
			frames = append(frames, EncodeAt(level, &View{ViewAsk: ViewAsk{7, 1, 3, 4}, NextPiece: 5, Plus: foldedHashes(n), Minus: foldedHashes(n / 2), Owned: 2}))
		}
	}
	return frames
}

func TestAFramedViewHasTheTallyOfTheView(t *testing.T) {
	for _, frame := range viewFrames(0, 1, 4096, 8195) {
		if _, err := DecodeFramed(frame); err != nil {
			t.Fatal(err)
		}
		checkFramed(t, frame)
		checkFramed(t, frame[:len(frame)/2])
	}
}

func FuzzDecodeFramed(f *testing.F) {
	for _, frame := range viewFrames(0, 3) {
		f.Add(frame)
	}
	f.Fuzz(checkFramed)
}
