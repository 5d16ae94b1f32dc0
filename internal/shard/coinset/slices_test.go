package coinset

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
)

// checkPart checks a part with no changes in between.
func checkPart(t *testing.T, s *Set, part int) {
	t.Helper()
	for s.CheckLater(part); s.Checking(); {
		check(t, s.CheckSome())
	}
}

// The part grows, shrinks, is packed and is once cleared between the slices, and is saved between any two.
func TestALargePartIsImagedAndCheckedInSlicesWhileItChanges(t *testing.T) {
	const coins = 5 * maintainCoins
	choice, dir, options := rand.New(rand.NewPCG(1, 2)), world.NewDisk(1).FS(), Options{JournalAllowanceBytes: 1}
	s, err := found(dir, options, series(coins))
	check(t, err)
	defer s.Close()
	var imageSlices, checkSlices int
	for step := range 60 {
		if step == 52 {
			s.Clear(0)
		}
		for range choice.IntN(3000) {
			s.Remove(new(random(choice.Uint64N(2 * coins))))
		}
		for range choice.IntN(3000) {
			s.Add(new(random(choice.Uint64N(2 * coins))))
		}
		if !s.Checking() {
			s.CheckLater(0)
		}
		check(t, s.CheckSome())
		s.pace.Saves = maxRoundSaves // so that an image is always due
		check(t, s.Maintain())
		imageSlices, checkSlices = imageSlices+map[bool]int{true: 1}[s.Imaging()], checkSlices+map[bool]int{true: 1}[s.Checking()]
		if cp := finish(t, dir, s.Save()); step%7 == 0 || step >= 52 {
			loaded, err := Open(dir, cp, options)
			check(t, err)
			if !slices.Equal(loaded.Part(0), s.Part(0)) {
				t.Fatalf("step %d: the saved part has other coins, or has them in other positions", step)
			}
			loaded.Close()
		}
	}
	if imageSlices < 40 || checkSlices < 40 || s.saved.dropped < 40 {
		t.Errorf("%d slices of images and %d of checks left them unfinished, and %d blobs were dropped", imageSlices, checkSlices, s.saved.dropped)
	}
}

func TestSlicesFindAFlippedBitAnywhereInALargePart(t *testing.T) {
	const coins = 3 * maintainCoins
	for _, position := range []int{0, coins / 2, coins - 1} {
		s, err := found(&meter{}, Options{}, series(coins))
		check(t, err)
		for first, run := range s.Runs(0) {
			if at := position - int(first); at >= 0 && at < len(run) {
				run[at][20] ^= 1
			}
		}
		var checked, imaged error
		for s.CheckLater(0); s.Checking() && checked == nil; {
			checked = s.CheckSome()
		}
		chunks := len(s.journal.chunks)
		for s.beginImage(); s.Imaging(); {
			imaged = s.Maintain()
		}
		if checked == nil || imaged == nil || len(s.journal.chunks) != chunks {
			t.Errorf("position %d: the check gave %v, and the image %v", position, checked, imaged)
		}
		s.Close()
	}
}
