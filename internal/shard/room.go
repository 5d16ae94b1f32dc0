package shard

// SetAgreedBytes takes the size of the set at which the group refuses to add coins, where 0 means none.
// Until it is called, the replica goes by its own [Limits.SetBytes].
func (s *Shard) SetAgreedBytes(limit int64) { s.agreedBytes = &limit }

// refusesCoins is what a leader tells the coordinators. One host's limit must not decide that for all five.
func (s *Shard) refusesCoins() bool {
	if s.agreedBytes == nil {
		return s.full()
	}
	return s.fills(*s.agreedBytes)
}

// full reports whether this replica is at its own limit.
func (s *Shard) full() bool { return s.fills(s.Limits.SetBytes) }

// fills leaves out spare memory, which is not all given back, so that merges make room.
func (s *Shard) fills(limit int64) bool {
	return limit > 0 && s.set.Bytes()-s.set.SpareBytes() >= limit
}
