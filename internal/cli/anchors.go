package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/node"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/replica/storage"
)

// anchorChoices explains the one choice that Kestrel cannot make for the operator.
const anchorChoices = `A replica's anchor is a small file, outside its data, which shows after a restart that its
disk has not gone back to a snapshot. Only you know where that can be trusted:

  DIR      A directory on a separate device, which no snapshot or clone includes (recommended).
           After a reboot, any three sites resume by themselves. Make it on each host.
  data     The node's own directory, if its disks are never reverted or cloned. Three sites
           resume too, but a disk that is reverted after all can lose payments.
  memory   This asserts nothing about the disks. But while a site is away, reboots can make
           payments wait until it is back, or until you run "kestrel vouch".`

// siteAnchors is the flag --anchors of the commands that write bundles. It has each site's choice, or "" where none is made.
type siteAnchors [protocol.Sites]cluster.AnchorPlace

// Set takes a place, which is for every site that has none of its own, or SITE=PLACE.
func (a *siteAnchors) Set(text string) error {
	if name, rest, ok := strings.Cut(text, "="); ok && !strings.Contains(name, "/") {
		site, err := protocol.ParseSite(strings.TrimSpace(name))
		if err != nil {
			return err
		}
		return a[site].Set(rest)
	}
	if a.complete() {
		return errors.New("every site has a place already: write SITE=PLACE for one that differs")
	}
	place, err := cluster.ParseAnchorPlace(text)
	for site := range a {
		a[site] = cmp.Or(a[site], place)
	}
	return err
}

func (*siteAnchors) String() string { return "" }
func (*siteAnchors) Type() string   { return cluster.AnchorPlace("").Type() }

func (a *siteAnchors) complete() bool { return !slices.Contains(a[:], "") }

// newAnchors is that flag, with the places that hosts have been given for want of it.
type newAnchors struct {
	siteAnchors
	inherited map[siteHost]cluster.AnchorPlace
}

type siteHost struct {
	site protocol.Site
	host string
}

// addNewAnchorsFlag adds the flag to a command that writes the bundles of new replicas for a running cluster.
func addNewAnchorsFlag(cmd *cobra.Command) *newAnchors {
	a := &newAnchors{inherited: map[siteHost]cluster.AnchorPlace{}}
	cmd.Flags().Var(a, "anchors", "where the new replicas keep their anchors, as for kestrel init (default where the other replicas of their site do, but memory for data on a new host)")
	return a
}

// bundle gives a new replica on some host the place that the flag names, or else the one that its site has chosen.
func (a *newAnchors) bundle(cmd *cobra.Command, o operator, bundle *cluster.Cluster, replica protocol.Node, host string) error {
	at := siteHost{replica.Site, host}
	if a.siteAnchors[at.site] == "" && a.inherited[at] == "" && replica.Role.HasLog() {
		ctx, cancel := context.WithTimeout(cmd.Context(), surveyTimeout)
		defer cancel()
		place, why := inheritedPlace(o.cluster, at, o.nodes.GatherSite(ctx, at.site))
		a.inherited[at] = place
		cmd.PrintErrf("New replicas at site %s get --anchors %s, %s.\n", at.site, place, why)
	}
	return bundle.BundleAnchorPlace(replica, cmp.Or(a.siteAnchors[at.site], a.inherited[at]))
}

// inheritedPlace goes by the reports of a site's replicas. The choice "data" is the operator's word for certain disks, so it passes to no other host.
func inheritedPlace(c *cluster.Cluster, at siteHost, reports []health.Report) (_ cluster.AnchorPlace, why string) {
	const advice = ". To change that, see `kestrel anchors --help`"
	var place cluster.AnchorPlace
	onTheHost := func(r health.Report) bool { return c.Endpoint(r.Node).Host == at.host }
	switch places := health.AnchorPlaces(reports)[at.site]; {
	case len(places) != 1 || place.Set(places[0]) != nil:
		return cluster.AnchorsInMemory, "since the others there are silent or differ" + advice
	case place == cluster.AnchorsWithData && !slices.ContainsFunc(reports, onTheHost):
		return cluster.AnchorsInMemory, "since nobody has said that the disks of " + at.host + " are never reverted" + advice
	}
	return place, "as the others there have"
}

func anchorsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "anchors DIR|data|memory",
		Short: "Change where this host's replicas keep their anchors",
		Long: `Change where the replicas whose directories are beside the cluster file keep their anchors.
Stop them, run this on their host, and start them again. Do one site at a time: replicas
that leave "data" or a directory count again only once the other sites have proven them.
A host's replicas can share a directory. It must belong to their user, be writable by nobody else, and not be a symbolic link.

` + anchorChoices,
		Example: "  kestrel anchors /mnt/anchors/kestrel --cluster /var/lib/kestrel/cluster.toml --systemd",
		Args:    cobra.ExactArgs(1),
	}
	path, units, out := addClusterFlag(cmd), addUnitFlags(cmd), addPrinter(cmd)
	site := cmd.Flags().String("site", "", "change only the replicas of this site")
	name := cmd.Flags().String("name", "", "change only this replica, like shard-0-a")
	data := cmd.Flags().String("data", "", "a path on the device that has the replicas' data (default nodes/NAME/data beside the cluster file)")
	cmd.MarkFlagsMutuallyExclusive("site", "name")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		place, err := cluster.ParseAnchorPlace(args[0])
		if err := errors.Join(err, units.check()); err != nil {
			return err
		}
		c, err := cluster.Load(*path)
		if err != nil {
			return err
		}
		replicas := slices.DeleteFunc(c.NodesHere(), func(n protocol.Node) bool {
			return !n.Role.HasLog() || *site != "" && *site != n.Site.String() || *name != "" && *name != n.String()
		})
		if len(replicas) == 0 {
			return fmt.Errorf("%s has no such replica: run this on the replicas' host, and check --cluster, --site and --name", filepath.Join(c.Dir(), "nodes"))
		}
		stopped, err := holdStopped(c, replicas)
		if err != nil {
			return fmt.Errorf("nothing has changed: %w", err)
		}
		defer stopped.release()
		if replicas, err = stopped.inUse(); err != nil {
			return fmt.Errorf("nothing has changed: %w", err)
		}
		if err := stopped.each(func(n protocol.Node, _ string) error { return checkAnchorPlace(c, n, place, *data) }); err != nil {
			return fmt.Errorf("nothing has changed: %w", err)
		}
		if err := stopped.each(func(n protocol.Node, host string) error {
			if err := dropDurableAnchors(c, n, place); err != nil {
				cmd.PrintErrf("The old anchor of %s could not be removed: %v. If it ever turns up, remove it: it could prove an old disk.\n", n, err)
			}
			if err := c.SetAnchorPlace(n, place); err != nil {
				return err
			}
			return units.write(c, n, host)
		}); err != nil {
			return fmt.Errorf("%w: mend that, and run the command again", err)
		}
		next := "Start them again."
		if units.wanted {
			next = "Install the units in " + filepath.Join(c.Dir(), "systemd") + ", run `systemctl daemon-reload`, and start them again."
		} else if place.Separate() {
			next += " Under systemd, first run this with --systemd, since their units must let them write there."
		}
		return out.print(map[string]any{"anchors": place, "nodes": replicas}, "The place for the anchors of %s is now %s. %s", plural(len(replicas), "replica"), place, next)
	}
	return cmd
}

// checkAnchorPlace judges a place as the replica will. Its user is the owner of its directory, so root may run the command.
func checkAnchorPlace(c *cluster.Cluster, replica protocol.Node, place cluster.AnchorPlace, data string) error {
	home, err := os.Stat(filepath.Dir(c.DataDir(replica)))
	if err != nil {
		return err
	}
	return node.CheckAnchorPlace(place, cmp.Or(data, c.DataDir(replica)), storage.OwnerOf(home))
}

// dropDurableAnchors removes a replica's anchors from the place that it is leaving. A snapshot of this moment names that place,
// and would be proven by them. The anchor in memory stays, as evidence.
func dropDurableAnchors(c *cluster.Cluster, replica protocol.Node, next cluster.AnchorPlace) error {
	old, err := c.AnchorPlace(replica)
	if err != nil || old == next || old == cluster.AnchorsInMemory {
		return err
	}
	if found, _ := fs.Glob(os.DirFS(string(old)), c.OwnAnchorPrefix(replica)+"*"); old.Separate() && len(found) == 0 {
		return fmt.Errorf("%s has none, as if its device were not mounted", old)
	}
	return storage.RemoveAnchors(c.DurableAnchors(replica, old), c.OwnAnchorPrefix(replica))
}

// stoppedReplicas are generations of replicas, none of which can start until they are released.
type stoppedReplicas struct {
	cluster *cluster.Cluster
	held    []heldReplica
}

type heldReplica struct {
	node       protocol.Node
	generation uint64
	release    func()
}

func holdStopped(c *cluster.Cluster, replicas []protocol.Node) (stoppedReplicas, error) {
	s := stoppedReplicas{cluster: c}
	for _, n := range replicas {
		for _, generation := range c.Wanted(n) {
			release, err := runAsFirstFree(c, n, []uint64{generation})
			if err != nil {
				s.release()
				return s, fmt.Errorf("%s is running: stop it first", n)
			}
			s.held = append(s.held, heldReplica{n, generation, release})
			if m, err := c.ReadMap(n); err == nil { // the cluster file may lack a node that came later
				c.Adopt(m)
			}
		}
	}
	return s, nil
}

// inUse returns the replicas that [stoppedReplicas.each] visits, or an error if there are none.
func (s stoppedReplicas) inUse() (replicas []protocol.Node, _ error) {
	err := s.each(func(n protocol.Node, _ string) error {
		replicas = append(replicas, n)
		return nil
	})
	if err == nil && len(replicas) == 0 {
		err = errors.New("the map no longer has these replicas here: run this on the host that they have moved to")
	}
	return slices.Compact(replicas), err
}

// each has the cluster use the files of each one that the map has not given up, and calls a function with its host.
func (s stoppedReplicas) each(do func(n protocol.Node, host string) error) error {
	for _, r := range s.held {
		s.cluster.RunAs(r.node, r.generation)
		host := s.cluster.HostOf(r.node, r.generation).Host
		if host == "" && !s.cluster.Map().Knows(r.node, r.generation) {
			continue
		} else if host == "" { // it is newer than all that this host has kept of the map, as on a new disk
			credential, err := s.cluster.NodeCredential(r.node)
			if err != nil {
				return err
			}
			host = credential.Host()
		}
		if err := do(r.node, host); err != nil {
			return err
		}
	}
	return nil
}

func (s stoppedReplicas) release() {
	for _, r := range s.held {
		r.release()
	}
}
