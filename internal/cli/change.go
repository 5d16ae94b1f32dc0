package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func changeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "change",
		Short: "Grow, shrink or rearrange the cluster while it settles payments",
		Long: `Each change is a job in the cluster's map. The cluster carries it on by itself, so
interrupting a command ends only the watching. docs/changing.md has the procedures.`,
	}
	cmd.AddCommand(
		addGroupsCommand(protocol.Shard, "Add shards, and spread the coins over them"),
		addGroupsCommand(protocol.Coordinator, "Add coordinators, and give them their share of new payments"),
		addGroupsCommand(protocol.Validator, "Add validators at every site"),
		addGroupsCommand(protocol.Checker, "Add checkers at every site, and have coordinators require their stamps for good"),
		removeCommand("drain-shard", "Move a shard's coins to the others, and remove it", protocol.Shard),
		removeCommand("remove-validator", "Remove the validator with this number from every site", protocol.Validator),
		removeCommand("remove-checker", "Remove the checker with this number from every site", protocol.Checker),
		moveReplicaCommand(), moveSiteCommand(), retentionCommand(), callOffCommand(), watchCommand(), refoundCommand(),
	)
	return cmd
}

// A beginner writes the command that begins a job, or calls one off, given the latest map.
type beginner func(c *cluster.Cluster, m *clustermap.Map, args []string) (clustermap.Command, error)

// placement is the flags that say where new processes go.
type placement struct {
	hostFlags
	basePort int
}

func addPlacement(cmd *cobra.Command) *placement {
	p := new(placement)
	p.hostFlags.add(cmd)
	p.addBasePort(cmd)
	return p
}

func (p *placement) addBasePort(cmd *cobra.Command) {
	cmd.Flags().IntVar(&p.basePort, "base-port", 0, "the first port to use on each host (default: after those that its nodes use)")
}

func (p *placement) place(c *cluster.Cluster, m *clustermap.Map, nodes []protocol.Node) (map[protocol.Node]cluster.Endpoint, error) {
	hosts, err := p.read()
	if err != nil {
		return nil, err
	}
	return c.PlaceMore(m, nodes, hosts, p.basePort)
}

func addGroupsCommand(role protocol.Role, short string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add-" + role.String(),
		Short: short,
		Long:  short + ".\nWithout --hosts or --site, the new nodes go to the hosts that already run this role.",
		Args:  cobra.NoArgs,
	}
	usual := 1
	if role == protocol.Checker {
		usual = cluster.DefaultCheckers
		cmd.Long += "\nThe first checkers go to the coordinators' hosts. No host may run both a checker and a validator, unless it is its site's only one."
	}
	count, where := cmd.Flags().Int("count", usual, "how many to add"), addPlacement(cmd)
	return asJob(cmd, func(c *cluster.Cluster, m *clustermap.Map, _ []string) (clustermap.Command, error) {
		nodes, err := m.NewNodes(role, *count)
		if err != nil {
			return clustermap.Command{}, err
		}
		endpoints, err := where.place(c, m, nodes)
		return clustermap.Command{Verb: clustermap.Add, Endpoints: endpoints}, err
	})
}

func removeCommand(name, short string, role protocol.Role) *cobra.Command {
	cmd := &cobra.Command{Use: name + " NUMBER", Short: short, Args: takes(1)}
	return asJob(cmd, func(_ *cluster.Cluster, _ *clustermap.Map, args []string) (clustermap.Command, error) {
		group, err := strconv.ParseUint(args[0], 10, 16)
		if err != nil {
			return clustermap.Command{}, fmt.Errorf("%q is not a number: write 3 for the group whose name ends in -3", args[0])
		}
		return clustermap.Command{Verb: clustermap.Remove, Role: role, Group: uint16(group)}, nil
	})
}

func moveReplicaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move-replica NODE HOST",
		Short: "Move a replica, a validator or a checker to another host of its site",
		Long: `Move a replica, a validator or a checker to another host of its site. Give the new host an empty data directory.

The job can be called off freely until the group begins to swap the two replicas. After that it can be only if the new host
has stopped answering, and the group can do without it.
If the new host is the old one, both processes run there until the move is done, and both must be started again after a restart.`,
		Example: "  kestrel change move-replica shard-3-b b4.example",
		Args:    takes(2),
	}
	var where placement
	where.addBasePort(cmd)
	return asJob(cmd, func(c *cluster.Cluster, m *clustermap.Map, args []string) (clustermap.Command, error) {
		node, err := protocol.ParseNode(args[0])
		if err != nil {
			return clustermap.Command{}, err
		}
		to, err := c.PlaceMore(m, []protocol.Node{node}, []cluster.Host{{Site: node.Site, Name: args[1]}}, where.basePort)
		return clustermap.Command{Verb: clustermap.Move, Endpoints: to}, err
	})
}

func moveSiteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "move-site SITE",
		Short:   "Move every node of a site to new hosts, whether or not the old ones still answer",
		Example: "  kestrel change move-site e --site e=new1.example,new2.example,new3.example",
		Args:    takes(1),
	}
	where := addPlacement(cmd)
	cmd.MarkFlagsOneRequired("hosts", "site")
	return asJob(cmd, func(c *cluster.Cluster, m *clustermap.Map, args []string) (clustermap.Command, error) {
		site, err := protocol.ParseSite(args[0])
		if err != nil {
			return clustermap.Command{}, err
		}
		to, err := where.place(c, m, slices.DeleteFunc(m.AllNodes(), func(n protocol.Node) bool { return n.Site != site }))
		return clustermap.Command{Verb: clustermap.Move, Endpoints: to}, err
	})
}

func callOffCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "call-off JOB", Short: "Call a job off. Coins that have moved go back, and nodes that have moved stay", Args: takes(1)}
	return asJob(cmd, func(_ *cluster.Cluster, _ *clustermap.Map, args []string) (clustermap.Command, error) {
		number, err := parseJob(args[0])
		return clustermap.Command{Verb: clustermap.CallOff, Job: number}, err
	})
}

func watchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "watch JOB", Short: "Show a job's progress until it is done", Args: takes(1)}
	out := addPrinter(cmd)
	return asOperator(cmd, func(o operator, args []string) error {
		number, err := parseJob(args[0])
		if err != nil {
			return err
		}
		job, err := o.watch(cmd, number)
		if err != nil {
			return err
		}
		return out.print(job, "%s", job)
	})
}

func parseJob(text string) (uint64, error) {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not the number of a job: `kestrel status` lists those under way", text)
	}
	return number, nil
}

// A plan is a job, and the processes that the operator must start for it.
type plan struct {
	health.Job
	DryRun bool                               `json:"dry_run"`
	Start  map[protocol.Node]cluster.Endpoint `json:"start"`
}

func planOf(m *clustermap.Map, job *clustermap.Job, dryRun bool) plan {
	p := plan{job.Summary(), dryRun, m.Arriving()}
	maps.DeleteFunc(p.Start, func(n protocol.Node, _ cluster.Endpoint) bool { return m.JobOf(n) != job })
	return p
}

func (p plan) String() string {
	var text strings.Builder
	if text.WriteString(p.Job.String()); p.DryRun {
		text.WriteString(" This is a dry run, and nothing has changed.")
	}
	if len(p.Start) > 0 {
		text.WriteString("\nFor each of these hosts, run `kestrel bundle --host HOST`, take the bundle there, and start its nodes:")
	}
	return text.String() + listEndpoints(p.Start)
}

func listEndpoints(endpoints map[protocol.Node]cluster.Endpoint) string {
	var text strings.Builder
	for _, node := range slices.SortedFunc(maps.Keys(endpoints), protocol.Node.Compare) {
		fmt.Fprintf(&text, "\n  %-20s on %s, ports %v", node, endpoints[node].Host, endpoints[node].Ports())
	}
	return text.String()
}

// asJob makes cmd begin a job, show its plan, and watch it.
func asJob(cmd *cobra.Command, begin beginner) *cobra.Command {
	out, dryRun := addPrinter(cmd), addDryRun(cmd)
	// This frees a script from a long job. It is off so that success means that the job has ended. Use it if something else watches
	// the job. No gain was measured, and the journal has no entry on it.
	noWait := cmd.Flags().Bool("no-wait", false, "return once the job has begun")
	return asOperator(cmd, func(o operator, args []string) error {
		m, err := o.latest(cmd.Context())
		if err != nil {
			return err
		}
		command, err := begin(o.cluster, m, args)
		if err != nil {
			return err
		}
		m, version, err := o.change(cmd.Context(), *dryRun, command)
		if err != nil {
			return err
		}
		job, err := m.Job(cmp.Or(command.Job, version))
		if err != nil {
			return err
		}
		p := planOf(m, job, *dryRun)
		if *dryRun || *noWait {
			return out.print(p, "%s", p)
		}
		cmd.PrintErrln(p)
		if p.Job, err = o.watch(cmd, p.Number); err != nil {
			return err
		}
		return out.print(p, "%s", p.Job)
	})
}

// watch shows a job's progress on standard error until it is done.
func (o operator) watch(cmd *cobra.Command, number uint64) (health.Job, error) {
	ctx := cmd.Context()
	for shown := ""; ; {
		m, stale := o.nodes.Latest(ctx)
		job, err := m.Job(number)
		if err != nil && stale == nil {
			return health.Job{}, err
		}
		if err == nil && job.Step == clustermap.Done {
			return job.Summary(), nil
		}
		progress := fmt.Sprintf("Waiting: %v.", stale)
		if stale == nil {
			progress = job.Summary().String()
		}
		if progress != shown && ctx.Err() == nil {
			shown = progress
			cmd.PrintErrln(progress)
		}
		if !sleep.For(ctx, admin.PollInterval) {
			return health.Job{}, fmt.Errorf("job %d goes on: see it again with `kestrel change watch %[1]d`", number)
		}
	}
}

func addDryRun(cmd *cobra.Command) *bool {
	// This shows a mistake before it is made. It is off because a command is expected to act. Use it before any change to a real
	// cluster. No gain was measured, and the journal has no entry on it.
	return cmd.Flags().Bool("dry-run", false, "show what would be done, and change nothing")
}

// latest waits for a replica of the map to vouch for a version.
func (o operator) latest(ctx context.Context) (*clustermap.Map, error) {
	ctx, cancel := o.withChangeTimeout(ctx)
	defer cancel()
	for {
		m, err := o.nodes.Latest(ctx)
		if err == nil || admin.IsFinal(err) || !sleep.For(ctx, admin.PollInterval) {
			return m, err
		}
	}
}

// change has the map carry out a command, and returns the version that it made, with a map that is at least as new.
// A dry run judges the command here, by the same rules, and sends nothing.
func (o operator) change(ctx context.Context, dryRun bool, command clustermap.Command) (m *clustermap.Map, version uint64, err error) {
	ctx, cancel := o.withChangeTimeout(ctx)
	defer cancel()
	if !dryRun {
		version, err = o.nodes.Change(ctx, command)
		return o.cluster.Map(), version, err
	}
	m, command.Facts.Reports, err = o.nodes.Survey(ctx, surveyTimeout)
	if err != nil {
		return nil, 0, err
	}
	command.Token, command.Caller = "dry run", callerOf(o.id)
	command.Facts = clustermap.Facts{Now: time.Now(), Reports: m.Evidence(command, command.Facts.Reports)}
	next, err := m.Apply(command)
	return next, m.Version + 1, err
}

func (o operator) withChangeTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := o.nodes.AllowForACommand(changeTimeout)
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("gave up after %s", timeout))
}
