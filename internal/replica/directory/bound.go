package directory

// A log cannot be cut while it is the only way to build a second state, or a right one. Then it is bounded by adding no more to it.

// unconfirmedLogs is how many times the usual log a leader may have, while only its own copies agree with it.
// It is below copyingLogs since a follower's log may begin earlier.
const unconfirmedLogs = copyingLogs / 2

// TakesEntries reports whether the log may grow. There must be a checkpoint for new entries to follow, even if it is damaged
// or yet to be loaded. An outvoted replica can save none, so once its log is full it waits for the one that it is fetching.
func (d *Directory) TakesEntries() bool {
	return !d.manifest.dropped && !(d.Outvoted() && d.download.copy.active && d.logExceeds(copyingLogs))
}

// TakesProposals reports whether a leader's machine may add to the log. While only copies of one
// state agree there is no witness, and so nothing that it proposed could settle a payment.
func (d *Directory) TakesProposals() bool {
	return !d.digests.onlyCopiesAgree(d.manifest.at.Index) || !d.logExceeds(unconfirmedLogs)
}

func (d *Directory) logExceeds(logs int64) bool {
	return d.state == running && d.log.Bytes() > logs*int64(d.cfg.LogBytes)
}
