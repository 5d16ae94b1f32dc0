package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// A Need is what a new cluster has to carry, and the size of each of its hosts.
type Need struct {
	PaymentsPerSecond      int
	Coins                  int64
	HostCores              int
	HostMemoryBytes        int64
	ShardMemoryBytes       int64 // for each shard replica; 0 for no limit but the host's
	AdmissionWindowSeconds int64
	IFMA                   bool // the hosts' processors have AVX-512 IFMA
	SiteMbit               int  // that each site can send the others in a second; 0 if that is not known
}

// ErrTooFewHosts means that a layout would give some host more than its cores or its memory.
var ErrTooFewHosts = errors.New("the hosts are too few")

// A cost is the processor time of one node, with that of its host's kernel and network.
type cost struct {
	fixedCores       float64 // at any steady load: its frames, fsyncs and wake-ups
	microsPerPayment float64 // that the node, or its group, handles, with AVX2
	microsWithIFMA   float64
	auditCores       float64 // for each shard that it is, or reads. An audit reads all shards at once, at a fixed rate.
}

// costs are those of the retail workload; journal/sizing.md derives them. A replica's is
// that of a leader, since any replica may have to lead. The shards count each payment once among them.
var costs = map[protocol.Role]cost{
	protocol.Validator:   {0.3, 21, 15, 0.3},
	protocol.Checker:     {0.1, 14, 8, 0},
	protocol.Coordinator: {0.15, 6, 6, 0},
	protocol.Shard:       {0.3, 6, 6, 0.4},
	protocol.Map:         {0.02, 0, 0, 0},
}

// sentBytes is what the busiest site sends the others for each payment, whether or not two are lost.
var sentBytes = map[Placement]float64{Gathered: 680, Spread: 260}

// CoordinatorRate and ShardRate are the most payments a second for each group, however large the hosts. A replica's logic runs
// on one goroutine, and these take under half of its time, so a backlog soon clears and a machine that has half its time keeps up.
const CoordinatorRate, ShardRate = 150_000, 200_000

// spreadCoordinatorRate is what [Need.Layout] gives each coordinator if leaders are spread. Such a cluster is large, so a leader also hears
// dozens of validators and shards, and a slow one delays a large part of its site's payments; see journal/climbing.md.
const spreadCoordinatorRate = 50_000

// UsualSiteMbit is the most that gathered leaders may need of a site's link whose speed is not known.
const UsualSiteMbit = 5000

var groupRates = map[protocol.Role]int{protocol.Coordinator: CoordinatorRate, protocol.Shard: ShardRate}

const (
	// The peak may take coresShare of a host's cores, and linkShare of a site's link. The rest is for the backlog of a failover.
	coresShare, linkShare = 0.5, 0.7
	leastHostCores        = 2

	// A shard replica takes coinBytes for each coin, and baseBytes more. So does any other node, for its queues.
	coinBytes, baseBytes = 42, 1 << 30
	// coinsShare is how much of the shards' room the coins may take, since shards differ and the coins may grow.
	coinsShare = 0.8
	// outcomeBytes is what a coordinator replica takes for each payment of an admission window.
	outcomeBytes = 64
	// sealedBytes is the most that it then takes on disk.
	sealedBytes = 36

	gib = 1 << 30
)

// Placement returns the usual placement of leaders, unless one site's link could not carry that.
func (n Need) Placement() Placement {
	if n.SiteMbit = cmp.Or(n.SiteMbit, UsualSiteMbit); n.linkCarries(DefaultPlacement) {
		return DefaultPlacement
	}
	return Spread
}

func (n Need) linkCarries(p Placement) bool { return n.SiteMbit == 0 || n.mbit(p) <= n.SiteMbit }

func (n Need) mbit(p Placement) int {
	return roundUp(float64(n.PaymentsPerSecond) * sentBytes[p] * 8 / 1e6 / linkShare)
}

// A SiteNeed is what each site must have, so that any three can carry the peak and clear a backlog during an audit.
type SiteNeed struct {
	Cores, MemoryGiB int
	Mbit             int // a second, to the other sites
	DailyDiskGB      int // for the outcomes of a whole day at the peak
}

// Site returns what a layout needs at each site.
func (n Need) Site(layout protocol.Layout, p Placement) SiteNeed {
	var cores, bytes float64
	for _, node := range FirstNodes(layout) {
		if node.Site == 0 {
			cores, bytes = cores+n.hostCores(layout, node.Role), bytes+n.bytes(layout, node.Role)
		}
	}
	daily := float64(n.PaymentsPerSecond) * clustermap.Day.Seconds() * sealedBytes
	return SiteNeed{roundUp(cores), roundUp(bytes / gib), n.mbit(p), roundUp(daily / 1e9)}
}

// Layout fills in those of a layout's numbers of nodes that are zero. It chooses the fewest groups that carry the
// need, since each has a fixed cost. It returns an error that says what is lacking if the nodes do not fit the hosts.
func (n Need) Layout(layout protocol.Layout, leaders Leaders, hosts []Host) (protocol.Layout, error) {
	shardRoom := min(cmp.Or(n.ShardMemoryBytes, n.HostMemoryBytes), n.HostMemoryBytes) - baseBytes
	if n.PaymentsPerSecond < 1 || n.Coins < 1 || n.HostCores < 1 || n.AdmissionWindowSeconds < 1 || shardRoom <= 0 {
		return layout, fmt.Errorf("a layout takes a rate, coins, cores and a window above zero, and more than %d GiB for a host and for a shard", baseBytes>>30)
	}
	if n.HostCores < leastHostCores {
		return layout, fmt.Errorf("a host needs at least %d cores, or an audit leaves its replica no time for a backlog", leastHostCores)
	}
	if n.SiteMbit < 0 {
		return layout, fmt.Errorf("a site cannot send %d Mbit/s: give a number above zero", n.SiteMbit)
	}
	coordinators := n.groups(protocol.Coordinator)
	if leaders.Placement == Spread {
		coordinators = max(coordinators, roundUp(float64(n.PaymentsPerSecond)/spreadCoordinatorRate))
		coordinators = protocol.Sites * roundUp(float64(coordinators)/protocol.Sites)
	}
	shardsForCoins := roundUp(float64(n.Coins) * coinBytes / coinsShare / float64(shardRoom))
	layout.Coordinators = cmp.Or(layout.Coordinators, coordinators)
	layout.Shards = cmp.Or(layout.Shards, max(n.groups(protocol.Shard), shardsForCoins))
	if max(layout.Coordinators, layout.Shards) > clustermap.MaxGroups {
		return layout, fmt.Errorf("that takes %d coordinators and %d shards, and a cluster has at most %d of each", layout.Coordinators, layout.Shards, clustermap.MaxGroups)
	}
	layout.Validators = cmp.Or(layout.Validators, n.validators(layout.Shards, hosts))
	layout.Checkers = cmp.Or(layout.Checkers, n.checkers(layout.Validators))
	return layout, n.check(layout, leaders, hosts)
}

func roundUp(x float64) int { return int(math.Ceil(x)) }

// groups returns how many groups of a role carry the rate, if no replica may need more than a host has.
func (n Need) groups(role protocol.Role) int {
	spare := coresShare*(float64(n.HostCores)-costs[role].auditCores) - costs[role].fixedCores - costs[protocol.Map].fixedCores
	return roundUp(float64(n.PaymentsPerSecond) / min(float64(groupRates[role]), spare*1e6/n.micros(role)))
}

// leastGroups is [Need.groups] for hosts of any size.
func (n Need) leastGroups(role protocol.Role) int {
	return roundUp(float64(n.PaymentsPerSecond) / float64(groupRates[role]))
}

// validators returns how many each site should have: one on each host that may run one, so that they share the work
// evenly. It is no more than would give each validatorCores of work, unless that is under two, since each adds frames.
// But every shard gets one, to read it in an audit.
func (n Need) validators(shards int, hosts []Host) int {
	const validatorCores = 0.7
	var able [protocol.Sites]int
	for _, h := range hosts {
		if h.takes(protocol.Validator) {
			able[h.Site]++
		}
	}
	useful := roundUp(n.cores(protocol.Layout{Validators: 1}, protocol.Validator) / (validatorCores - costs[protocol.Validator].fixedCores))
	return max(min(slices.Min(able[:]), max(useful, shards, 2)), 1)
}

// checkers returns how many each site should have, so that none takes over half of a host. A validator uses only one.
func (n Need) checkers(validators int) int {
	all := n.hostCores(protocol.Layout{Validators: 1, Checkers: 1}, protocol.Checker)
	return max(min(roundUp(2*all/float64(n.HostCores)), validators), DefaultCheckers)
}

func (n Need) micros(role protocol.Role) float64 {
	if n.IFMA {
		return costs[role].microsWithIFMA
	}
	return costs[role].microsPerPayment
}

// cores returns what one node needs at the peak, when only three sites are up.
func (n Need) cores(layout protocol.Layout, role protocol.Role) float64 {
	sharing := map[protocol.Role]int{
		protocol.Validator: layout.Validators * protocol.Majority, protocol.Coordinator: layout.Coordinators, protocol.Shard: layout.Shards, protocol.Map: 1,
		protocol.Checker: min(layout.Checkers, layout.Validators) * protocol.Majority, // a validator keeps to one
	}
	return costs[role].fixedCores + n.micros(role)/1e6*float64(n.PaymentsPerSecond)/float64(sharing[role])
}

// hostCores adds room for a backlog and for an audit.
func (n Need) hostCores(layout protocol.Layout, role protocol.Role) float64 {
	shards := 1.0
	if role == protocol.Validator {
		shards = float64(layout.Shards) / float64(layout.Validators)
	}
	return n.cores(layout, role)/coresShare + shards*costs[role].auditCores
}

// bytes returns the memory that one node needs.
func (n Need) bytes(layout protocol.Layout, role protocol.Role) float64 {
	switch role {
	case protocol.Shard:
		return baseBytes + float64(n.Coins)*coinBytes/coinsShare/float64(layout.Shards)
	case protocol.Coordinator:
		return baseBytes + float64(n.PaymentsPerSecond)*float64(n.AdmissionWindowSeconds)*outcomeBytes/float64(layout.Coordinators)
	case protocol.Validator:
		return baseBytes
	}
	return 0
}

// check places a layout's nodes, and returns an error if that gives a link, a host or a group too much.
func (n Need) check(layout protocol.Layout, leaders Leaders, hosts []Host) error {
	if !n.linkCarries(leaders.Placement) {
		return fmt.Errorf("%d payments a second need %d Mbit/s from a site with gathered leaders, or %d with spread ones, and a site can send %d",
			n.PaymentsPerSecond, n.mbit(Gathered), n.mbit(Spread), n.SiteMbit)
	}
	if coordinators, shards := n.leastGroups(protocol.Coordinator), n.leastGroups(protocol.Shard); layout.Coordinators < coordinators || layout.Shards < shards {
		return fmt.Errorf("%d payments a second need at least %d coordinators and %d shards", n.PaymentsPerSecond, coordinators, shards)
	}
	if bytes := n.bytes(layout, protocol.Shard); n.ShardMemoryBytes > 0 && bytes > float64(n.ShardMemoryBytes) {
		return fmt.Errorf("each of %d shards needs %.1f GiB for %d coins, and may use %d", layout.Shards, bytes/gib, n.Coins, n.ShardMemoryBytes/gib)
	}
	nodes, err := leaders.Place(layout, hosts, DefaultBasePort)
	if err != nil {
		return err
	}
	type demand struct {
		nodes        int
		cores, bytes float64
	}
	byHost := map[string]demand{}
	for _, node := range FirstNodes(layout) {
		host := nodes[node].Host
		d := byHost[host]
		byHost[host] = demand{d.nodes + 1, d.cores + n.hostCores(layout, node.Role), d.bytes + n.bytes(layout, node.Role)}
	}
	for _, host := range slices.Sorted(maps.Keys(byHost)) {
		if d := byHost[host]; d.cores > float64(n.HostCores) || d.bytes > float64(n.HostMemoryBytes) {
			return fmt.Errorf("%w for %d payments a second and %d coins: the %d nodes of %s would need %.1f cores and %.1f GiB, and it has %d and %d: "+
				"add hosts for those roles at every site, or use larger ones",
				ErrTooFewHosts, n.PaymentsPerSecond, n.Coins, d.nodes, host, d.cores, d.bytes/gib, n.HostCores, n.HostMemoryBytes/gib)
		}
	}
	return nil
}
