//go:build findings

package wallet

// MakeWithNoUptime makes a store one that was made on a system with no /proc, under a clock that was so fast.
func (s *Store) MakeWithNoUptime(fastSeconds int64) error {
	return s.changeFence(func(row *fenceRow) { row.Made, row.Uptime = row.Made+fastSeconds, uptime{} })
}
