package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
)

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Bring the cluster to another release, one site at a time",
		Long:  "Run these commands with the program that the cluster is to run. docs/upgrading.md has the steps.",
	}
	cmd.AddCommand(upgradeStatusCommand(), finaliseCommand())
	return cmd
}

// addWithoutFlag returns a function that reads the sites which are excused.
func addWithoutFlag(cmd *cobra.Command, usage string) func() (protocol.SiteSet, error) {
	// This lets the work go on while a site is lost. It is off because each restart then leaves no site to spare. Use it if the
	// site will not be back soon. It has no gain to measure. See journal/levels.md.
	names := cmd.Flags().StringSlice("without", nil, usage)
	return func() (sites protocol.SiteSet, err error) {
		for _, name := range *names {
			site, err := protocol.ParseSite(strings.TrimSpace(name))
			if err != nil {
				return 0, fmt.Errorf("--without: %w", err)
			}
			sites |= protocol.SetOf(site)
		}
		return sites, clustermap.CheckExcused(sites)
	}
}

// planUpgrade asks the nodes how far they are on the way to this program.
func (o operator) planUpgrade(ctx context.Context, without protocol.SiteSet) (clustermap.Upgrade, error) {
	m, reports, err := o.nodes.SurveyWays(ctx, surveyTimeout)
	switch err = errors.Join(err, ctx.Err()); {
	case err != nil:
		return clustermap.Upgrade{}, err
	case m.Version == 0:
		return clustermap.Upgrade{}, errNoMap
	}
	return m.PlanUpgrade(health.OwnProgram(), without, reports), m.CheckLevel()
}

var (
	errNoMap = errors.New("no node has given a copy of the map, so the cluster's level is not known: see `kestrel status`")
	// errHoldOn gives scripts an exit code to act on.
	errHoldOn = errors.New("no site may restart by itself now")
)

func upgradeStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "List the releases that the sites run, and say which site may restart next",
		Long: `Say what to do next to bring every site to this program, whether that is an upgrade or a rollback.
It changes nothing. It exits with 1 while you must wait.`,
		Args: cobra.NoArgs,
	}
	out, excused := addPrinter(cmd), addWithoutFlag(cmd, "a `site` that is lost, and is not to be waited for")
	// This saves a loop around the command. It is off so that a look never blocks. Use it between two sites' restarts. See journal/levels.md.
	wait := cmd.Flags().Bool("wait", false, "wait until there is something to do, or the upgrade is done")
	return asOperator(cmd, func(o operator, _ []string) error {
		without, err := excused()
		if err != nil {
			return err
		}
		u, err := o.planUpgrade(cmd.Context(), without)
		for said := ""; *wait && (err == nil && u.Next == clustermap.AwaitSites || errors.Is(err, errNoMap)); {
			reason := "Wait: no node answers."
			if err == nil {
				reason = adviseUpgrade(u)
			}
			if reason != said {
				cmd.PrintErrln(reason)
			}
			said = reason
			sleep.For(cmd.Context(), admin.PollInterval)
			u, err = o.planUpgrade(cmd.Context(), without)
		}
		if err != nil {
			return err
		}
		if err = out.print(u, "%s", describeUpgrade(u)); err == nil && (u.Next == clustermap.AwaitSites || u.Next == clustermap.RestartAll) {
			return errHoldOn
		}
		return err
	})
}

func describeUpgrade(u clustermap.Upgrade) string {
	var text strings.Builder
	fmt.Fprintf(&text, "The cluster is at level %d. This program is %s.\n\n", u.Level, u.Target)
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "site\tnodes\trelease\tat level\tstate")
	for _, s := range u.Sites {
		state := s.Lack
		if state == "" {
			state = "ready"
		}
		if s.Leads > 0 {
			state += "; leads " + plural(s.Leads, "group")
		}
		if s.Excused {
			state += "; excused"
		}
		if len(s.Releases) == 0 {
			fmt.Fprintf(w, "%s\t0\tunknown\t\t%s\n", s.Name, state)
		}
		for _, r := range s.Releases {
			fmt.Fprintf(w, "%s\t%d\t%s\t%d\t%s\n", s.Name, len(r.Nodes), r.Program, r.Level, state)
		}
	}
	w.Flush()
	return text.String() + "\n" + adviseUpgrade(u)
}

func adviseUpgrade(u clustermap.Upgrade) string {
	var site clustermap.SiteUpgrade
	every, flags := "Every site", ""
	for _, s := range u.Sites {
		if s.Name == u.Site {
			site = s
		}
		if s.Excused {
			every, flags = "Every site that is not excused", flags+" --without "+s.Name
		}
	}
	switch u.Next {
	case clustermap.RestartAll:
		return "A release without levels cannot run beside this one. Stop every node of it, and then start this program: see docs/upgrading.md."
	case clustermap.RestartSite:
		return fmt.Sprintf("Site %s may restart with this program now.%s", u.Site, leftBehind(site, u.Target))
	case clustermap.RaiseLevel:
		if len(u.OldBackups) > 0 {
			return every + " runs this program. " + adviseBackups(u)
		}
		return fmt.Sprintf("%s runs this program. You can still roll back, until you run `kestrel upgrade finalise%s`.", every, flags)
	case clustermap.UpgradeDone:
		return every + " runs this program, and there is nothing to finalise."
	}
	return adviseWait(u.Site, site.Lack, u.Needed)
}

func adviseBackups(u clustermap.Upgrade) string {
	return fmt.Sprintf("These backups would stop at level %d, or are silent, so restart them with this program first: %s. If one has ended for good, revoke its credential.", u.Target.Levels.Newest, strings.Join(u.OldBackups, ", "))
}

func adviseWait(site, lack string, needed bool) string {
	if needed {
		return fmt.Sprintf("Wait: payments would stop without site %s. Mend what `kestrel status` names.", site)
	}
	if site == "" {
		return "Wait until an excused site is back. With two sites away, a restart would stop payments."
	}
	return fmt.Sprintf("Wait for site %s: %s. If that site is lost, add --without %[1]s.", site, lack)
}

// leftBehind names the nodes that have yet to restart, at a site where others have.
func leftBehind(site clustermap.SiteUpgrade, target health.Program) string {
	var names []string
	begun := false
	for _, r := range site.Releases {
		begun = begun || r.Program == target
		for _, node := range r.Nodes {
			if r.Program != target {
				names = append(names, node.String())
			}
		}
	}
	if !begun {
		return ""
	}
	return " These nodes are left: " + strings.Join(names, ", ") + "."
}

func finaliseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "finalise",
		Aliases: []string{"finalize"},
		Short:   "Raise the cluster to this program's level, after which there is no rollback",
		Long: `Raise the cluster to this program's level, and so put its new formats to use. This cannot be undone:
from then on, the release before stops whenever it is started.
It is refused unless every node says that it works at that level, or is at a site that is excused.`,
		Args: cobra.NoArgs,
	}
	out, excused := addPrinter(cmd), addWithoutFlag(cmd, "a `site` to excuse; it can return only with the new release")
	return asOperator(cmd, func(o operator, _ []string) error {
		without, err := excused()
		if err != nil {
			return err
		}
		u, err := o.planUpgrade(cmd.Context(), without)
		if err != nil {
			return err
		}
		result := struct {
			Level   release.Level `json:"cluster_level"`
			Changed bool          `json:"changed"`
		}{release.Newest, u.Level < release.Newest}
		if !result.Changed {
			for _, s := range u.Sites {
				for _, r := range s.Releases {
					if r.Levels.Newest > u.Level {
						return fmt.Errorf("nothing was changed: this program's own level is %d, at which the cluster already is. %s runs %s: to finalise that release, use its program", u.Level, r.Nodes[0], r.Program)
					}
				}
			}
			return out.print(result, "Nothing was changed: the cluster is already at level %d, which is this program's own.", u.Level)
		}
		if len(u.OldBackups) > 0 {
			return errors.New("nothing was changed. " + adviseBackups(u))
		}
		if u.Level+1 < release.Newest { // the map would refuse only the last step, when the others can no longer be undone
			if err := checkAllWorkAt(release.Newest, u, without); err != nil {
				return err
			}
		}
		for level := u.Level + 1; level <= release.Newest; level++ { // the map skips none
			if err := o.raiseLevel(cmd.Context(), level, without); err != nil {
				return fmt.Errorf("%w\nIt is safe to run this command again", err)
			}
		}
		return out.print(result, "The cluster is now at level %d. The release before can no longer run in it.", release.Newest)
	})
}

func checkAllWorkAt(level release.Level, u clustermap.Upgrade, without protocol.SiteSet) error {
	for _, s := range u.Sites {
		for _, r := range s.Releases {
			if node := r.Nodes[0]; !r.Levels.Has(level) && !without.Has(node.Site) {
				return fmt.Errorf("nothing was changed: %s runs %s, which would stop at level %d: restart it with this program", node, r.Program, level)
			}
		}
	}
	return nil
}

func (o operator) raiseLevel(ctx context.Context, level release.Level, without protocol.SiteSet) error {
	changing, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	if _, err := o.nodes.Change(changing, clustermap.Command{Verb: clustermap.Finalise, Level: level, Without: without}); err != nil {
		if m, _ := o.nodes.Latest(ctx); m.Topology.Level < level { // or else a run that was interrupted has just got there
			return err
		}
	}
	return nil
}

// describeReleases gives the status its lines on releases. It names the nodes of each but the commonest.
func describeReleases(s health.Status) string {
	most, text := 0, fmt.Sprintf("\nLevel:\t%d", s.ClusterLevel)
	for i, r := range s.Releases {
		if len(r.Nodes) > len(s.Releases[most].Nodes) {
			most = i
		}
	}
	for i, r := range s.Releases {
		text += fmt.Sprintf("\nRelease:\t%s, at level %d on %s", r.Program, r.Level, plural(len(r.Nodes), "node"))
		if i != most {
			text += ": " + strings.Trim(fmt.Sprint(r.Nodes), "[]")
		}
	}
	return text
}
