package dial

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/internal/base/timing"
)

const (
	// maxHosts bounds the names that are remembered, since a false list of validators could give any. Beyond it, a name that has never worked makes room.
	maxHosts = 1 << 14
	// maxLearning bounds the look-ups that [Dialer.Learn] has under way.
	maxLearning = 32
	// askAgainAfter is the least time between two look-ups of a name.
	askAgainAfter = timing.Failover
	// lately is how long [Dialer.Learn] makes do with an answer.
	lately = 10 * time.Minute
	// lookupTimeout ends a look-up whose packets were lost, so that the next can begin.
	lookupTimeout = 2 * timing.LongestRoundTrip
	// briefly is how long, from its start, a look-up or a save can hold up a dial that has an address.
	briefly = timing.RoundTrip
)

// A Host is what is remembered of one name.
type Host struct {
	Found  []netip.Addr `json:"found"`           // by the last look-up that succeeded
	Worked netip.Addr   `json:"worked,omitzero"` // the last that took a connection
}

// inOrder returns the addresses to try. One that has worked, but is no longer the name's, comes last:
// another host may have it now, or else the name's record may be wrong.
func (h Host) inOrder() []netip.Addr {
	if slices.Contains(h.Found, h.Worked) {
		return append([]netip.Addr{h.Worked}, h.Found...)
	}
	return append(slices.Clone(h.Found), h.Worked)
}

// same ignores the order of the addresses, which name servers shuffle.
func (h Host) same(other Host) bool {
	sorted := func(h Host) []netip.Addr { return slices.SortedFunc(slices.Values(h.Found), netip.Addr.Compare) }
	return h.Worked == other.Worked && slices.Equal(sorted(h), sorted(other))
}

// Hosts are by name.
type Hosts map[string]Host

// A Dialer is safe for any number of goroutines.
type Dialer struct {
	lookUp  func(ctx context.Context, name string) ([]string, error)
	connect func(ctx context.Context, network, address string) (net.Conn, error)
	save    func(Hosts)

	mu      sync.Mutex
	hosts   Hosts
	lookups map[string]*job // the latest of each name
	saving  *job            // nil unless a save is under way
	unsaved bool
}

// New returns a dialler that starts with some hosts. If save is not nil, it is called in the background with all of them whenever one has changed.
func New(saved Hosts, save func(Hosts)) *Dialer {
	d := &Dialer{lookUp: LookupHost, connect: new(net.Dialer).DialContext, save: save, hosts: Hosts{}, lookups: map[string]*job{}}
	maps.Copy(d.hosts, saved)
	return d
}

// A job is a look-up or a save.
type job struct {
	began time.Time
	first bool          // no earlier look-up of that name has been made by this dialler
	done  chan struct{} // closed once err is set
	err   error
}

func newJob() *job { return &job{began: time.Now(), done: make(chan struct{})} }

func (j *job) ended() bool {
	select {
	case <-j.done:
		return true
	default:
		return false
	}
}

func (j *job) awaitBriefly(ctx context.Context) {
	if left := briefly - time.Since(j.began); left > 0 {
		select {
		case <-j.done:
		case <-time.After(left):
		case <-ctx.Done():
		}
	}
}

// failure says why a look-up has left a name without an address.
func (j *job) failure(name string) error {
	if j.ended() && j.err != nil {
		return j.err
	}
	return fmt.Errorf("no address of %s is known", name)
}

// Learn looks up those of some hosts that have no recent address, so that they can be dialled for the first time when no name server is left.
func (d *Dialer) Learn(hosts []string) {
	var learning errgroup.Group
	learning.SetLimit(maxLearning)
	for _, name := range hosts {
		if isName(name) && !d.foundLately(name) {
			learning.Go(func() error {
				<-d.ask(name).done
				return nil
			})
		}
	}
	_ = learning.Wait() // none fails
}

func (d *Dialer) foundLately(name string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	latest := d.lookups[name]
	return latest != nil && latest.ended() && latest.err == nil && time.Since(latest.began) < lately
}

// ask returns a look-up of a name that is under way or recent, or else starts one.
func (d *Dialer) ask(name string) *job {
	d.mu.Lock()
	defer d.mu.Unlock()
	latest := d.lookups[name]
	if latest != nil && (!latest.ended() || time.Since(latest.began) < askAgainAfter) {
		return latest
	}
	if latest == nil && len(d.lookups) >= maxHosts {
		d.forgetOne()
	}
	j := newJob()
	j.first, d.lookups[name] = latest == nil, j
	go func() {
		defer close(j.done)
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		var answer []string
		var found []netip.Addr
		answer, j.err = d.lookUp(ctx, name)
		for _, text := range answer {
			if ip, err := netip.ParseAddr(text); err == nil {
				found = append(found, ip)
			}
		}
		if len(found) > 0 {
			d.change(name, func(h *Host) { h.Found = found })
		}
	}()
	return j
}

func (d *Dialer) forgetOne() {
	var name string
	for name = range d.lookups {
		if !d.hosts[name].Worked.IsValid() {
			break
		}
	}
	delete(d.lookups, name)
	delete(d.hosts, name)
}

func (d *Dialer) untried(name string, tried []netip.Addr) (_ netip.Addr, found bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, ip := range d.hosts[name].inOrder() {
		if ip.IsValid() && !slices.Contains(tried, ip) {
			return ip, true
		}
	}
	return netip.Addr{}, false
}

func (d *Dialer) change(name string, edit func(*Host)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	before, after := d.hosts[name], d.hosts[name]
	if edit(&after); after.same(before) {
		return
	}
	d.hosts[name], d.unsaved = after, true
	if d.save != nil && d.saving == nil {
		d.saving = newJob()
		go d.saveAll()
	}
}

func (d *Dialer) saveAll() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.unsaved {
		hosts := maps.Clone(d.hosts)
		d.unsaved = false
		d.mu.Unlock()
		d.save(hosts)
		d.mu.Lock()
	}
	close(d.saving.done)
	d.saving = nil
}

// awaitSave keeps a short command from ending before its addresses are on the disk.
func (d *Dialer) awaitSave(ctx context.Context) {
	d.mu.Lock()
	saving := d.saving
	d.mu.Unlock()
	if saving != nil {
		saving.awaitBriefly(ctx)
	}
}
