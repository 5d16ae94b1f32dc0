//go:build long || tooling

package outcome

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A volume that one replica holds must be, or become, a volume of one that never prunes.
func TestReplicasBindTheSameVolumesWheneverTheySaveRestartAndPrune(t *testing.T) {
	const seconds = 60
	rapid.Check(t, func(t *rapid.T) {
		options := Options{1, rapid.Int64Range(1, 20).Draw(t, "volume buckets"), rapid.Int64Range(1, 3000).Draw(t, "volume bytes")}
		steady := openWith(t, world.NewDisk(1).FS(), storage.Checkpoint{}, options)
		defer steady.Close()
		var all storage.Checkpoint
		for now := range int64(3 * seconds) {
			all = live(t, steady, min(now, seconds), min(now+1, seconds))
		}
		s := openWith(t, world.NewDisk(1).FS(), storage.Checkpoint{}, options)
		kept := rapid.Int64Range(1, 2*seconds).Draw(t, "kept")
		for now := int64(0); now < seconds; {
			next := min(seconds, now+rapid.Int64Range(0, 7).Draw(t, "step"))
			s.PruneBefore(now - kept)
			cp := live(t, s, now, next)
			for _, blob := range cp.Blobs {
				if IsVolume(blob) && !slices.Contains(all.Blobs, blob) {
					t.Fatalf("%v is not among %v", blob, all.Blobs)
				}
			}
			if rapid.IntRange(0, 4).Draw(t, "restart") == 4 {
				s.Close()
				s = openWith(t, s.dir, cp, options)
			}
			now = next
		}
		checkAnswers(t, s, max(0, seconds-kept), seconds)
		s.Close()
	})
}
