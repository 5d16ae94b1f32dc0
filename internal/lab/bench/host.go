package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/crypto/ed25519x8"
	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/lab/cputime"
	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/lab/inject"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// aimTime is how long before a fault a host asks who leads. It allows for a node that does not answer.
const aimTime = 1200 * time.Millisecond

// A HostRun is one server's part in a run on separate machines. All hosts get the same times and faults.
// They share nothing else, so their clocks must agree.
type HostRun struct {
	Host string
	// Providers are the hosts of the load generators.
	Providers []string
	StartAt   time.Time
	Length    time.Duration
	Faults    []PlannedFault
	Progress  io.Writer
}

// A PlannedFault is timed from the start of the load.
type PlannedFault struct {
	Kind fault.Kind
	figures.Trouble
}

// ParseFaults reads faults that are written as START:NAME:LENGTH, and must not overlap.
func ParseFaults(texts []string) (faults []PlannedFault, _ error) {
	free := time.Duration(0)
	for _, text := range texts {
		parts := append(strings.Split(strings.TrimSpace(text), ":"), "", "")
		start, startErr := time.ParseDuration(parts[0])
		length, lengthErr := time.ParseDuration(parts[2])
		switch kind := fault.Kind(parts[1]); {
		case len(parts) != 5 || startErr != nil || lengthErr != nil || length < 0:
			return nil, fmt.Errorf("%q is not a fault: give its start, name and length, like 1m30s:two-sites:15s", text)
		case !slices.Contains(inject.OnHosts, kind):
			return nil, fmt.Errorf("%q is not a fault that a host can make: use one of %s", kind, inject.OnHosts)
		case start < free:
			return nil, fmt.Errorf("%q begins too soon: list faults in order, and begin this one at %s or later", text, free)
		default:
			faults, free = append(faults, PlannedFault{kind, figures.Trouble{Began: start, Ended: start + length}}), start+length+aimTime
		}
	}
	return faults, nil
}

// Check refuses a run that cannot be made.
func (r HostRun) Check() error {
	if late := time.Since(r.StartAt); late > 0 {
		return fmt.Errorf("the start time passed %s ago: choose a later one", late.Round(time.Second))
	}
	if r.Length < time.Second || len(r.Faults) > 0 && r.Faults[len(r.Faults)-1].Ended > r.Length {
		return errors.New("the duration must be at least a second, and hold every fault")
	}
	return nil
}

// Run makes the faults and measures the nodes of a host that [local.StartHost] has started.
// If a fault could not be made or a node crashed, it returns the record as well as the error.
func (r HostRun) Run(ctx context.Context, c *local.Cluster) (*figures.HostRecord, error) {
	failures := make(chan error, 1) // keeps the first
	host, err := inject.NewHost(ctx, inject.Injector{Cluster: c, Random: rand.New(rand.NewPCG(rand.Uint64(), 0)), Fail: func(err error) {
		select {
		case failures <- err:
		default:
		}
	}}, r.Host, r.Providers)
	if err != nil {
		return nil, err
	}
	host.Shared = rand.New(rand.NewPCG(uint64(r.StartAt.Unix()), 0))
	record := &figures.HostRecord{Host: r.Host, Start: r.StartAt, Servers: figures.Servers{IFMA: ed25519x8.UsesIFMA()}}
	var playing sync.WaitGroup
	playing.Go(func() { record.Faults = r.play(ctx, host) })
	r.measure(ctx, c, host.Uplink, record)
	playing.Wait()
	close(failures)
	return record, errors.Join(<-failures, errors.Join(c.Crashes()...), ctx.Err())
}

func (r HostRun) play(ctx context.Context, host *inject.Host) (made []figures.Fault) {
	const dialTime = 3 * time.Second
	for _, f := range r.Faults {
		begin := r.StartAt.Add(f.Began)
		if time.Until(begin) > dialTime && sleep.Until(ctx, begin.Add(-dialTime)) {
			host.Cluster.Reports(ctx) // so that no handshake makes this host see the leaders later than another does
		}
		sleep.Until(ctx, begin.Add(-aimTime))
		aimedAt, sentBefore := time.Now(), host.Uplink.Sent()
		aim := host.Aim(f.Kind, host.Cluster.Leaders(ctx))
		if !sleep.Until(ctx, begin) {
			break
		}
		fmt.Fprintln(r.Progress, f.Began, f.Kind, "begins at", aim.Name)
		end := host.Start(ctx, fault.Full(f.Kind), aim, float64(host.Uplink.Sent()-sentBefore)/time.Since(aimedAt).Seconds())
		sleep.Until(ctx, r.StartAt.Add(f.Ended))
		end()
		made = append(made, figures.Fault{Name: string(f.Kind), Struck: aim.Name, Trouble: f.Trouble})
	}
	return made
}

// measure adds a row to the record at the end of each second.
func (r HostRun) measure(ctx context.Context, c *local.Cluster, uplink wan.Uplink, record *figures.HostRecord) {
	endpoints, last := map[protocol.Node]cluster.Endpoint{}, map[protocol.Node]local.Usage{}
	sleep.Until(ctx, r.StartAt)
	for _, node := range c.EveryNode() {
		endpoints[node], last[node] = c.Config.Endpoint(node), c.Usage(node)
	}
	servers, checks := &record.Servers, new(checkCount)
	servers.Machines = []figures.Machine{{Name: r.Host}}
	gather := func() []health.Report {
		brief, cancel := context.WithTimeout(ctx, time.Second/2)
		defer cancel()
		reports := c.Admin.GatherAt(brief, endpoints)
		checks.add(reports)
		servers.Checks = checks.total
		servers.Machines[0].Note(cputime.Read(), reports)
		return reports
	}
	servers.CPUSeconds, servers.WriteCalls = map[string]float64{}, map[string]int64{}
	lastSent, lastBusy, lastStolen := uplink.Sent(), cputime.Read().Busy, cputime.Read().Stolen
	gather()
	for at := time.Second; at <= r.Length && sleep.Until(ctx, r.StartAt.Add(at)); at += time.Second {
		sent, nowBusy, nowStolen := uplink.Sent(), cputime.Read().Busy, cputime.Read().Stolen
		row := figures.Row{
			figures.SentColumn: figures.Round(float64(sent-lastSent) / bytesPerMbit),
			figures.BusyColumn: (nowBusy - lastBusy).Seconds(), figures.StealColumn: (nowStolen - lastStolen).Seconds(),
			"unready": float64(len(last)),
		}
		for node, before := range last {
			now, role := c.Usage(node), node.Role.String()
			row[role+"_cores"] += (now.CPU - before.CPU).Seconds()
			row[role+"_memory_mb"] += float64(now.ResidentBytes / megabyte)
			servers.CPUSeconds[role] += (now.CPU - before.CPU).Seconds()
			servers.WriteCalls[role] += now.WriteCalls - before.WriteCalls
			servers.WrittenBytes += now.WrittenBytes - before.WrittenBytes
			last[node] = now
		}
		for _, report := range gather() {
			if report.Ready {
				row["unready"]--
			}
			if report.Leads() && report.Node.Role != protocol.Map {
				row["leaders"]++
			}
			if report.Shard != nil && report.Shard.Coins > 0 && at+time.Second > r.Length {
				servers.ShardBytesPerCoin = max(servers.ShardBytesPerCoin, float64(last[report.Node].ResidentBytes)/float64(report.Shard.Coins))
			}
		}
		servers.Machines[0].SentBytes += sent - lastSent
		lastSent, lastBusy, lastStolen, record.Rows = sent, nowBusy, nowStolen, append(record.Rows, row)
	}
}
