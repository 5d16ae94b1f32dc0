package shard

// room has the sizes of set at which this replica is full, and at which its group refuses to add coins. 0 means none.
type room struct{ ownBytes, agreedBytes int64 }

// SetRoom takes the present limits on the set. Until it is called, both are [Limits.SetBytes].
func (s *Shard) SetRoom(ownBytes, agreedBytes int64) { s.room = &room{ownBytes, agreedBytes} }

func (s *Shard) presentRoom() room {
	if s.room == nil {
		return room{s.Limits.SetBytes, s.Limits.SetBytes}
	}
	return *s.room
}

// refusesCoins is what a leader tells the coordinators. One host's limit must not decide that for all five.
func (s *Shard) refusesCoins() bool { return s.fills(s.presentRoom().agreedBytes) }

// refusesMerges reports whether not even a merge may add coins to the shard. Without that, a payer could split coins elsewhere and merge them here without end.
func (s *Shard) refusesMerges() bool {
	limit := s.presentRoom().agreedBytes
	return s.fills(limit) && s.fills(limit+s.Limits.MergeBytes)
}

// full reports whether this replica is at its own limit.
func (s *Shard) full() bool { return s.fills(s.presentRoom().ownBytes) }

// fills leaves out spare memory, which is not all given back, so that merges make room.
func (s *Shard) fills(limit int64) bool {
	return limit > 0 && s.set.Bytes()-s.set.SpareBytes() >= limit
}
