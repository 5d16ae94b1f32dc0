// Package figures records what a run of the load generator saw, and reduces it
// to the figures and charts that the project reports.
//
// Every payment that came due is counted exactly once, in the second in which it
// was due, and one that got no answer waited for ever. A [Record] holds whole
// distributions, never quantiles, so the records of several generators merge
// into the figures that one large generator would have given.
package figures

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Version is the version of a saved [Record].
const Version = 1

// maxExamples bounds the wrong answers that a record describes. All are counted.
const maxExamples = 10

// A Record is everything measured in one run.
type Record struct {
	Version int       `json:"version"`
	Seed    uint64    `json:"seed"`
	Start   time.Time `json:"start"`
	Phases  []Phase   `json:"phases"`

	All       Series             `json:"all"`
	Parts     map[string]*Series `json:"parts,omitempty"`      // some of All, again under a name
	Sales     Series             `json:"sales,omitempty"`      // the waits until payees had looked up their coins
	Arrivals  []Arrivals         `json:"arrivals"`             // by the second in which they came
	TryAgains map[string]int64   `json:"try_agains,omitempty"` // by reason
	Steps     []Step             `json:"steps,omitempty"`

	Wrong         int64    `json:"wrong"`
	WrongExamples []string `json:"wrong_examples,omitempty"`

	Unsent   int64  `json:"unsent"`           // unanswered payments that the generator had no room or no coin for
	Lateness Waits  `json:"lateness"`         // of the generator itself, once for each time that it woke
	Rivals   Series `json:"rivals,omitempty"` // winners and losers
	Extra    Extra  `json:"extra"`

	Audits       []Audit         `json:"audits,omitempty"`
	Marks        []Mark          `json:"marks,omitempty"`
	GeneratorCPU float64         `json:"generator_cpu_seconds"`
	Servers      *Servers        `json:"servers,omitempty"`
	Recovery     *Recovery       `json:"recovery,omitempty"`
	Trouble      *Trouble        `json:"trouble,omitempty"`
	Victims      []protocol.Node `json:"victims,omitempty"` // of the trouble
	Faults       []Fault         `json:"faults,omitempty"`  // that hosts made
	Leadership   *Leadership     `json:"leadership,omitempty"`
	Events       []Event         `json:"events,omitempty"`
	Change       *Change         `json:"change,omitempty"`
	Resources    []Row           `json:"resources,omitempty"` // of the servers, by second
}

// A Phase is a stretch of one workload at one rate.
type Phase struct {
	Workload string `json:"workload"`
	Rate     int    `json:"rate"` // payments a second
	Seconds  int    `json:"seconds"`
}

// A Series holds the waits of payments by the second in which they were due.
type Series []Waits

// At returns the waits of the payments due in the second that holds due.
func (s *Series) At(due time.Duration) *Waits { return at((*[]Waits)(s), int(due/time.Second)) }

func (s *Series) add(other Series) {
	for second := range other {
		at((*[]Waits)(s), second).Add(&other[second])
	}
}

// at returns an element of a slice, which it first grows as far as needed.
func at[T any](s *[]T, i int) *T {
	if missing := i + 1 - len(*s); missing > 0 {
		*s = append(*s, make([]T, missing)...)
	}
	return &(*s)[i]
}

// Arrivals counts the answers of one second.
type Arrivals struct {
	Confirmed int64 `json:"confirmed"`
	TryAgains int64 `json:"try_agains"`
}

// Extra counts the requests sent beside the payments.
type Extra struct {
	Sent     int64 `json:"sent"`
	Answered int64 `json:"answered"` // the rest got "try again" or nothing
}

// An Audit is one audit, timed from the start of the load.
type Audit struct {
	Second   float64 `json:"second"`
	TookMS   float64 `json:"took_ms"`
	Coins    int64   `json:"coins"`
	Balanced bool    `json:"balanced"`
	Final    bool    `json:"final,omitempty"` // made after the last answer
	Failure  string  `json:"failure,omitempty"`
}

// A Mark is something that happened during the run.
type Mark struct {
	Second float64 `json:"second"`
	Label  string  `json:"label"`
}

// Servers is what a cluster's nodes used under the load.
type Servers struct {
	CPUSeconds        map[string]float64 `json:"cpu_seconds"` // by role
	WriteCalls        map[string]int64   `json:"write_calls"` // by role
	WrittenBytes      int64              `json:"written_bytes"`
	IFMA              bool               `json:"ifma"`
	ShardBytesPerCoin float64            `json:"shard_bytes_per_coin"`
	SiteBytes         []int64            `json:"site_bytes"` // sent to other sites, by site
	Elections         int64              `json:"elections"`
	Machines          []Machine          `json:"machines,omitempty"`
	Checks
}

// Checks counts the copies of payments that validators verified, and that checkers stamped.
type Checks struct {
	Verified uint64 `json:"verified"`
	Stamped  uint64 `json:"stamped"`
}

// Recovery says how a local cluster came out of the faults of a run.
type Recovery struct {
	// WholeAtEnd says that any two sites could be lost again when the load ended.
	WholeAtEnd bool `json:"whole_at_end"`
	// WholeAfterS is the longest time from the end of a fault until its sites were whole.
	WholeAfterS float64 `json:"whole_after_s"`
	Faults      int     `json:"faults"`
	// Struck names what the last of them struck.
	Struck string `json:"struck,omitempty"`
}

// Change says how a change to a local cluster went.
type Change struct {
	Done   bool    `json:"change_done"`
	BeganS float64 `json:"change_began_s"` // from the start of the load
	TookS  float64 `json:"change_took_s"`
	// BackupBehindS is the most that the store of a backup lacked, and BackupVerifyS how long it then took to verify.
	BackupBehindS float64 `json:"backup_behind_s,omitzero"`
	BackupVerifyS float64 `json:"backup_verify_s,omitzero"`
}

// Part returns the series with a name.
func (r *Record) Part(name string) *Series {
	if r.Parts[name] == nil {
		if r.Parts == nil {
			r.Parts = map[string]*Series{}
		}
		r.Parts[name] = new(Series)
	}
	return r.Parts[name]
}

// ArrivalsAt returns the counts of the second that holds now.
func (r *Record) ArrivalsAt(now time.Duration) *Arrivals {
	return at(&r.Arrivals, int(now/time.Second))
}

// NoteTryAgains counts answers that were not final.
func (r *Record) NoteTryAgains(reason string, count int64) {
	if r.TryAgains == nil {
		r.TryAgains = map[string]int64{}
	}
	r.TryAgains[reason] += count
}

// NoteWrong counts a wrong answer.
func (r *Record) NoteWrong(format string, args ...any) {
	r.Wrong++
	if len(r.WrongExamples) < maxExamples {
		r.WrongExamples = append(r.WrongExamples, fmt.Sprintf(format, args...))
	}
}

// Seconds returns the length of the load.
func (r *Record) Seconds() int { return Seconds(r.Phases) }

// Seconds returns the length of some phases together.
func Seconds(phases []Phase) int {
	seconds := 0
	for _, phase := range phases {
		seconds += phase.Seconds
	}
	return seconds
}

// Merge adds the record of another generator that ran beside r's.
func (r *Record) Merge(other *Record) error {
	sameLength := func(a, b Phase) bool { return a.Seconds == b.Seconds }
	if !r.Start.Equal(other.Start) || !slices.EqualFunc(r.Phases, other.Phases, sameLength) {
		return errors.New("the records are not of one run: give every generator the same --start-at and durations")
	}
	for i, phase := range other.Phases {
		r.Phases[i].Rate += phase.Rate
	}
	r.All.add(other.All)
	r.Sales.add(other.Sales)
	for name, series := range other.Parts {
		r.Part(name).add(*series)
	}
	for second, arrivals := range other.Arrivals {
		sum := at(&r.Arrivals, second)
		sum.Confirmed += arrivals.Confirmed
		sum.TryAgains += arrivals.TryAgains
	}
	for i, step := range other.Steps {
		at(&r.Steps, i).add(step)
	}
	for reason, count := range other.TryAgains {
		r.NoteTryAgains(reason, count)
	}
	r.Wrong += other.Wrong
	r.WrongExamples = append(r.WrongExamples, other.WrongExamples...)
	r.Unsent += other.Unsent
	r.Lateness.Add(&other.Lateness)
	r.Rivals.add(other.Rivals)
	r.Extra.Sent += other.Extra.Sent
	r.Extra.Answered += other.Extra.Answered
	r.Audits = append(r.Audits, other.Audits...)
	for _, mark := range other.Marks {
		if !slices.Contains(r.Marks, mark) {
			r.Marks = append(r.Marks, mark)
		}
	}
	r.GeneratorCPU += other.GeneratorCPU
	return nil
}

// Save writes the record to a file.
func (r *Record) Save(path string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// Parse reads what [Record.Save] wrote.
func Parse(text []byte) (*Record, error) {
	r := new(Record)
	if err := json.Unmarshal(text, r); err != nil {
		return nil, err
	}
	if r.Version != Version {
		return nil, fmt.Errorf("not a record of version %d: make one with bench --out", Version)
	}
	for name, series := range r.Parts {
		if series == nil {
			return nil, fmt.Errorf("the part %q is empty", name)
		}
	}
	for _, phase := range r.Phases {
		if phase.Seconds < 1 || phase.Seconds > len(r.All) {
			return nil, fmt.Errorf("a phase of %d seconds does not fit the record", phase.Seconds)
		}
	}
	return r, nil
}
