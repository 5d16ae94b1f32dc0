package health

import (
	"fmt"
	"slices"
	"time"
)

const (
	// RoomInterval is the time between two readings of a disk's free room, and roomHistory is how long they are kept.
	RoomInterval = 10 * time.Second
	roomHistory  = 6 * time.Hour
	// fillNotice is the warning that a disk gets, once it has been watched for trustedAfter. A shorter watch could be of one burst.
	fillNotice   = 14 * day
	trustedAfter = time.Hour
	// A disk is low, however fast it fills, when it has less than lowRoomBytes and less than a tenth free.
	lowRoomBytes = 1 << 30
)

const roomRemedy = "Add room. `kestrel archive` and `kestrel change retention` make coordinators need less. All sites fill at the same rate, so look at the others too."

// A Room is the recent readings of one disk's free bytes, one for each [RoomInterval].
type Room []int64

// Add returns the readings with one more.
func (r Room) Add(freeBytes int64) Room {
	return append(r[max(len(r)+1-int(roomHistory/RoomInterval), 0):], freeBytes)
}

// Trend returns how many bytes the disk loses in a day, and for how long it has been watched.
// It compares the lowest readings of the two halves of that time, so checkpoints that come and go do not count.
func (r Room) Trend() (bytesPerDay int64, watched time.Duration) {
	half := len(r) / 2
	if half == 0 {
		return 0, 0
	}
	lost := slices.Min(r[:len(r)-half]) - slices.Min(r[len(r)-half:])
	return int64(float64(max(lost, 0)) / float64(half) * float64(day/RoomInterval)), time.Duration(len(r)) * RoomInterval
}

// daysLeft is infinite for a disk that is not filling.
func (d *Disk) daysLeft() float64 {
	return float64(max(d.FreeBytes, 1)) / float64(max(d.FillsBytesPerDay, 0))
}

func (d *Disk) filling() bool {
	return d.FreeBytes < min(lowRoomBytes, d.SizeBytes/10) || d.WatchedMS >= trustedAfter.Milliseconds() && d.daysLeft() < float64(fillNotice/day)
}

func (d *Disk) outlook() string {
	free := fmt.Sprintf("%d MB is free", d.FreeBytes/1e6)
	switch days := d.daysLeft(); {
	case d.FillsBytesPerDay <= 0:
		return free + ", though it has not shrunk lately"
	case days >= 2:
		return fmt.Sprintf("%s, and at this rate it is full in %.0f days", free, days)
	case days*24 >= 2:
		return fmt.Sprintf("%s, and at this rate it is full in %.0f hours", free, days*24)
	default:
		return fmt.Sprintf("%s, and at this rate it is full within %.0f minutes", free, max(days*24*60, 2))
	}
}

// findFullDisks comes before the troubles that a full disk causes.
func (s *Status) findFullDisks(reports []Report) {
	level := Degraded
	if !s.Settling {
		level = Critical
	}
	s.note(level, nodesWhere(reports, func(r Report) bool { return r.Disk != nil && r.Disk.Full }),
		"A full disk has stopped %s.", roomRemedy+" The nodes go on when they are started again, as systemd does by itself. Delete none of their files.")
	var worst *Disk
	names := nodesWhere(reports, func(r Report) bool {
		d := r.Disk
		if d == nil || d.Full || !d.filling() {
			return false
		}
		if worst == nil || d.daysLeft() < worst.daysLeft() || d.daysLeft() == worst.daysLeft() && d.FreeBytes < worst.FreeBytes {
			worst = d
		}
		return true
	})
	if worst != nil {
		s.note(Degraded, names, "Room is running out on the disk of %s. At worst, "+worst.outlook()+".", roomRemedy)
	}
}
