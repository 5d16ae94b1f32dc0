package wallet

import (
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// heard is the row of heardTable: what the cluster has told the store, and may be unable to tell it again.
type heard struct {
	// Lineage is the longest that it has told.
	Lineage *money.Lineage `json:"lineage,omitempty"`
	// LeadEnds is when its time was last due to stop being ahead of its hosts', in Unix seconds. MostLead is the most that it has been ahead.
	LeadEnds int64         `json:"lead_ends,omitempty"`
	MostLead time.Duration `json:"most_lead,omitempty"`
	// HostAhead is how fast this host's clock was at the last call, if by more than clockTolerance.
	HostAhead time.Duration `json:"host_ahead,omitempty"`
}

// leadErrorSeconds covers the rounding of leads. A smaller change is not worth a commit.
const leadErrorSeconds = 6

const clockTolerance = time.Minute

func heardIn(tx *kv.Tx) *heard {
	h := new(heard)
	load(tx, []byte{heardTable}, h)
	return h
}

// timeOfDay is the time by the clocks of the cluster's hosts.
func timeOfDay(info client.Info) time.Time { return clusterTime(info).Add(-info.ClockLead) }

// with adds what the cluster says now.
func (h heard) with(info client.Info) heard {
	if info.Lineage.Len() > h.Lineage.Len() {
		h.Lineage = info.Lineage
	}
	ends := timeOfDay(info).Unix() + int64(info.ClockLead/time.Second)*timing.CatchUpFactor
	const tolerance = leadErrorSeconds * timing.CatchUpFactor
	if ends < h.LeadEnds-tolerance || ends > h.LeadEnds+tolerance && info.ClockLead > 0 {
		h.LeadEnds, h.MostLead = ends, max(h.MostLead, info.ClockLead)
	}
	if ahead := info.ClockLead - info.ClockOffset; ahead <= clockTolerance {
		h.HostAhead = 0
	} else if (ahead - h.HostAhead).Abs() > clusterClockError {
		h.HostAhead = ahead
	}
	return h
}

// now is the time for the account's records. Those never go back, so one moment of a fast clock would stay in them.
func (a account) now() time.Time { return time.Now().Add(-heardIn(a.tx).HostAhead) }

// leadAt bounds the seconds by which the cluster's time was ahead at some time of day. A restore's lead is at most a window, however late the store heard of it.
func (h heard) leadAt(unix int64, info client.Info) int64 {
	if h.MostLead == 0 || unix > h.LeadEnds {
		return 0
	}
	return min((h.LeadEnds-unix)/timing.CatchUpFactor, int64(h.MostLead/time.Second)+windowSeconds(info)) + leadErrorSeconds
}

// hear fails unless a cluster is the store's own, and saves what it has newly told.
func (s *Store) hear(c Cluster) error {
	if err := s.checkNetwork(c); err != nil {
		return err
	}
	if known, info := *s.heard.Load(), c.Info(); known.with(info) != known {
		s.db.Update(func(tx *kv.Tx) error { // if this fails, so does the call's own change
			h := heardIn(tx).with(info)
			save(tx, []byte{heardTable}, h)
			s.heard.Store(&h)
			return nil
		})
	}
	return nil
}
