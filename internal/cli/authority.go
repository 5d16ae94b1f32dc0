package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func authorityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "authority",
		Short: "Replace the certificate authority, and with it every credential",
		Long: `Run begin, reissue and finish in turn, where offline/ is. After each, unpack its bundles and restart one site at a time.
Payments go on. Each can be interrupted, and if it is run again it only writes its bundles again. docs/certificates.md has the steps.`,
	}
	begin := &cobra.Command{Use: "begin", Short: "Make a new authority, and have the nodes trust both"}
	validFor := addLifetime(begin, new(time.Duration), "how long the new authority lasts")
	cmd.AddCommand(
		authorityStatusCommand(),
		asRotationStep(begin, func(_ context.Context, r *rotator) (string, error) { return r.begin(*validFor) }),
		asRotationStep(&cobra.Command{Use: "reissue", Short: "Give every node and caller a credential from the new authority"}, reissue),
		asRotationStep(&cobra.Command{Use: "finish", Short: "Revoke the callers' old credentials, and have the nodes trust only the new authority"}, finish),
		replaceAuthorityCommand(),
	)
	return cmd
}

// A rotator takes one step of a rotation. The step changes trust, which is then saved and delivered.
type rotator struct {
	operator
	rotation
	offline string
}

// asRotationStep makes cmd take a step, which says what it has done.
func asRotationStep(cmd *cobra.Command, step func(context.Context, *rotator) (done string, err error)) *cobra.Command {
	cmd.Args = cobra.NoArgs
	cmd.Long = cmd.Short + ".\nIt is refused until every node reports the step before, or is at a site that is excused."
	out, offline, excused := addPrinter(cmd), addOfflineFlag(cmd), addWithoutFlag(cmd, "a `site` to excuse; it needs the latest bundles before it returns")
	return asOperator(cmd, func(o operator, _ []string) error {
		without, err := excused()
		if err != nil {
			return err
		}
		r := &rotator{operator: o, offline: offline(o.cluster)}
		if r.rotation, err = o.surveyRotation(cmd.Context(), without); err != nil {
			return err
		}
		before := r.trust.Step()
		done, err := step(cmd.Context(), r)
		if err != nil {
			return err
		}
		bundles, err := deliver(o.cluster, r.trust, r.offline, r.reports)
		if err != nil {
			return fmt.Errorf("%w\nIt is safe to run this command again", err)
		}
		return out.print(map[string]any{"step": r.trust.Step(), "changed": r.trust.Step() != before, "bundles": bundles},
			"%s%s\nThen do what `kestrel authority status` says.", done, describeBundles(bundles))
	})
}

// deliver puts a trust in force here, and writes the bundles of all nodes that do not report it.
func deliver(c *cluster.Cluster, trust pki.Trust, offline string, reports []health.Report) (bundles []string, _ error) {
	authority, err := cluster.IssuingAuthority(offline, trust)
	if err != nil {
		return nil, err
	}
	if err := c.SaveTrust(trust); err != nil {
		return nil, err
	}
	err = cluster.PromoteAuthority(offline, trust)
	d, m := cluster.Delivery{Cluster: c, Trust: trust, Bundles: []string{}}, c.Map()
	for _, node := range m.AllNodes() {
		var report health.Report
		if i := slices.IndexFunc(reports, func(r health.Report) bool { return r.Node == node }); i >= 0 {
			report = reports[i]
		}
		switch {
		case err != nil || !m.Knows(node, m.Nodes[node].Generation):
		case report.Certificates == nil || report.Certificates.Issuer != string(authority.ID()):
			err = d.Reissue(node, authority)
		case lacksTrust(report, trust):
			_, err = d.Send(node)
		}
	}
	if err == nil && len(reports) == 0 { // a rotation takes no step while a job awaits a node, but a replacement cannot wait
		err = d.ReissueToAwaited(authority)
	}
	return d.Bundles, err
}

// mayStep returns an error unless every node that is not excused has taken up the present ca.pem.
func (r *rotator) mayStep() error {
	for node := range r.m.Arriving() {
		return fmt.Errorf("nothing was changed: job %d is giving %s a credential, so wait for it or call it off", r.m.JobOf(node).Number, node)
	}
	for _, site := range r.Sites {
		switch {
		case site.Excused:
		case len(site.Silent) > 0:
			return fmt.Errorf("nothing was changed: %s does not answer. Start it, or excuse its site with --without %s", site.Silent[0], site.Name)
		case len(site.Left) > 0:
			return fmt.Errorf("nothing was changed: %s has yet to restart with the bundle of the step before. See `kestrel authority status`", site.Left[0])
		}
	}
	return nil
}

// checkNext returns an error unless the authority that `begin` made can still issue.
func (r *rotator) checkNext() error {
	next, err := cluster.IssuingAuthority(r.offline, r.trust.Reissue())
	if err == nil && time.Now().After(next.Expires()) {
		return fmt.Errorf("authority %s has expired", next.ID())
	}
	if err == nil && time.Now().Before(next.Begins()) {
		return fmt.Errorf("authority %s is valid only from %s, so check this machine's clock", next.ID(), next.Begins().Format(time.RFC3339))
	}
	return err
}

// begin also makes another authority in place of one that is lost or out of date before it issued anything. `finish` retires that with the old one.
func (r *rotator) begin(validFor time.Duration) (string, error) {
	switch r.Step {
	case pki.Steady:
		if err := r.mayStep(); err != nil {
			return "", err
		}
	case pki.Begun:
		if r.checkNext() == nil {
			return "The rotation had begun already, so there is no other new authority.", nil
		}
	case pki.Reissued:
		return "", errors.New("nothing was changed: a rotation is under way, and is past this step. See `kestrel authority status`")
	}
	expires := time.Now().Add(validFor)
	if _, soon := health.AuthorityExpiry(expires, time.Now()); soon && expires.Before(r.Expires) {
		return "", errors.New("nothing was changed: the new authority would expire sooner than the present one, and be due for a rotation at once. Check --valid-for")
	}
	if _, err := cluster.IssuingAuthority(r.offline, r.trust); err != nil {
		return "", fmt.Errorf("nothing was changed: %w. If the key is lost, use `kestrel authority replace`", err)
	}
	next, err := cluster.NextAuthority(r.offline, r.trust, validFor)
	if err != nil {
		return "", err
	}
	r.trust = r.trust.Begin(next)
	return fmt.Sprintf("Made authority %s, which expires at %s. Back up %s again.", next.ID(), next.Expires().Format(time.RFC3339), r.offline), nil
}

var errNotBegun = errors.New("nothing was changed: no rotation is under way. It starts with `kestrel authority begin`")

func reissue(ctx context.Context, r *rotator) (string, error) {
	if r.Step == pki.Steady && len(r.Old) == 0 {
		return "", errNotBegun
	}
	if r.Step == pki.Begun {
		if err := r.checkNext(); err != nil {
			return "", fmt.Errorf("nothing was changed: %w. Or make another with `kestrel authority begin`", err)
		}
		if err := r.mayStep(); err != nil {
			return "", err
		}
		r.trust = r.trust.Reissue()
	}
	authority, err := cluster.IssuingAuthority(r.offline, r.trust)
	if err != nil {
		return "", err
	}
	paths, err := r.reissueCallers(ctx, authority)
	if err != nil {
		return "", fmt.Errorf("%w\nIt is safe to run this command again", err)
	}
	if len(paths) == 0 {
		return fmt.Sprintf("Every caller has been issued a credential from authority %s already.", authority.ID()), nil
	}
	return fmt.Sprintf("Authority %s now issues. Before any node restarts, give each caller %s and its new credential:\n  %s",
		authority.ID(), r.cluster.CAPath(), strings.Join(paths, "\n  ")), nil
}

func finish(ctx context.Context, r *rotator) (string, error) {
	switch {
	case r.Step == pki.Begun:
		return "", errors.New("nothing was changed: `kestrel authority reissue` comes first")
	case r.Step == pki.Steady && len(r.trust.Retired()) == 0:
		return "", errNotBegun
	case r.Step == pki.Steady && len(r.Old) == 0:
		return "The old authority had been retired already.", nil
	}
	if err := cmp.Or(r.mayStep(), r.mayRetire()); err != nil {
		return "", err
	}
	var unseen []string
	for _, old := range r.Old {
		command := clustermap.Command{Verb: clustermap.Revoke, Serial: old.Serial}
		if old.Role == protocol.Provider {
			command.Provider = old.Name
		}
		if _, _, err := r.change(ctx, false, command); err != nil {
			return "", fmt.Errorf("%w\nIt is safe to run this command again", err)
		}
		if old.State == notSeen {
			unseen = append(unseen, old.String())
		}
	}
	if err := r.awaitNewSignatures(ctx); err != nil {
		return "", err
	}
	if _, err := r.confirmRevocation(ctx); err != nil {
		return "", err
	}
	r.trust = r.trust.Finish()
	done := fmt.Sprintf("Revoked %s, and retired the old authority. Give every caller %s again, so that it stops trusting that.", plural(len(r.Old), "old credential"), r.cluster.CAPath())
	if len(unseen) > 0 {
		done += "\nThese have not called since the nodes restarted, so see that they have their new credentials: " + strings.Join(unseen, ", ") + "."
	}
	return done, nil
}

// mayRetire returns an error if anybody still needs the old authority.
func (r *rotator) mayRetire() error {
	if names := r.callersWhose(notReissued); names != "" {
		return fmt.Errorf("nothing was changed: no new credential has been issued to %s. Run `kestrel authority reissue` again", names)
	}
	if names := r.callersWhose(stillUsed); names != "" {
		return fmt.Errorf("nothing was changed: these still use their old credentials: %s. Wait for them, or cut them off with `kestrel credential revoke --serial`", names)
	}
	for _, report := range r.reports {
		if report.Node.Role == protocol.Map && lacksTrust(report, r.trust) {
			return fmt.Errorf("nothing was changed: %s still signs the map with its old certificate. Restart it with its bundle, or stop it", report.Node)
		}
	}
	return nil
}

// awaitNewSignatures returns once each node has saved a copy of the map that it can read without the old authority.
func (r *rotator) awaitNewSignatures(ctx context.Context) error {
	ctx, cancel := r.withChangeTimeout(ctx)
	defer cancel()
	saved := map[protocol.Node]bool{}
	for changed := len(r.Old) > 0; ; changed = true {
		_, reports, _ := r.nodes.Survey(ctx, surveyTimeout) // a node that does not answer is named below
		for _, report := range reports {
			saved[report.Node] = report.Certificates != nil && slices.Equal(report.Certificates.MapIssuers, []string{string(r.trust.Issuing())})
		}
		late := slices.IndexFunc(r.reports, func(report health.Report) bool { return !saved[report.Node] && !r.Sites[report.Node.Site].Excused })
		if late < 0 {
			return nil
		}
		if !changed { // any command makes a version
			if _, _, err := r.change(ctx, false, clustermap.Command{Verb: clustermap.Revoke, Serial: pki.UnusedSerial}); err != nil {
				return err
			}
		}
		if !sleep.For(ctx, admin.PollInterval/2) {
			return fmt.Errorf("the old authority is still trusted, since %s has saved no copy of the map that only new certificates have signed: see `kestrel status`, and run this command again", r.reports[late].Node)
		}
	}
}

func replaceAuthorityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace ID",
		Short: "Replace at once an authority that has expired, or is stolen or lost",
		Long: `It asks no node, and writes bundles that trust only the new authority. Payments stop until three sites have restarted
with those, and providers have their new credentials from "kestrel authority reissue".
ID is that of the authority to replace, so that running the command again only writes the bundles again. Without it, the command says which that is.
The nodes are those of the cluster file. Give --map if any has been added, moved or revoked since that was written,
or if the file came from "kestrel bundle --out", which leaves out the checkers.

Use it too if an earlier release dated an authority ahead, and that authority issues credentials already.
Nodes of release 1bac1a95 can restart with an old map, so that a version cannot be signed. Restart the map's five
replicas with a later release, and run "kestrel change refound-map" with that, before you reissue.`,
		Args: cobra.MaximumNArgs(1),
	}
	path, out, offline := addClusterFlag(cmd), addPrinter(cmd), addOfflineFlag(cmd)
	validFor := addLifetime(cmd, new(time.Duration), "how long the new authority lasts")
	mapPath := cmd.Flags().String("map", "", "a copy of any node's map.json, from which to take the nodes")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := cluster.Load(*path)
		if err != nil {
			return err
		}
		trust, err := c.Trust()
		if err == nil {
			err = adoptSavedMaps(c, trust, *mapPath)
		}
		if err != nil {
			return err
		}
		old, done := pki.AuthorityID(strings.ToLower(strings.TrimSpace(strings.Join(args, "")))), "had been replaced already, by"
		changes := slices.Contains(trust.Active(), old)
		if changes {
			next, err := cluster.NextAuthority(offline(c), trust, *validFor)
			if err != nil {
				return err
			}
			trust, done = trust.Begin(next).Reissue().Finish(), "is replaced by"
		} else if !slices.Contains(trust.Retired(), old) {
			return fmt.Errorf("nothing was changed. This stops payments until nodes and providers have new credentials. If you mean that, run `kestrel authority replace %s`", trust.Issuing())
		}
		bundles, err := deliver(c, trust, offline(c), nil)
		if err == nil {
			err = replaceOperator(c, trust, offline(c))
		}
		for _, dir := range bundles { // the nodes cannot read their maps, and so go by this file at first
			err = cmp.Or(err, c.WriteClusterFile(dir))
		}
		if err == nil && len(c.NodesHere()) > 0 {
			err = c.WriteClusterFile(c.Dir())
		}
		if err != nil {
			return fmt.Errorf("%w\nIt is safe to run this command again", err)
		}
		return out.print(map[string]any{"step": trust.Step(), "changed": changes, "bundles": bundles},
			"Authority %s %s %s. Back up %s again. Your own credential is now %s.%s\nRestart every node, and then run `kestrel authority reissue` for the callers.",
			old, done, trust.Issuing(), offline(c), c.CredentialPath(protocol.Operator, cluster.DefaultName), describeBundles(bundles))
	}
	return cmd
}

// adoptSavedMaps gives a cluster that cannot be asked the copy in a file, or else those of the nodes beside it.
func adoptSavedMaps(c *cluster.Cluster, trust pki.Trust, path string) error {
	if path == "" {
		for _, node := range c.NodesHere() {
			if m, err := c.ReadMap(node); err == nil {
				c.Adopt(m)
			}
		}
		return nil
	}
	text, err := os.ReadFile(path)
	var m *clustermap.Map
	if err == nil {
		m, err = cluster.Notary{Network: c.Genesis.Network, Trust: trust.WithRetired()}.DecodeCopy(text, nil)
	}
	if err != nil {
		return fmt.Errorf("--map: %w", err)
	}
	c.Adopt(m)
	return nil
}
