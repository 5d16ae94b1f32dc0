package local

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// StartHost starts the nodes that a cluster on separate machines has on one host. The result
// has no WAN, and can signal only those nodes. Each may use all the cores, as it would in service.
func StartHost(config *cluster.Cluster, host string) (*Cluster, error) {
	if !mainCalled {
		return nil, errNoMain
	}
	nodes := slices.DeleteFunc(config.AllNodes(), func(n protocol.Node) bool { return config.Endpoint(n).Host != host })
	if len(nodes) == 0 {
		return nil, fmt.Errorf("%s has no host %q: use a name that is written there", config.Path(), host)
	}
	operator, err := config.Credential(protocol.Operator, "")
	if err != nil {
		return nil, err
	}
	c := &Cluster{Config: config, Admin: admin.NewClient(config, operator), lives: map[protocol.Node][]*process{}}
	if err = os.MkdirAll(filepath.Join(config.Dir(), "logs"), 0o700); err == nil {
		err = c.Restart(nodes...)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}
