package protocol

import "slices"

// A Restore is one founding of the cluster from a backup.
type Restore struct {
	// Build is the SHA-256, in hexadecimal, of the checkpoints that the groups started from.
	Build string `json:"build"`
	// Version is that of the first map, and the generation of every node that was founded with it.
	Version uint64 `json:"version"`
	// Lost has the expiry of every payment that may have been lost. It is empty if none was, and ends at [Restore.Time] either way.
	Lost Span `json:"lost,omitzero"`
}

// Time returns the Unix second at which the restored coordinators' time began. It is zero if an earlier release built them, and lost nothing.
func (r Restore) Time() int64 { return r.Lost.Before }

// A Span is the Unix times from From up to, but not including, Before.
type Span struct {
	From   int64 `json:"from"`
	Before int64 `json:"before"`
}

// Has reports whether a time is in the span.
func (s Span) Has(unix int64) bool { return s.From <= unix && unix < s.Before }

// LastRestore returns the restore that founded the cluster as it is now, or the zero value if genesis did.
func (t *Topology) LastRestore() Restore {
	if len(t.Restores) == 0 {
		return Restore{}
	}
	return t.Restores[len(t.Restores)-1]
}

// AfterRestores returns what a validator makes of a coordinator's answer. "Expired" says that a payment
// was never confirmed, and a restore that may have lost it cannot know that.
func (t *Topology) AfterRestores(a Answer, expiry int64) Answer {
	if a == Expired && slices.ContainsFunc(t.Restores, func(r Restore) bool { return r.Lost.Has(expiry) }) {
		return LostInRestore
	}
	return a
}
