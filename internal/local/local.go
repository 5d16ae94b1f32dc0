// Package local runs a whole cluster on one machine, each node a real process.
//
// No node outlives the program that started it, however that program ends. A
// node is that same program run again, so it is never a stale build, and works
// alike under `go run` and `go test`: call [Main] first in main or TestMain.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

var errNoMain = errors.New("this program cannot be run as a node: call local.Main first in main or TestMain")

// Options describe a local cluster.
type Options struct {
	// Dir holds the cluster's files, and each node's log in logs/. If it already
	// holds a cluster, that one carries on, and Plan and Prepare are not used.
	Dir string
	// Plan needs only its Layout, which gets a checker for each site if it has none. Its Nodes and Shaper are filled in here.
	Plan cluster.Plan
	// Prepare, if set, runs once between a cluster's creation and its first start.
	Prepare func(*cluster.Cluster) error
	// Anchors is where a new cluster's replicas keep their anchors. By default that is in memory.
	Anchors cluster.AnchorPlace
	Network wan.Network
	// DelayLine has the network work on real packets. The program must have called [wan.EnterPrivateNetwork].
	DelayLine bool
	// DirectWithinSites makes that [cluster.DelayLineBetweenSites]. That takes about 4 ms off the typical wait. It is off because no fault
	// can then strike within a site. Set it to measure a run with no fault. See journal/rig-delay.md.
	DirectWithinSites bool
	// ReplicaThreads, if positive, is how many cores each replica may use at once.
	ReplicaThreads int
}

// A Cluster is a running cluster. It is safe for concurrent use.
type Cluster struct {
	Config *cluster.Cluster
	WAN    *wan.Shaper
	Admin  *admin.Client // it goes round the shaper, and so sees both sides of a cut
	Fresh  bool          // the cluster was created by this Start
	// Anchors is where its replicas keep their anchors.
	Anchors cluster.AnchorPlace
	// Starts, while it is locked, keeps every process from starting, so that a stopped node's disk can be changed.
	Starts sync.Mutex

	replicaThreads int
	linked         bool        // the cluster is this program's to run, and so are its anchors in memory
	stopFollowing  func()      // the map
	held           []io.Closer // the directory's lock and the ports' reservations

	mu       sync.Mutex
	lives    map[protocol.Node][]*process // each node's processes; one that is moving has two running
	programs map[protocol.Node]string     // see [Cluster.Install]
	crashes  []error
	// oldCrashes is how many of them came before the last Restart.
	oldCrashes int
	closed     bool
}

// Start starts every node on free loopback ports, and waits until the cluster is
// ready or ctx ends. After that ctx has no effect.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if !mainCalled {
		return nil, errNoMain
	}
	c := &Cluster{replicaThreads: options.ReplicaThreads, lives: map[protocol.Node][]*process{}}
	err := c.setUp(options)
	if err == nil {
		err = c.Restart(c.Config.AllNodes()...)
	}
	if err == nil {
		err = c.WaitReady(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) setUp(options Options) error {
	dir, err := filepath.Abs(options.Dir)
	if err != nil {
		return err
	}
	if err := c.lock(dir); err != nil {
		return err
	}
	plan, path := options.Plan, filepath.Join(dir, cluster.FileName)
	nodes := map[protocol.Node]cluster.Endpoint{}
	c.Config, err = cluster.Load(path)
	if _, noMarker := os.Stat(filepath.Join(dir, cluster.UnfinishedMarker)); noMarker == nil && options.Prepare == nil {
		err = fs.ErrNotExist // no node has run, so it is made afresh
	}
	if err == nil {
		for _, node := range c.Config.FileNodes() {
			if m, err := c.Config.ReadMap(node); err == nil {
				c.Config.Adopt(m)
			}
		}
		nodes = c.Config.Map().Nodes
	} else if c.Fresh = errors.Is(err, fs.ErrNotExist); c.Fresh {
		plan.Layout.Checkers = cmp.Or(plan.Layout.Checkers, 1)
		for _, node := range cluster.FirstNodes(plan.Layout) {
			nodes[node] = cluster.Endpoint{}
		}
	} else {
		return err
	}
	if err := c.reservePorts(&plan, nodes); err != nil {
		return err
	}
	serve, err := c.reserveShaper(&plan, options)
	if err != nil {
		return err
	}
	if c.Fresh {
		err = c.create(dir, plan, options)
	} else {
		err = c.carryOn(plan)
	}
	if err != nil {
		return err
	}
	if c.Anchors, err = c.Config.AnchorPlace(protocol.Node{Role: protocol.Coordinator}); err != nil {
		return err
	}
	operator, err := c.Config.Credential(protocol.Operator, "")
	if err != nil {
		return err
	}
	if c.WAN, err = serve(); err != nil {
		return err
	}
	c.Admin = admin.NewClient(c.Config, operator)
	var following context.Context
	following, c.stopFollowing = context.WithCancel(context.Background())
	go c.followMap(following)
	return os.MkdirAll(filepath.Join(dir, "logs"), 0o700)
}

// lock keeps a second program from running the same cluster.
func (c *Cluster) lock(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	c.held = append(c.held, file)
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return fmt.Errorf("the cluster in %s is already running: stop it, or use another directory", dir)
	}
	return nil
}

func (c *Cluster) create(dir string, plan cluster.Plan, options Options) (err error) {
	if err := cluster.Claim(dir); err != nil {
		return err
	}
	if c.Config, err = cluster.Create(dir, plan); err != nil {
		return err
	}
	c.linkAnchors()
	for node := range c.Config.Nodes {
		if err := c.Config.BundleAnchorPlace(node, cmp.Or(options.Anchors, cluster.AnchorsInMemory)); err != nil {
			return err
		}
	}
	if options.Prepare != nil {
		if err := options.Prepare(c.Config); err != nil {
			return err
		}
	}
	return os.Remove(filepath.Join(dir, cluster.UnfinishedMarker))
}

// carryOn moves an existing cluster to the ports that are free today.
func (c *Cluster) carryOn(plan cluster.Plan) error {
	if _, err := os.Stat(filepath.Join(c.Config.Dir(), cluster.UnfinishedMarker)); err == nil {
		return fmt.Errorf("the cluster in %s was never finished: remove the directory", c.Config.Dir())
	}
	if c.Config.Shaper == "" {
		return fmt.Errorf("%s is of a real cluster, not one made to run on this machine: use another directory", c.Config.Path())
	}
	c.linkAnchors()
	if err := c.restoreAnchors(); err != nil {
		return err
	}
	c.Config.Nodes, c.Config.Shaper = plan.Nodes, plan.Shaper
	return c.Config.Save()
}

// Close kills every node, which loses nothing that was confirmed. It leaves the directory.
func (c *Cluster) Close() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	if c.WAN != nil {
		c.stopFollowing()
	}
	c.Kill(c.EveryNode()...)
	if c.WAN != nil {
		c.WAN.Close()
	}
	if c.Admin != nil {
		c.Admin.Close()
	}
	if c.linked && c.WAN != nil {
		_ = c.saveAnchors() // without them, the next start is as after a reboot
	}
	if c.linked {
		c.forgetAnchors()
	}
	for _, closer := range c.held {
		closer.Close()
	}
}

// EveryNode lists the nodes that have ever run, also those that have been removed.
func (c *Cluster) EveryNode() []protocol.Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.SortedFunc(maps.Keys(c.lives), protocol.Node.Compare)
}

// At lists the nodes at some sites.
func (c *Cluster) At(sites ...protocol.Site) []protocol.Node {
	var nodes []protocol.Node
	there := wan.Sites(sites...)
	for _, node := range c.Config.AllNodes() {
		if there(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// LogPath returns the file that gets a node's output, over all its lives.
func (c *Cluster) LogPath(node protocol.Node) string {
	return filepath.Join(c.Config.Dir(), "logs", node.String()+".log")
}
