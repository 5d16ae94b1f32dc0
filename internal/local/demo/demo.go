// Package demo runs five sites on one machine, and shows them at work.
//
// It takes no short cut: the nodes are the real processes, behind the real TLS,
// and money moves only through the public client and wallet. All that it makes
// stays in one directory, from which a later run carries on.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/console"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// openingTimeout bounds starting the cluster and the tour, on a slow machine.
const openingTimeout = 3 * time.Minute

// maxShards bounds what the console's button can add.
const maxShards = 6

// plan has the fewest nodes with which a payment can span shards.
var plan = cluster.Plan{
	Layout:   protocol.Layout{Validators: 1, Checkers: cluster.DefaultCheckers, Coordinators: 1, Shards: 2, PartBits: 4},
	Tunables: cluster.Tunables{AuditEverySeconds: 5},
}

// Options describe a demo.
type Options struct {
	Dir string
	WAN string // the name of the network between the sites
	// Duration is how long to stay up after the tour. Zero is until the context ends.
	Duration time.Duration
	// Program is how to start kestrel, in the commands that the demo suggests.
	Program string
	Out     io.Writer
}

type demo struct {
	Options
	sites *local.Cluster
	// Providers at the two sites that are furthest apart, and an auditor.
	near, far, auditor *client.Client

	// What the tour leaves for the reader to try.
	alice money.Owner
	tip   wallet.Receipt
}

// Run runs a demo, and leaves no process behind. The end of ctx is no error.
func Run(ctx context.Context, options Options) error {
	d := &demo{Options: options}
	defer d.close()
	opening, cancel := context.WithTimeout(ctx, openingTimeout)
	defer cancel()
	err := d.start(opening)
	if err == nil {
		err = d.tour(opening)
	}
	if ctx.Err() != nil {
		return nil
	}
	if err != nil {
		return err
	}
	return d.stayUp(ctx)
}

func (d *demo) say(format string, args ...any) { fmt.Fprintf(d.Out, format+"\n", args...) }

func (d *demo) start(ctx context.Context) error {
	network, err := wan.Named(d.WAN)
	if err != nil {
		return err
	}
	d.say("Starting five sites in %s, behind the %q network...", d.Dir, d.WAN)
	began := time.Now()
	if d.sites, err = local.Start(ctx, local.Options{Dir: d.Dir, Plan: plan, Network: network}); err != nil {
		return err
	}
	origin := "a new network"
	if !d.sites.Fresh {
		origin = "carrying on with the same money"
	}
	config := d.sites.Config
	d.say("%d processes are ready after %.1f s: %s.", len(config.Nodes), time.Since(began).Seconds(), origin)
	if d.near, err = config.Connect(ctx, protocol.Provider, "", 0); err != nil {
		return err
	}
	if d.far, err = config.Connect(ctx, protocol.Provider, "", protocol.Sites-1); err != nil {
		return err
	}
	d.auditor, err = config.Connect(ctx, protocol.Auditor, "", 0)
	return err
}

func (d *demo) close() {
	for _, c := range []*client.Client{d.near, d.far, d.auditor} {
		if c != nil {
			c.Close()
		}
	}
	if d.sites != nil {
		d.sites.Close()
		d.say("\nStopped. Run the same command again to carry on, or remove %s to start afresh.", d.Dir)
	}
}

// stayUp serves the console under a gentle load, until the demo is to end.
func (d *demo) stayUp(ctx context.Context) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	if d.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.Duration)
		defer cancel()
	}
	group, ctx := errgroup.WithContext(ctx)
	page := console.New(console.Tested(d.sites.Admin), &controls{ctx: ctx, sites: d.sites})
	if err := d.suggest(page.URL(listener)); err != nil {
		return err
	}
	group.Go(func() error { return page.Serve(ctx, listener) })
	group.Go(func() error { return d.runTraffic(ctx) })
	return errors.Join(group.Wait(), errors.Join(d.sites.Crashes()...))
}

// controls are the console's buttons.
type controls struct {
	ctx   context.Context
	sites *local.Cluster
	heal  [protocol.Sites]func()
}

// StopSite cuts a site off and kills its processes. Its machines stay up, so any three sites can go on.
func (c *controls) StopSite(site protocol.Site) error {
	if c.heal[site] == nil {
		c.heal[site] = c.sites.WAN.Isolate(wan.Sites(site))
	}
	c.sites.Kill(c.sites.At(site)...)
	return nil
}

// AddShard begins the job. The page shows its progress.
func (c *controls) AddShard() error {
	if len(c.sites.Config.NodesOf(protocol.Shard)) >= maxShards*protocol.Sites {
		return fmt.Errorf("the demo stops at %d shards, since each is five more processes", maxShards)
	}
	_, err := c.sites.Begin(c.ctx, "add-shard")
	return err
}

func (c *controls) StartSite(site protocol.Site) error {
	if heal := c.heal[site]; heal != nil {
		heal()
		c.heal[site] = nil
	}
	return c.sites.Restart(c.sites.At(site)...)
}
