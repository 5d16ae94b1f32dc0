package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// initOptions are the flags of `kestrel init`.
type initOptions struct {
	plan           cluster.Plan
	dir            string
	sites          []string
	basePort       int
	issuerKeys     []string
	shardMemoryGiB int32
	systemd        bool
	installDir     string
	installProgram string
}

func initCommand() *cobra.Command {
	var o initOptions
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Write the genesis, keys, certificates and cluster file of a new cluster",
		Long: `Write the genesis, keys, certificates and cluster file of a new cluster.

Run it once, on a machine that you trust. Each site's nodes are shared out among
its hosts. Give the issuer's public keys, so that no two private keys are ever
in one place; only a trial should have them generated here.`,
		Example: `  kestrel init --dir cluster --trial-issuer-keys 3 \
    --site a=a1.example/validator,a2.example/coordinator+shard \
    --site b=b1.example --site c=c1.example --site d=d1.example --site e=10.0.5.1`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := o.create()
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), initNextSteps, c.Genesis.Network, len(c.Nodes), c.Dir(), cluster.FileName)
			return err
		},
	}
	o.addFlags(cmd)
	return cmd
}

const initNextSteps = `Founded network %s with %d nodes in %s.

Next:
  1. Copy %[4]s, ca.pem and providers.toml to every host.
  2. Move each directory in nodes/ to its own host, as %[4]s says. Keep no copy of
     its data/: a replica that founds its group twice can lose payments.
  3. Back up a validator's coin.key. Without it no coin can ever be spent.
  4. Take offline/ off this machine, and hand out credentials/.
  5. For each node, on its host: kestrel node --cluster %[4]s --name NAME
`

func (o *initOptions) addFlags(cmd *cobra.Command) {
	flags, plan := cmd.Flags(), &o.plan
	flags.StringVar(&o.dir, "dir", "", "a new directory to write to")
	flags.StringArrayVar(&o.sites, "site", nil, "a site's hosts, as SITE=HOST[/ROLE+ROLE],HOST...; give each of the sites a to e")
	flags.IntVar(&o.basePort, "base-port", cluster.DefaultBasePort, "the first port on each host")
	flags.IntVar(&plan.Layout.Validators, "validators", 2, "validators at each site")
	flags.IntVar(&plan.Layout.Coordinators, "coordinators", protocol.Sites, "coordinator groups, best one or a multiple of five (fixed for ever)")
	flags.IntVar(&plan.Layout.Shards, "shards", 8, "shard groups (fixed for ever)")
	flags.IntVar(&plan.Layout.PartBits, "part-bits", 14, "coins are cut into 2^N ranges, which shards share out and can hand on (fixed for ever)")
	flags.StringArrayVar(&o.issuerKeys, "issuer-key", nil, "one of the issuer's public keys, in hexadecimal; give one for each holder")
	flags.IntVar(&plan.TrialIssuerKeys, "trial-issuer-keys", 0, "generate this many issuer keys here instead")
	flags.IntVar(&plan.IssuerThreshold, "issuer-threshold", cluster.DefaultIssuerThreshold, "how many of the issuer's keys must sign")
	flags.Int64Var(&plan.AdmissionWindowSeconds, "admission-window-seconds", cluster.DefaultAdmissionWindowSeconds, "how long before its expiry a payment may be admitted")
	flags.Int64Var(&plan.OutcomeBucketSeconds, "outcome-bucket-seconds", cluster.DefaultOutcomeBucketSeconds, "the span of expiries whose outcomes are sealed together")
	flags.StringVar((*string)(&plan.Leaders.Placement), "leaders", string(cluster.DefaultPlacement), "where leaders should be: gathered, split or spread")
	flags.StringSliceVar(&plan.Leaders.Ranking, "ranking", cluster.DefaultRanking, "the sites in the order in which they should lead")
	flags.Int32Var(&o.shardMemoryGiB, "shard-memory-gib", 8, "memory for each shard replica; 0 for no limit")
	flags.Int64Var(&plan.Tunables.AuditEverySeconds, "audit-every-seconds", cluster.DefaultAuditEverySeconds, "the time between scheduled audits; -1 for only on demand")
	flags.BoolVar(&o.systemd, "systemd", false, "also write each host's systemd units, into systemd/HOST")
	flags.StringVar(&o.installDir, "install-dir", "/var/lib/kestrel", "where the units expect the cluster's files")
	flags.StringVar(&o.installProgram, "install-program", "/usr/local/bin/kestrel", "where the units expect this program")
	cmd.MarkFlagsOneRequired("dir")
	cmd.MarkFlagsOneRequired("site")
	cmd.MarkFlagsOneRequired("issuer-key", "trial-issuer-keys")
	cmd.MarkFlagsMutuallyExclusive("issuer-key", "trial-issuer-keys")
}

func (o *initOptions) create() (*cluster.Cluster, error) {
	if !filepath.IsAbs(o.installDir) || !filepath.IsAbs(o.installProgram) {
		return nil, fmt.Errorf("systemd cannot find %q or %q: give absolute paths", o.installDir, o.installProgram)
	}
	plan, err := o.completePlan()
	if err != nil {
		return nil, err
	}
	c, err := cluster.Create(o.dir, plan)
	if err != nil || !o.systemd {
		return c, err
	}
	return c, c.WriteUnits(o.installProgram, o.installDir)
}

// completePlan adds to the plan what the flags could not set directly.
func (o *initOptions) completePlan() (plan cluster.Plan, err error) {
	plan = o.plan
	plan.Tunables.ShardMemoryLimitBytes = int64(o.shardMemoryGiB) << 30
	plan.IssuerKeys = make([]money.PublicKey, len(o.issuerKeys))
	for i, text := range o.issuerKeys {
		if err := plan.IssuerKeys[i].UnmarshalText([]byte(text)); err != nil {
			return plan, fmt.Errorf("--issuer-key: %w", err)
		}
	}
	var hosts []cluster.Host
	for _, text := range o.sites {
		more, err := cluster.ParseHosts(text)
		if err != nil {
			return plan, fmt.Errorf("--site: %w", err)
		}
		hosts = append(hosts, more...)
	}
	plan.Nodes, err = cluster.Place(plan.Layout, hosts, o.basePort)
	return plan, err
}
