package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func refoundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "refound-map",
		Short: "Found the map again, when it has lost its majority for good or has gone back",
		Long: `Take the newest copy of the map that any node has, give it five new replicas, and hand it to every
node. Any old replica that still runs then stops. Write a bundle for each new replica's host, to be
unpacked there once, and print the replicas. Payments go on throughout. This needs the offline keys.
Without --hosts or --site, the new replicas go to the hosts of the old ones.
A copy that only one site has, and that replaced replicas have signed, is named and left out.
If the replicas have applied a later version than any that is signed, that is taken instead, provided that three
of them agree on it and the groups bear it out. Otherwise the command refuses, and says what would be lost.
Bring back any replicas that are away. Failing that, give --drop-unsigned, and make again each change that it lists.
Give --join for a copy that was left out only if you trust it, since replaced replicas could sign a false one.
If two people ran the command at once, run it again, and start only the last bundles.`,
		Args: cobra.NoArgs,
	}
	where, units, out := addPlacement(cmd), addUnitFlags(cmd), addPrinter(cmd)
	anchors := addNewAnchorsFlag(cmd)
	dir := cmd.Flags().String("out", "", "one directory to write all five replicas to (default bundles/HOST beside the cluster file)")
	offline := cmd.Flags().String("offline", "", "the directory with the authority's key and the coin key (default offline beside the cluster file)")
	// This keeps the changes in a copy that only one site holds. It is off because replaced replicas could have forged that copy.
	// Use it only if you know the copy to be true. See journal/bugs/187-founding-from-the-rival-that-answers-first.md.
	join := cmd.Flags().UintSlice("join", nil, "also believe the copy with this version, which an earlier run left out")
	// This gives up what the replicas have applied and nobody has signed. It is off because that may once have been confirmed.
	// Use it if the map's leader acted on false reports, or too few replicas are left. See journal/bugs/880-replacing-the-authority-takes-the-map-back.md.
	drop := cmd.Flags().Bool("drop-unsigned", false, "leave out any later version that the replicas have applied but not signed")
	// This allows a founding while a coordinator has no majority. It is off because a confirmed revocation may then be lost.
	// Use it if those replicas cannot be started first. See journal/bugs/1465-founding-from-parts-of-sites.md.
	partial := cmd.Flags().Bool("without-coordinators", false, "go on though fewer than three replicas of some coordinator answer, and so perhaps lose a revocation")
	return asOperator(cmd, func(o operator, _ []string) error {
		c := o.cluster
		var named []uint64
		for _, version := range *join {
			named = append(named, uint64(version))
		}
		keys, err := cluster.ReadOffline(cmp.Or(*offline, c.OfflineDir()), c)
		if err := errors.Join(err, units.check()); err != nil {
			return err
		}
		latest, sites := latestSeen(cmd.Context(), o, named)
		if sites >= protocol.Majority && c.Map().Version == 0 { // the map has had no majority since the authority was replaced
			trust, err := c.Trust()
			if err != nil {
				return err
			}
			o.nodes.Retired = &trust
			saved, _ := o.nodes.RecentCopies(cmd.Context(), named...)
			if err := checkDoubted(saved, clustermap.Furthest(saved.Maps)); err != nil {
				return err
			}
			latest, sites = latestSeen(cmd.Context(), o, named)
		}
		if o.nodes.Retired != nil && sites < protocol.Majority {
			return fmt.Errorf("nodes at only %d sites have a copy of the map: put the newest map.json that you have into a shard's directory at three sites", sites)
		}
		if sites < protocol.Majority || c.Map().Version == 0 {
			return fmt.Errorf("nodes answer at %d sites, so the newest copy of the map may be out of reach: bring back three sites first", sites)
		}
		replicas := c.NodesOf(protocol.Map)
		if _, err := where.place(c, c.Map(), replicas); err != nil { // before anything is fenced
			return err
		}
		unsigned, latest, err := chooseUnsigned(cmd, o, latest, named, *drop)
		if err != nil {
			return err
		}
		fenced, cancel := context.WithTimeout(cmd.Context(), admin.FenceTime/2) // the rest is for the nodes to pass the new map on
		defer cancel()
		copies, err := lastCopies(fenced, o, keys, latest, named)
		if err != nil {
			return err
		}
		if unheard := copies.Unheard(); len(unheard) > 0 && !*partial {
			return fmt.Errorf("nothing was changed: fewer than three replicas of %s have shown their copies, so a confirmed revocation may be out of reach. "+
				"Start them. If you cannot, add --without-coordinators, and then repeat the latest revocations", strings.Join(unheard, ", "))
		}
		signed := clustermap.Furthest(copies.Maps)
		newest := signed
		if unsigned != nil && unsigned.Follows(signed) {
			newest = unsigned
		}
		endpoints, err := where.place(c, newest, replicas)
		if err != nil {
			return err
		}
		first, err := newest.Refound(endpoints, time.Now(), copies.Maps...)
		if err != nil {
			return err
		}
		for _, name := range first.WithdrawRenewals(signed, keys.Issued) {
			cmd.PrintErrf("Provider %q was given a credential while the nodes lacked its revocation. That one is revoked too.\n", name)
		}
		for _, m := range copies.Maps {
			if err := (clustermap.Succession{Old: m, New: first}).Check(); err != nil {
				return fmt.Errorf("the map has forked, and versions %d and %d cannot be joined: %w. Version %d is on %v, and version %d on %v: see docs/changing.md",
					newest.Version, m.Version, err, newest.Version, copies.Holders[newest], m.Version, copies.Holders[m])
			}
		}
		if err := checkDoubted(copies, first); err != nil && o.nodes.Retired != nil {
			return err
		}
		for _, m := range copies.Doubted {
			if err := (clustermap.Succession{Old: m, New: first}).Check(); err != nil {
				cmd.PrintErrf("Left out version %d, which is only on %v, and is signed by replicas that are no longer in service: %v.\n"+
					"It may be forged. If you know it to be true, run the command again with --join %[1]d.\n", m.Version, copies.Holders[m], err)
			}
		}
		if err := keys.SignFirst(c, first); err != nil {
			return err
		}
		// The nodes come before the bundles. So no replica ever runs on a version that three sites have not taken.
		c.Adopt(first)
		if sites := o.nodes.Spread(fenced).Len(); sites < protocol.Majority {
			return fmt.Errorf("only %d sites took the new map: see that nobody else is founding it again, and then run the command again", sites)
		}
		start := map[protocol.Node]cluster.Endpoint{}
		for _, node := range replicas {
			start[node] = first.Nodes[node]
			bundle, err := keys.WriteFounder(c, node, cmp.Or(*dir, c.BundleDir(start[node].Host)))
			if err == nil {
				err = bundle.DropUnfinished(node)
			}
			if err == nil {
				err = anchors.bundle(cmd, o, bundle, node, start[node].Host)
			}
			if err == nil {
				err = units.write(bundle, node, start[node].Host)
			}
			if err != nil {
				return fmt.Errorf("%w: mend that, and run the command again", err)
			}
		}
		return out.print(map[string]any{"from_version": newest.Version, "map_version": first.Version, "start": start},
			"The map is founded again from version %d, as version %d. Move each bundle to its host, keep no copy, and start:%s",
			newest.Version, first.Version, listEndpoints(start))
	})
}

// checkDoubted fails if a version lacks something of a copy that only a retired authority vouches for.
// Such a copy cannot be joined later, since its holders cannot read it, and would overwrite it with the new map.
func checkDoubted(copies admin.Copies, kept *clustermap.Map) error {
	for _, m := range copies.Doubted {
		if err := (clustermap.Succession{Old: m, New: kept}).Check(); err != nil {
			return fmt.Errorf("nothing was changed: version %d is only on %v, and a thief of the retired authority could have signed it. But %w.\n"+
				"Read map.json there. If it is true, run the command again with --join %[1]d. If not, move that file away first", m.Version, copies.Holders[m], err)
		}
	}
	return nil
}

// latestSeen adopts the map that has gone furthest. It returns the highest version that it believes, and how many sites answered.
func latestSeen(ctx context.Context, o operator, named []uint64) (*clustermap.Map, int) {
	copies, sites := o.nodes.RecentCopies(ctx, named...)
	o.cluster.Adopt(clustermap.Furthest(copies.Maps))
	return slices.MaxFunc(copies.Maps, func(a, b *clustermap.Map) int { return cmp.Compare(a.Version, b.Version) }), sites.Len()
}

// chooseUnsigned returns a version to found the map from that its replicas have applied and not signed, if there is one, and the latest
// that is signed. It fails if the founding would lose something of such a version, unless the operator has chosen to drop that.
func chooseUnsigned(cmd *cobra.Command, o operator, latest *clustermap.Map, named []uint64, drop bool) (unsigned, signed *clustermap.Map, _ error) {
	ctx := cmd.Context()
	applied := o.nodes.Applied(ctx)
	if len(applied.After(o.cluster.Map())) > 0 { // which may have been signed since
		latest, _ = latestSeen(ctx, o, named)
	}
	base, doubt := o.cluster.Map(), applied.Hidden
	if agreed := applied.Agreed(); agreed != nil && agreed.Follows(base) && !drop {
		asking, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		reduction := agreed.Reduces(base)
		if doubt = reduction.CheckLate(o.nodes.GatherAt(asking, reduction.LateWitnesses())); doubt == nil {
			unsigned, base = agreed, agreed
		}
	}
	var losses []string
	for _, m := range applied.After(base) {
		losses = append(losses, clustermap.Succession{Old: m, New: base}.Losses()...)
	}
	if len(losses) > 0 {
		doubt = errors.Join(doubt, fmt.Errorf("the new map would lack %s", strings.Join(slices.Compact(slices.Sorted(slices.Values(losses))), ", ")))
	}
	switch {
	case doubt == nil:
	case drop:
		cmd.PrintErrf("Dropping what is not signed, though %v. Make those changes again.\n", doubt)
	default:
		return nil, nil, fmt.Errorf("nothing was changed: replicas of the map have applied a later version than %d, which is not signed and cannot be taken:\n%w\n"+
			"Bring back any replicas that are away, and run the command again. To give that version up, add --drop-unsigned, and then make its changes again", base.Version, doubt)
	}
	return unsigned, latest, nil
}

// lastCopies reads every node's copy again as a replica of the epoch after the latest, which fences the replicas that answer:
// for [admin.FenceTime] they sign no more. So an old map that still works can confirm no change that the result lacks.
func lastCopies(ctx context.Context, o operator, keys cluster.Offline, latest *clustermap.Map, named []uint64) (admin.Copies, error) {
	credential, err := keys.Successor(latest)
	if err != nil {
		return admin.Copies{}, err
	}
	nodes := admin.NewClient(o.cluster, credential)
	nodes.Retired = o.nodes.Retired
	defer nodes.Close()
	copies, sites := nodes.AllCopies(ctx, named...)
	if sites.Len() < protocol.Majority {
		return copies, fmt.Errorf("nodes at only %d sites answer a credential from these keys: check that they are this cluster's offline keys, and run the command again", sites.Len())
	}
	if slices.ContainsFunc(copies.Maps, func(m *clustermap.Map) bool { return m.Epoch() > latest.Epoch() }) {
		return copies, errors.New("someone else has just founded the map again: see `kestrel map`")
	}
	copies.Maps = append(copies.Maps, latest) // whose holders may have fallen silent
	return copies, nil
}
