package figures

import (
	"fmt"
	"slices"
	"time"
)

// These columns of a host's rows say what its machine sent in Mbit/s, and how many cores all its programs used.
const SentColumn, BusyColumn = "sent_mbit", "busy_cores"

// A HostRecord is what one server did in a run on separate machines.
type HostRecord struct {
	Host    string    `json:"host"`
	Start   time.Time `json:"start"`
	Servers Servers   `json:"servers"`
	Faults  []Fault   `json:"faults,omitempty"`
	Rows    []Row     `json:"rows"` // by second
}

// A Fault is one of several that a run had.
type Fault struct {
	Name   string `json:"name"`
	Struck string `json:"struck"`
	Trouble
}

// AddHost adds what a server used to the sums, and takes its faults. Hosts choose a fault's victim for themselves,
// and may differ if leaders change just then. That makes another fault than was meant, so the record then says so.
func (r *Record) AddHost(h *HostRecord) error {
	sameFault := func(a, b Fault) bool { return a.Name == b.Name && a.Trouble == b.Trouble }
	if r.Servers == nil {
		r.Servers, r.Faults = &Servers{CPUSeconds: map[string]float64{}, WriteCalls: map[string]int64{}, IFMA: true}, slices.Clone(h.Faults)
	}
	if !r.Start.Equal(h.Start) || len(h.Rows) != r.Seconds() || !slices.EqualFunc(r.Faults, h.Faults, sameFault) {
		return fmt.Errorf("host %s was not in the whole of this run: give every host the same --start-at, --duration and --fault", h.Host)
	}
	for i, f := range h.Faults {
		if f.Struck != r.Faults[i].Struck {
			r.Faults[i].Struck = "victims on which the hosts disagreed"
		}
	}
	s := r.Servers
	for role, seconds := range h.Servers.CPUSeconds {
		s.CPUSeconds[role] += seconds
		s.WriteCalls[role] += h.Servers.WriteCalls[role]
	}
	s.WrittenBytes, s.IFMA = s.WrittenBytes+h.Servers.WrittenBytes, s.IFMA && h.Servers.IFMA
	s.Verified, s.Stamped = s.Verified+h.Servers.Verified, s.Stamped+h.Servers.Stamped
	s.Machines = append(s.Machines, h.Servers.Machines...)
	s.ShardBytesPerCoin = max(s.ShardBytesPerCoin, h.Servers.ShardBytesPerCoin)
	for second, row := range h.Rows {
		if second == len(r.Resources) {
			r.Resources = append(r.Resources, Row{})
		}
		sum := r.Resources[second]
		for column, value := range row {
			sum[column] += value
		}
		for _, column := range []string{SentColumn, BusyColumn, StealColumn} {
			sum["most_"+column] = max(sum["most_"+column], row[column])
		}
	}
	return nil
}
