package cluster

import (
	"context"
	"encoding/json"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/dial"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	// addressesFile holds the addresses that the hosts' names last had.
	addressesFile = "addresses.json"
	// learnAgainAfter is how often, at most, a process goes through the hosts of one map.
	learnAgainAfter = time.Minute
)

// dialers has one *[dial.Dialer] for each file of addresses that this process uses, so that each has one writer.
var dialers sync.Map

// DirectDialer is [Cluster.Dialer] for a command whose connections pass no shaper.
func (c *Cluster) DirectDialer() DialFunc {
	open := c.remembering(c.commandsAddressFiles()...)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		return open(dial.ForACommand(ctx), network, address)
	}
}

// commandsAddressFiles returns the file beside the cluster file, and one for a user who may not write there.
func (c *Cluster) commandsAddressFiles() []string {
	files := []string{filepath.Join(filepath.Dir(c.path), addressesFile)}
	if cache, err := os.UserCacheDir(); err == nil {
		files = append(files, filepath.Join(cache, "kestrel", c.Genesis.Network.String()+"-"+addressesFile))
	}
	return files
}

func (c *Cluster) nodesAddressFile(node protocol.Node) string {
	return filepath.Join(filepath.Dir(c.DataDir(node)), addressesFile)
}

// remembering returns a way to dial that needs no name server for any host of the map, once it has been used with one.
func (c *Cluster) remembering(files ...string) DialFunc {
	shared, _ := dialers.LoadOrStore(files[0], c.newDialer(files))
	dialer := shared.(*dial.Dialer)
	var mu sync.Mutex
	var learnt *clustermap.Map // whose hosts have been looked up
	var learntAt time.Time
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		mu.Lock()
		if m := c.newest.Load(); m != learnt || time.Since(learntAt) > learnAgainAfter {
			learnt, learntAt = m, time.Now()
			go dialer.Learn(c.hostsOf(c.Map()))
		}
		mu.Unlock()
		return dialer.DialContext(ctx, network, address)
	}
}

func (c *Cluster) hostsOf(m *clustermap.Map) (hosts []string) {
	for _, nodes := range []map[protocol.Node]Endpoint{m.Nodes, m.Arriving()} {
		for node, endpoint := range nodes {
			hosts = append(hosts, c.Resolve(node, endpoint).Host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// newDialer reads all of some files, and writes to the first that it can. A file that cannot be read or written costs only a look-up.
func (c *Cluster) newDialer(files []string) *dial.Dialer {
	if c.path == "" {
		return dial.New(nil, nil)
	}
	saved := dial.Hosts{}
	for _, file := range files {
		var hosts dial.Hosts
		if text, err := os.ReadFile(file); err == nil && json.Unmarshal(text, &hosts) == nil {
			maps.Copy(saved, hosts)
		}
	}
	return dial.New(saved, func(hosts dial.Hosts) {
		text, _ := json.MarshalIndent(hosts, "", "  ") // addresses always encode
		for i, file := range files {
			if i > 0 {
				_ = os.MkdirAll(filepath.Dir(file), 0o700) // if that fails, so does the write
			}
			if ReplaceFile(file, text, 0o644) == nil {
				return
			}
		}
	})
}
