package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/licence"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// initOptions are the flags of `kestrel init`.
type initOptions struct {
	plan           cluster.Plan
	dir            string
	hosts          hostFlags
	basePort       int
	issuerKeys     []string
	shardMemoryGiB int32
	need           cluster.Need
	hostMemoryGiB  int32
	units          *unitFlags
	anchors        siteAnchors
	history        historyFlags
}

func initCommand() *cobra.Command {
	var o initOptions
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Write the genesis, keys, certificates and cluster file of a new cluster",
		Long: `Write the genesis, keys, certificates and cluster file of a new cluster.

Run it once, on a machine that you trust. Each site's nodes are shared out among
its hosts. Give the issuer's public keys, so that no two private keys are ever
in one place; only a trial should have them generated here.

No host may run both a validator and a checker, unless it is its site's only one. Checkers go to hosts that
are named for them, or else with the coordinators. If need be, a site's last host runs no validator.

With --rate, --coins, --host-cores and --host-memory-gib, it chooses the numbers of
validators, checkers, coordinators and shards, and keeps any of those that you give.
It spreads the leaders if one site could not send every log within --site-mbit, or else 5,000 Mbit/s.
It says how many hosts carry that load with two sites down, and refuses if there are too few.

With --hosts, each host gets a bundle in bundles/HOST, which has no other host's
secret. With --site, which suits a trial, all nodes' files stay in one directory.

A cluster that is no trial needs --archive or --retention, or both, since old outcomes would fill its disks.
` + bucketHelp + `

It needs --anchors too. A site can change its choice with "kestrel anchors".
` + anchorChoices,
		Example: `  kestrel init --dir cluster --hosts hosts.txt --anchors /mnt/anchors/kestrel --archive s3://history/kestrel \
    --issuer-key KEY1 --issuer-key KEY2 --issuer-key KEY3
  kestrel init --dir cluster --hosts hosts.txt --trial-issuer-keys 3 \
    --rate 170000 --coins 800000000 --host-cores 8 --host-memory-gib 32
  kestrel init --dir cluster --trial-issuer-keys 3 \
    --site a=a1.example/validator,a2.example/coordinator+shard \
    --site b=b1.example --site c=c1.example --site d=d1.example --site e=10.0.5.1`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := o.create(cmd.Flags())
			if err != nil {
				return err
			}
			handOut := "Give each host cluster.toml, ca.pem and its own directories in nodes/"
			if o.hosts.file != "" {
				handOut = "Move each directory in bundles/ to its host, for `kestrel unpack`"
			}
			if slices.ContainsFunc(o.anchors[:], cluster.AnchorPlace.Separate) {
				handOut += ",\n     and there make the directory for anchors, for the replicas' user alone"
			}
			handOut += o.history.advice(o.hosts.file != "")
			start := "For each node, on its host: kestrel node --cluster cluster.toml --name NAME"
			if o.hosts.file != "" && o.units.wanted {
				start = "On each host, as root, start its nodes: kestrel unpack DIR --systemd"
			}
			if len(o.issuerKeys) > 0 {
				start += "\n     Once they run, let them found the ledger, from here: kestrel licence"
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), initNextSteps, c.Genesis.Network, len(c.Nodes), c.Dir(),
				c.Layout().Validators, c.Layout().Checkers, c.Genesis.Coordinators, c.Genesis.Shards, c.Leaders.Placement, o.siteNeeds(c), handOut, start)
			return err
		},
	}
	o.addFlags(cmd)
	return cmd
}

const initNextSteps = `Founded network %s with %d nodes in %s.
At each site: validators %d, checkers %d, coordinators %d, shards %d. Leaders are %s.
%s
Next:
  1. %s.
     Keep no copy: a replica that founds its group twice can lose payments.
     The cluster starts once all five sites run, which must be within 30 days.
  2. %s
  3. Back up offline/, and take it off this machine. Without its coin.key no coin can ever be spent.
  4. Hand out credentials/.
`

// siteNeeds returns the lines that say what each site must have, if a rate was given.
func (o *initOptions) siteNeeds(c *cluster.Cluster) string {
	if o.need.PaymentsPerSecond == 0 {
		return ""
	}
	site := o.need.Site(c.Layout(), c.Leaders.Placement)
	return fmt.Sprintf("To carry the peak with two sites lost, each site needs %d cores, %d GiB of memory and %d Mbit/s to the others.\n"+
		"A whole day at the peak adds up to %d GB to its disks.\n", site.Cores, site.MemoryGiB, site.Mbit, site.DailyDiskGB) + o.hostsNeeded(c.Leaders)
}

func (o *initOptions) addFlags(cmd *cobra.Command) {
	flags, plan := cmd.Flags(), &o.plan
	flags.StringVar(&o.dir, "dir", "", "a new directory to write to")
	o.hosts.add(cmd)
	flags.IntVar(&o.basePort, "base-port", cluster.DefaultBasePort, "the first port on each host")
	flags.IntVar(&o.need.PaymentsPerSecond, "rate", 0, "choose a layout for this many payments a second at the peak")
	flags.Int64Var(&o.need.Coins, "coins", 0, "with --rate: the unspent coins that the cluster must hold")
	flags.IntVar(&o.need.HostCores, "host-cores", 0, "with --rate: the cores of each host")
	flags.Int32Var(&o.hostMemoryGiB, "host-memory-gib", 0, "with --rate: the memory of each host")
	// This counts a signature at under half the cost. It is off because a host without IFMA would then be overloaded.
	// Use it if all those hosts have avx512ifma in /proc/cpuinfo. See journal/sizing.md.
	flags.BoolVar(&o.need.IFMA, "host-ifma", false, "with --rate: all hosts of validators and checkers have AVX-512 IFMA")
	flags.IntVar(&o.need.SiteMbit, "site-mbit", 0, "with --rate: what each site can send to the others, in Mbit/s")
	flags.IntVar(&plan.Layout.Validators, "validators", 2, "validators at each site")
	flags.IntVar(&plan.Layout.Checkers, "checkers", cluster.DefaultCheckers, "checkers at each site; every payment needs one")
	flags.IntVar(&plan.Layout.Coordinators, "coordinators", protocol.Sites, "coordinator groups; spread leaders need a multiple of five")
	flags.IntVar(&plan.Layout.Shards, "shards", 8, "shard groups")
	flags.IntVar(&plan.Layout.PartBits, "part-bits", cluster.DefaultPartBits, "coins are cut into 2^N ranges, which shards share out and can hand on; fixed for ever, and up to 16 for billions of --coins")
	flags.StringArrayVar(&o.issuerKeys, "issuer-key", nil, "one of the issuer's public keys, in hexadecimal; give one for each holder")
	// This lets one machine mint with no key holders. It is off because whoever has that machine could then make money, so use it only
	// for a trial. No gain was measured. See journal/issuer-orders.md.
	flags.IntVar(&plan.TrialIssuerKeys, "trial-issuer-keys", 0, "generate this many issuer keys here instead")
	// This lets a trial rehearse a cut of the retention in seconds, where a real cluster takes a day and then a week. It is off because
	// that day is the time in which to notice a mistake, and only a trial can have it. See journal/settings.md.
	flags.Int64Var(&plan.TrialDaySeconds, "trial-day-seconds", 0, "in a trial: count so many seconds as a day, for the delay and the least period of \"kestrel change retention\"")
	flags.IntVar(&plan.IssuerThreshold, "issuer-threshold", cluster.DefaultIssuerThreshold, "how many of the issuer's keys must sign")
	flags.Int64Var(&plan.AdmissionWindowSeconds, "admission-window-seconds", cluster.DefaultAdmissionWindowSeconds, "how long before its expiry a payment may be admitted")
	flags.Int64Var(&plan.OutcomeBucketSeconds, "outcome-bucket-seconds", cluster.DefaultOutcomeBucketSeconds, "the span of expiries whose outcomes are sealed together")
	flags.StringVar((*string)(&plan.Leaders.Placement), "leaders", string(cluster.DefaultPlacement), "where leaders should be: gathered or spread")
	flags.StringSliceVar(&plan.Leaders.Ranking, "ranking", cluster.DefaultRanking, "the sites in the order in which they should lead")
	flags.Int32Var(&o.shardMemoryGiB, "shard-memory-gib", cluster.UsualShardBytes>>30, "memory for each shard replica; 0 for no limit; --rate chooses more if the hosts have room")
	flags.Int64Var(&plan.Tunables.AuditEverySeconds, "audit-every-seconds", cluster.DefaultAuditEverySeconds, "the time between scheduled audits; -1 for only on demand")
	flags.Var(&o.anchors, "anchors", "where replicas keep their anchors; add SITE=PLACE for a site that differs (required, but a trial's default is memory)")
	o.history.add(flags)
	addLifetime(cmd, &plan.AuthorityLifetime, "how long the certificate authority lasts, and so every credential")
	o.units = addUnitFlags(cmd)
	cmd.MarkFlagsOneRequired("dir")
	cmd.MarkFlagsOneRequired("hosts", "site")
	cmd.MarkFlagsOneRequired("issuer-key", "trial-issuer-keys")
	cmd.MarkFlagsMutuallyExclusive("issuer-key", "trial-issuer-keys")
	cmd.MarkFlagsMutuallyExclusive("issuer-key", "trial-day-seconds")
	cmd.MarkFlagsRequiredTogether("rate", "host-cores", "host-memory-gib")
}

func (o *initOptions) create(flags *pflag.FlagSet) (*cluster.Cluster, error) {
	if err := o.units.check(); err != nil {
		return nil, err
	}
	plan, err := o.completePlan(flags)
	if err != nil {
		return nil, err
	}
	if len(o.issuerKeys) > 0 && !o.anchors.complete() {
		return nil, fmt.Errorf("choose where every site keeps its anchors, with --anchors DIR, --anchors data or --anchors memory\n\n%s", anchorChoices)
	}
	if err := o.history.complete(&plan); err != nil {
		return nil, err
	}
	c, err := cluster.Create(o.dir, plan)
	if err != nil {
		return nil, err
	}
	if err := licence.Announce(c.OfflineDir(), c, licence.Founding{}); err != nil {
		return nil, err
	}
	var bundles map[string]*cluster.Cluster
	if o.hosts.file != "" {
		if bundles, err = c.SplitIntoBundles(); err != nil {
			return nil, err
		}
	}
	for node, endpoint := range c.Nodes {
		bundle := cmp.Or(bundles[endpoint.Host], c)
		if err := bundle.BundleAnchorPlace(node, cmp.Or(o.anchors[node.Site], cluster.AnchorsInMemory)); err != nil {
			return nil, err
		}
		if err := o.history.write(bundle, node); err != nil {
			return nil, err
		}
		if err := o.units.write(bundle, node, endpoint.Host); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// completePlan adds to the plan what the flags could not set directly.
func (o *initOptions) completePlan(flags *pflag.FlagSet) (plan cluster.Plan, err error) {
	plan = o.plan
	plan.Tunables.ShardMemoryLimitBytes = int64(o.shardMemoryGiB) << 30
	plan.IssuerKeys = make([]money.PublicKey, len(o.issuerKeys))
	for i, text := range o.issuerKeys {
		if err := plan.IssuerKeys[i].UnmarshalText([]byte(text)); err != nil {
			return plan, fmt.Errorf("--issuer-key: %w", err)
		}
	}
	hosts, err := o.hosts.read()
	if err != nil {
		return plan, err
	}
	if plan.Layout.Checkers < 1 || plan.Layout.Checkers > clustermap.MaxGroups {
		return plan, fmt.Errorf("--checkers is %d: use a number from 1 to %d, since no payment settles without one", plan.Layout.Checkers, clustermap.MaxGroups)
	}
	if len(plan.IssuerKeys) > 0 {
		hosts = cluster.KeepHostsForCheckers(hosts)
	}
	if !flags.Changed("part-bits") {
		plan.Layout.PartBits = o.need.PartBits()
	}
	if flags.Changed("rate") {
		if hosts, err = o.size(flags, &plan, hosts); err != nil {
			return plan, err
		}
	} else if flags.Changed("host-ifma") || flags.Changed("site-mbit") {
		return plan, errors.New("--host-ifma and --site-mbit only help to choose a layout: give --rate too")
	}
	if plan.Nodes, err = plan.Leaders.Place(plan.Layout, hosts, o.basePort); err != nil {
		return plan, err
	}
	if day := int64(clustermap.Day.Seconds()); plan.TrialDaySeconds < 0 || plan.TrialDaySeconds > day {
		return plan, fmt.Errorf("--trial-day-seconds is %d: use a number from 1 to %d", plan.TrialDaySeconds, day)
	}
	if len(plan.IssuerKeys) == 0 { // a trial
		return plan, nil
	}
	plan.ProviderLimit = clustermap.NewProvidersLimit
	return plan, cluster.CheckApart(plan.Nodes)
}

// size chooses those parts of a plan's layout that no flag has given, and returns the hosts with the roles that it has chosen for them.
func (o *initOptions) size(flags *pflag.FlagSet, plan *cluster.Plan, hosts []cluster.Host) (_ []cluster.Host, err error) {
	need, layout := &o.need, &plan.Layout
	need.HostMemoryBytes, need.ShardMemoryBytes = int64(o.hostMemoryGiB)<<30, plan.Tunables.ShardMemoryLimitBytes
	need.AdmissionWindowSeconds = plan.AdmissionWindowSeconds
	for name, count := range map[string]*int{"validators": &layout.Validators, "checkers": &layout.Checkers, "coordinators": &layout.Coordinators, "shards": &layout.Shards} {
		if !flags.Changed(name) {
			*count = 0
		}
	}
	if !flags.Changed("leaders") {
		plan.Leaders.Placement = need.Placement()
	}
	if !flags.Changed("shard-memory-gib") {
		need.ShardMemoryBytes = need.ShardMemory(*layout, plan.Leaders, hosts)
		plan.Tunables.ShardMemoryLimitBytes = need.ShardMemoryBytes
	}
	plan.Tunables.PeakPaymentsPerSecond = int64(need.PaymentsPerSecond)
	if *layout, hosts, err = need.Fit(*layout, plan.Leaders, hosts); errors.Is(err, cluster.ErrTooFewHosts) {
		err = fmt.Errorf("%w%s", err, strings.TrimSuffix("\n"+o.hostsNeeded(plan.Leaders), "\n"))
	}
	return hosts, err
}

// hostsNeeded returns the line that says how many hosts the rate needs.
func (o *initOptions) hostsNeeded(leaders cluster.Leaders) string {
	hosts := o.need.FewestHosts(leaders)
	if hosts == 0 {
		return ""
	}
	return fmt.Sprintf("The fewest hosts of this size that carry the load are %d at each site, or %d in all.\n", hosts, hosts*protocol.Sites)
}
