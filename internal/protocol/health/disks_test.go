package health

import (
	"strings"
	"testing"
	"time"
)

func TestTheStatusSaysWhenADiskWillBeFull(t *testing.T) {
	const gb = 1e9
	for _, c := range []struct {
		free, lostEachDay int64
		watched           time.Duration
		want              string
	}{
		{1000 * gb, 100 * gb, 8 * time.Hour, "full in 10 days"},
		{2000 * gb, 100 * gb, 8 * time.Hour, ""},
		{1000 * gb, 100 * gb, 10 * time.Minute, ""},
		{10 * gb, 0, 8 * time.Hour, ""},
		{gb / 2, 24 * gb, 10 * time.Minute, "full within 30 minutes"},
		{gb / 1000, 0, time.Minute, "1 MB is free"},
	} {
		var room Room
		for left := int64(c.watched/RoomInterval) - 1; left >= 0; left-- { // with a checkpoint every half minute
			room = room.Add(c.free + left*c.lostEachDay/int64(day/RoomInterval) + left%3*gb)
		}
		rate, watched := room.Trend()
		s := Status{Settling: true}
		s.findFullDisks([]Report{{Disk: &Disk{FreeBytes: c.free, SizeBytes: 4000 * gb, FillsBytesPerDay: rate, WatchedMS: watched.Milliseconds()}}})
		if warned := len(s.Problems) > 0; warned != (c.want != "") || warned && !strings.Contains(s.Problems[0].What, c.want) {
			t.Errorf("%+v gives %v", c, s.Problems)
		}
	}
}
