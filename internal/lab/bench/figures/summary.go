package figures

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// A Summary is the result of a run. Scripts depend on its JSON names.
type Summary struct {
	Seed uint64 `json:"seed"`
	Stretch
	// MaxUnstalledMS is the longest wait, after the time for which the whole machine stalled meanwhile is taken off.
	MaxUnstalledMS  float64          `json:"max_unstalled_ms"`
	WrongAnswers    int64            `json:"wrong_answers"`
	WrongExamples   []string         `json:"wrong_examples,omitempty"`
	AuditBalanced   bool             `json:"audit_balanced"` // there was a final audit, and no audit failed to balance
	TryAgains       int64            `json:"try_agains"`
	TryAgainReasons map[string]int64 `json:"try_again_reasons,omitempty"`

	*Sales
	*ServerCost
	*Host
	*LeaderChanges
	*Failover
	*Aftermath
	*InFault
	*Recovery
	*Change
	Phases    []PhaseSummary     `json:"phases,omitempty"`
	ByFault   []FaultSummary     `json:"by_fault,omitempty"`
	Parts     map[string]Latency `json:"parts,omitempty"`
	Rivals    *Latency           `json:"rivals,omitempty"`
	Extra     Extra              `json:"extra,omitzero"`
	Audits    []Audit            `json:"audits,omitempty"`
	Marks     []Mark             `json:"marks,omitempty"`
	Generator Generator          `json:"generator"`
}

// A Stretch is the figures of some consecutive seconds.
type Stretch struct {
	OfferedPerS   float64 `json:"offered_per_s"`
	ConfirmedPerS float64 `json:"confirmed_per_s"`
	Latency
}

// A PhaseSummary is the figures of one phase.
type PhaseSummary struct {
	Phase
	Stretch
}

// Latency is the waits of some payments. Over2S includes the unanswered.
type Latency struct {
	Payments         int64   `json:"payments"`
	P50MS            float64 `json:"p50_ms"`
	P99MS            float64 `json:"p99_ms"`
	WorstSecondP99MS float64 `json:"worst_second_p99_ms"`
	MaxMS            float64 `json:"max_ms"`
	Over2S           int64   `json:"over_2s"`
	Unanswered       int64   `json:"unanswered"`
}

// Sales is the waits from when payments were due until their payees had found the new coins.
type Sales struct {
	SaleP50MS       float64 `json:"sale_p50_ms"`
	SaleP99MS       float64 `json:"sale_p99_ms"`
	SaleMaxMS       float64 `json:"sale_max_ms"`
	SalesUnanswered int64   `json:"sales_unanswered"`
}

// ServerCost is what a local cluster used for each confirmed payment.
type ServerCost struct {
	CPUMicros         float64            `json:"server_cpu_us_per_payment"`
	CPUMicrosByRole   map[string]float64 `json:"server_cpu_us_by_role"`
	WrittenBytes      float64            `json:"disk_bytes_per_payment"`
	ShardBytesPerCoin float64            `json:"shard_bytes_per_coin"`
	BytesBetweenSites float64            `json:"bytes_between_sites_per_payment"` // these two are 0 on separate machines
	BusiestSiteBytes  float64            `json:"busiest_site_bytes_per_payment"`
	Verified          float64            `json:"verified_per_payment"`
	Stamped           float64            `json:"stamped_per_payment"`
	// These two count the system calls write and writev and their kin, to sockets and files alike. They are for each second, not each payment.
	WritesPerS       float64            `json:"server_writes_per_s"`
	WritesPerSByRole map[string]float64 `json:"server_writes_per_s_by_role"`
}

// Host describes the machine of a local cluster.
type Host struct {
	IFMA bool `json:"avx512_ifma"`
	// These are the cores that a virtual machine's host took for other work, on average and in the worst second.
	StealCores      float64 `json:"steal_cores"`
	WorstStealCores float64 `json:"worst_second_steal_cores"`
}

// Generator shows whether the figures describe the cluster or the generator.
type Generator struct {
	Cores          float64 `json:"cores"`                      // with --local, the link shaper's too
	MachineStallMS float64 `json:"machine_stall_ms,omitempty"` // with --local: the most in any one second
	LateP99MS      float64 `json:"late_p99_ms"`
	LateMaxMS      float64 `json:"late_max_ms"`
	Unsent         int64   `json:"unsent"`
}

// Summary reduces the record to its figures.
func (r *Record) Summary() Summary {
	s := Summary{
		Seed: r.Seed, Recovery: r.Recovery, Change: r.Change, Stretch: r.stretch(0, r.Seconds()),
		WrongAnswers: r.Wrong, WrongExamples: r.WrongExamples, AuditBalanced: r.balanced(),
		TryAgainReasons: r.TryAgains, Extra: r.Extra, Audits: r.Audits, Marks: slices.Clone(r.Marks), Parts: map[string]Latency{},
		Generator: Generator{
			Cores:     per(r.GeneratorCPU, int64(r.Seconds())),
			LateP99MS: r.Lateness.QuantileMS(0.99), LateMaxMS: r.Lateness.QuantileMS(1), Unsent: r.Unsent,
		},
	}
	for _, arrivals := range r.Arrivals {
		s.TryAgains += arrivals.TryAgains
	}
	for _, row := range r.Resources {
		s.Generator.MachineStallMS = max(s.Generator.MachineStallMS, row[MachineStallColumn])
	}
	for name, series := range r.Parts {
		s.Parts[name] = series.latency()
	}
	if len(r.Sales) > 0 {
		waits := r.Sales.latency()
		s.Sales = &Sales{waits.P50MS, waits.P99MS, waits.MaxMS, waits.Unanswered}
	}
	if len(r.Rivals) > 0 {
		s.Rivals = new(r.Rivals.latency())
	}
	if r.Servers != nil {
		flooder := s.Parts[FlooderPart]
		s.ServerCost, s.Host = r.Servers.cost(s.Payments-s.Unanswered+flooder.Payments-flooder.Unanswered, r.Seconds()), r.host()
	}
	s.LeaderChanges, s.MaxUnstalledMS = r.leaderChanges(), r.longestUnstalledMS()
	if r.Leadership != nil {
		s.Failover = r.failover()
	}
	if r.Trouble != nil {
		s.Aftermath, s.InFault = r.aftermath(), new(r.inFault(*r.Trouble))
	}
	s.ByFault = r.byFault()
	if len(r.Phases) > 1 {
		s.addPhases(r)
	}
	return s
}

func (s *Summary) addPhases(r *Record) {
	from := 0
	for _, phase := range r.Phases {
		s.Phases = append(s.Phases, PhaseSummary{phase, r.stretch(from, from+phase.Seconds)})
		if from > 0 {
			s.Marks = append(s.Marks, Mark{float64(from), phase.Workload})
		}
		from += phase.Seconds
	}
}

func (r *Record) balanced() bool {
	return slices.ContainsFunc(r.Audits, func(a Audit) bool { return a.Final && a.Balanced }) &&
		!slices.ContainsFunc(r.Audits, func(a Audit) bool { return a.Failure == "" && !a.Balanced })
}

// stretch counts confirmations by when they came, so that a backlog which drains
// after the load has stopped does not pass for throughput. The last stretch also
// gets the following second, in which the answers still on their way arrive.
func (r *Record) stretch(from, to int) Stretch {
	latency := window(r.All, from, to).latency()
	seconds := int64(to - from)
	if to == r.Seconds() {
		to++
	}
	var confirmed int64
	for _, arrivals := range window(r.Arrivals, from, to) {
		confirmed += arrivals.Confirmed
	}
	confirmed = min(confirmed, latency.Payments-latency.Unanswered)
	return Stretch{per(float64(latency.Payments), seconds), per(float64(confirmed), seconds), latency}
}

func window[S ~[]E, E any](s S, from, to int) S { return s[min(from, len(s)):min(to, len(s))] }

func per(total float64, n int64) float64 { return Round(total / float64(max(n, 1))) }

func (s Series) latency() Latency {
	var all Waits
	var worst float64
	for second := range s {
		all.Add(&s[second])
		worst = max(worst, s[second].QuantileMS(0.99))
	}
	return Latency{
		Payments: all.Count(), P50MS: all.QuantileMS(0.5), P99MS: all.QuantileMS(0.99), WorstSecondP99MS: worst,
		MaxMS: all.QuantileMS(1), Over2S: all.Late + all.Unanswered, Unanswered: all.Unanswered,
	}
}

func (s *Servers) cost(confirmed int64, seconds int) *ServerCost {
	cost := &ServerCost{
		CPUMicrosByRole: map[string]float64{}, WrittenBytes: per(float64(s.WrittenBytes), confirmed),
		ShardBytesPerCoin: Round(s.ShardBytesPerCoin), WritesPerSByRole: map[string]float64{},
	}
	hundredths := func(count uint64) float64 { return math.Round(100*float64(count)/float64(max(confirmed, 1))) / 100 }
	cost.Verified, cost.Stamped = hundredths(s.Verified), hundredths(s.Stamped)
	var calls int64
	for role, count := range s.WriteCalls {
		cost.WritesPerSByRole[role], calls = per(float64(count), int64(seconds)), calls+count
	}
	cost.WritesPerS = per(float64(calls), int64(seconds))
	var between int64
	for _, bytes := range s.SiteBytes {
		between += bytes
		cost.BusiestSiteBytes = max(cost.BusiestSiteBytes, per(float64(bytes), confirmed))
	}
	cost.BytesBetweenSites = per(float64(between), confirmed)
	var total float64
	for role, used := range s.CPUSeconds {
		cost.CPUMicrosByRole[role] = per(used*1e6, confirmed)
		total += used
	}
	cost.CPUMicros = per(total*1e6, confirmed)
	return cost
}

// A Row is one second of a run, by column name.
type Row map[string]float64

// Rows returns the run second by second. A part's columns start with its name.
func (r *Record) Rows() []Row {
	rows := make([]Row, len(r.All))
	for second := range rows {
		arrivals := at(&r.Arrivals, second)
		row := Row{"second": float64(second), "confirmed": float64(arrivals.Confirmed), "try_agains": float64(arrivals.TryAgains)}
		row[UnixColumn] = float64(r.Start.Unix() + int64(second))
		row.describe("", &r.All[second])
		if r.Leadership != nil {
			row["evictions"] = float64(countBetween(r.Leadership.Evictions, second, second+1))
			row["elections"] = float64(countBetween(r.Leadership.Elections, second, second+1))
		}
		for name, series := range r.Parts {
			row.describe(name+"_", at((*[]Waits)(series), second))
		}
		if second < len(r.Resources) {
			maps.Copy(row, r.Resources[second])
		}
		rows[second] = row
	}
	return rows
}

func (row Row) describe(prefix string, w *Waits) {
	row[prefix+"offered"] = float64(w.Count())
	row[prefix+"unanswered"] = float64(w.Unanswered)
	row[prefix+"over_2s"] = float64(w.Late + w.Unanswered)
	row[prefix+"p50_ms"] = w.QuantileMS(0.5)
	row[prefix+"p99_ms"] = w.QuantileMS(0.99)
	row[prefix+"max_ms"] = w.QuantileMS(1)
}

// UnixColumn is the column that gives the time of day at which each second began, in Unix seconds.
const UnixColumn = "unix"

// MachineStallColumn is the column of [Record.Resources] that says for how many
// milliseconds of each second the machine itself kept its programs waiting.
const MachineStallColumn = "machine_stall_ms"

// StealColumn is the column of [Record.Resources] that says how many cores a virtual machine's host took for other work.
const StealColumn = "steal_cores"

func (r *Record) longestUnstalledMS() (longest float64) {
	for second := range r.All {
		waitMS := r.All[second].QuantileMS(1)
		for _, row := range window(r.Resources, second, second+2+int(waitMS/1000)) {
			waitMS -= row[MachineStallColumn]
		}
		longest = max(longest, Round(waitMS))
	}
	return longest
}

func (r *Record) host() *Host {
	h, sum := &Host{IFMA: r.Servers.IFMA}, 0.0
	for _, row := range r.Resources {
		sum, h.WorstStealCores = sum+row[StealColumn], max(h.WorstStealCores, row[StealColumn])
	}
	h.StealCores = per(sum, int64(len(r.Resources)))
	return h
}

// PrintSeries prints the run as a table with a line for each second. Waits belong
// to the second in which their payments were due.
func (r *Record) PrintSeries(out io.Writer) {
	columns := []string{"second", "confirmed", "try_agains", "p50_ms", "p99_ms", "max_ms"}
	addIfMeasured := func(names ...string) {
		for _, name := range names {
			if slices.ContainsFunc(r.Resources, func(row Row) bool { _, measured := row[name]; return measured }) {
				columns = append(columns, name)
			}
		}
	}
	addIfMeasured("busiest_site_mbit")
	if r.Servers != nil || r.Leadership != nil {
		columns = append(columns, "elections", "evictions")
	}
	addIfMeasured(MachineStallColumn, "most_"+SentColumn, "most_"+BusyColumn, "most_"+StealColumn, "unready")
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	fmt.Fprintln(table, strings.Join(columns, "\t")+"\ttime\t")
	for second, row := range r.Rows() {
		for _, column := range columns {
			fmt.Fprintf(table, "%.0f\t", row[column])
		}
		fmt.Fprintf(table, "%s\t", time.Unix(int64(row[UnixColumn]), 0).Format(time.TimeOnly))
		for _, mark := range r.Marks {
			if int(mark.Second) == second {
				fmt.Fprintf(table, "  %s;", mark.Label)
			}
		}
		fmt.Fprintln(table)
	}
}
