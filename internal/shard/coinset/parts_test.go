package coinset

import (
	"encoding/binary"
	"errors"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// evenParts returns sources that give each part so many coins.
func evenParts(sources int, options Options, each uint64) (list []PartSource) {
	for range sources {
		coins := make([]protocol.Hash, each)
		list = append(list, func(part int) []protocol.Hash {
			for i := range coins {
				coins[i] = random(uint64(part)*each + uint64(i))
				binary.BigEndian.PutUint16(coins[i][4:], uint16(part<<(16-options.PartBits)))
			}
			return coins
		})
	}
	return list
}

func TestASetThatIsCreatedByPartOpensWhole(t *testing.T) {
	const each = 3 * chunkHashes / 2
	dir, options := world.NewDisk(1).FS(), Options{PartBits: 3}
	cp, err := CreateByPart(dir, options, 1<<22, evenParts(1, options, uint64(each)))
	check(t, err)
	set, err := Open(dir, cp, options)
	check(t, err)
	defer set.Close()
	if coin := evenParts(1, options, uint64(each))[0](5)[each-1]; len(cp.Blobs) < 2 || set.Len() != int64(each<<options.PartBits) || !set.Has(&coin) {
		t.Errorf("%d blobs gave %d coins, or lack one", len(cp.Blobs), set.Len())
	}
}

func TestBlobsThatAreReadAheadAreCheckedAndPlayedInOrder(t *testing.T) {
	dir, err := storage.OpenDir(t.TempDir())
	check(t, err)
	defer dir.Close()
	options := Options{PartBits: 4}
	cp, err := CreateByPart(dir, options, 1<<30, evenParts(3, options, 500))
	check(t, err)
	set, err := Open(dir, cp, options)
	check(t, err)
	defer set.Close()
	for part := range 1 << options.PartBits { // each removal gives a position, which is right only after those before it
		for _, coin := range set.Part(part)[:100] {
			set.Remove(&coin)
		}
		save := set.Save()
		cp, err = save.Write(dir)
		check(t, err)
		save.Done()
	}
	loaded, err := open(dir, cp, options, 3)
	check(t, err)
	defer loaded.Close()
	if len(cp.Blobs) < manyBlobs+readAhead+playBehind || loaded.Digest() != set.Digest() {
		t.Errorf("%d blobs gave %d of %d coins", len(cp.Blobs), loaded.Len(), set.Len())
	}
	check(t, dir.Remove(cp.Blobs[manyBlobs/2].Name()))
	if _, err := open(dir, cp, options, 3); !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("without a blob: %v", err)
	}
}

// BenchmarkColdOpen loads a set that has just been written past the page cache, in ranges as large as 8 billion coins make them.
func BenchmarkColdOpen(b *testing.B) {
	dir, err := storage.OpenDir(b.TempDir())
	check(b, err)
	defer dir.Close()
	var options Options
	for *benchCoins>>options.PartBits > 8_000_000_000>>16 {
		options.PartBits++
	}
	cp, err := CreateByPart(dir, options, int64(*benchCoins), evenParts(8, options, *benchCoins>>options.PartBits))
	check(b, err)
	for b.Loop() {
		set, err := Open(dir, cp, options)
		check(b, err)
		set.Close()
	}
}
