// Package bank measures two banks that sell to each other through a local cluster, and checks their books.
//
// It uses the product as a bank and an operator would: the real commands, the service's API, and PostgreSQL with a synchronous
// standby. Load is open loop, so a sale's wait runs from when it was due. The ledger believes only what callers were told.
package bank

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/postgres"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/wallet"
)

// Options describe a run.
type Options struct {
	Dir               string
	SalesPerSecond    float64
	Duration          time.Duration
	Owners, Instances int
	Fault             string // one of [Faults], or ""
	Payroll           int
	Network           wan.Network
	Seed              uint64
	Progress          io.Writer
}

func (o Options) sales() int { return int(o.SalesPerSecond * o.Duration.Seconds()) }

func (o Options) check() error {
	switch {
	case !(o.SalesPerSecond*o.Duration.Seconds() >= 1) || o.Duration <= 0 || o.Owners < 1 || o.Instances < 1:
		return errors.New("a run needs at least one sale, one owner and one instance")
	case o.Payroll < 0 || o.Payroll > wallet.MaxPayees:
		return fmt.Errorf("a payroll has up to %d lines", wallet.MaxPayees)
	case o.Fault != "" && !slices.Contains(Faults, o.Fault):
		return fmt.Errorf("%q is not a fault: use one of %v", o.Fault, Faults)
	}
	return nil
}

// A Result is what a run has found.
type Result struct {
	Seed           uint64  `json:"seed"`
	Sales          int     `json:"sales"` // that were due
	SalesPerSecond float64 `json:"sales_per_s"`
	P50            float64 `json:"sale_p50_ms"`
	P99            float64 `json:"sale_p99_ms"`
	Max            float64 `json:"sale_max_ms"`
	// StageP50 has the medians of making the request, of paying it, and of what is left until the till has heard.
	StageP50 map[string]float64 `json:"stage_p50_ms"`
	// Unanswered counts the sales that had not ended when their callers gave up. Each counts in the waits as that long.
	Unanswered int `json:"unanswered"`
	// LongestGap is the longest time in which sales were due and none ended.
	LongestGap float64 `json:"longest_gap_ms"`
	// CPU is that of both banks and their databases.
	CPU       float64            `json:"service_cpu_us_per_sale"`
	CPUByPart map[string]float64 `json:"service_cpu_us_by_part"`
	// ReceiptsPerSecond is a payroll's lines over the time from its call until the other bank has taken the last.
	ReceiptsPerSecond float64 `json:"receipts_per_s,omitzero"`
	CPUPerReceipt     float64 `json:"service_cpu_us_per_receipt,omitzero"`
	Verdict
}

func (r Result) String() string {
	text := fmt.Sprintf("%.1f sales a second: p50 %.0f ms, p99 %.0f ms, longest %.0f ms, %d unanswered; none ended for %.0f ms\nthe stages' medians in ms: %v\nCPU for a sale: %.0f µs %v\n",
		r.SalesPerSecond, r.P50, r.P99, r.Max, r.Unanswered, r.LongestGap, r.StageP50, r.CPU, r.CPUByPart)
	if r.ReceiptsPerSecond > 0 {
		text += fmt.Sprintf("the payroll: %.0f receipts a second, at %.0f µs each\n", r.ReceiptsPerSecond, r.CPUPerReceipt)
	}
	return text + r.Verdict.String()
}

// A run is a cluster, the bank whose customers pay, and the bank of the shops.
type run struct {
	Options
	cluster       *local.Cluster
	payers, shops *bank
	cpu           meter
	ledger        ledger
	cleanups      []func()
}

// Run returns an error only if the run could not be made.
func Run(ctx context.Context, o Options) (result Result, err error) {
	if err := o.check(); err != nil {
		return result, err
	}
	if o.Fault == loseInstance {
		o.Instances = max(o.Instances, 2)
	}
	r := &run{Options: o}
	defer func() {
		for _, cleanup := range slices.Backward(r.cleanups) {
			cleanup()
		}
	}()
	defer postgres.Recover(&err)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := r.setUp(ctx); err != nil {
		return result, err
	}
	r.say("selling")
	if result, err = r.sell(ctx); err == nil && o.Payroll > 0 {
		r.say("paying the payroll")
		err = r.timePayroll(ctx, &result)
	}
	if err == nil {
		r.say("checking the books")
		result.Verdict, err = r.checkBooks(ctx)
	}
	return result, cmp.Or(ctx.Err(), err, errors.Join(r.cluster.Crashes()...))
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

func (r *run) cleanUp(undo func()) { r.cleanups = append(r.cleanups, undo) }

func (r *run) setUp(ctx context.Context) (err error) {
	r.say("seed %d; starting the cluster", r.Seed)
	plan := cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 4}}
	if r.cluster, err = local.Start(ctx, local.Options{Dir: filepath.Join(r.Dir, "cluster"), Plan: plan, Network: r.Network}); err != nil {
		return err
	}
	r.cleanUp(r.cluster.Close)
	if err := os.MkdirAll(filepath.Join(r.Dir, "logs"), 0o700); err != nil {
		return err
	}
	r.say("opening the banks")
	if r.payers, err = r.openBank(ctx, "payers", 0); err != nil {
		return err
	}
	if r.shops, err = r.openBank(ctx, "shops", 1); err != nil {
		return err
	}
	if r.Fault == deadBank {
		if _, err := r.admit(ctx, deadName, fmt.Sprint("127.0.0.1:", r.cluster.SparePort())); err != nil {
			return err
		}
	}
	r.say("funding the customers")
	return cmp.Or(r.cluster.AwaitMap(ctx), r.fund(ctx))
}

// admit does what the operator does for a new bank, and returns the path of its credential.
func (r *run) admit(ctx context.Context, name string, addresses ...string) (string, error) {
	path := filepath.Join(r.Dir, name+".pem")
	for _, command := range [][]string{
		{"credential", "issue", "provider", name, "--out", path},
		{"credential", "limit", name, "0"},
		{"credential", "limit", name, "1000000000", "--dust"},
		append([]string{"directory", "publish", name}, addresses...),
	} {
		if _, err := r.cluster.Kestrel(ctx, command...); err != nil {
			return "", err
		}
	}
	return path, nil
}

func (r *run) auditBalances(ctx context.Context) (bool, error) {
	var audit struct{ Balanced bool }
	said, err := r.cluster.Kestrel(ctx, "audit", "--json")
	if json.Unmarshal(said, &audit) != nil {
		return false, cmp.Or(err, fmt.Errorf("the audit said %.200q", said))
	}
	return audit.Balanced, nil
}
