package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// DefaultCheckers is how many each site has, so that it can lose one.
const DefaultCheckers = 2

// checkersName is a file beside that of a cluster on one machine, with the checkers' addresses. Such a cluster's
// nodes and callers share one cluster file, and a program from before there were checkers refuses a file that names one.
const checkersName = "checkers.toml"

type checkersFile struct {
	Version int                        `toml:"version"`
	Nodes   map[protocol.Node]Endpoint `toml:"nodes"`
}

func isChecker(node protocol.Node, _ Endpoint) bool { return node.Role == protocol.Checker }

func (c *Cluster) loadCheckers() error {
	path := filepath.Join(c.Dir(), checkersName)
	text, err := os.ReadFile(path)
	if c.Shaper == "" || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var file checkersFile
	if err == nil {
		err = decode(text, &file)
	}
	if maps.Copy(c.Nodes, file.Nodes); err == nil {
		err = clustermap.CheckNodes(c.Nodes)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// saveCheckers writes their own file, if they have one, and returns what is left for the cluster file.
func (c *Cluster) saveCheckers() (*Cluster, error) {
	if c.Shaper == "" {
		return c, nil
	}
	rest := &Cluster{Version: c.Version, Shaper: c.Shaper, Genesis: c.Genesis, Leaders: c.Leaders, Tunables: c.Tunables, Nodes: maps.Clone(c.Nodes)}
	file, path := checkersFile{Version, maps.Clone(c.Nodes)}, filepath.Join(c.Dir(), checkersName)
	maps.DeleteFunc(rest.Nodes, isChecker)
	if maps.DeleteFunc(file.Nodes, func(n protocol.Node, at Endpoint) bool { return !isChecker(n, at) }); len(file.Nodes) == 0 {
		return c, os.RemoveAll(path)
	}
	text, err := toml.Marshal(file)
	if err != nil {
		return nil, err
	}
	return rest, ReplaceFile(path, text, 0o644)
}

// KeepHostsForCheckers returns some hosts, changed so that none may run both a validator and a checker, at each site that has enough.
// Where every host that may run a checker may also run a validator, the last gives up validators.
func KeepHostsForCheckers(hosts []Host) []Host {
	hosts = slices.Clone(hosts)
	for site := range protocol.Site(protocol.Sites) {
		var both []int
		validators, checkers := 0, 0 // hosts that may run only the one
		for i, h := range hosts {
			switch validator, checker := h.takes(protocol.Validator), h.takes(protocol.Checker); {
			case h.Site != site:
			case validator && checker:
				both = append(both, i)
			case validator:
				validators++
			case checker:
				checkers++
			}
		}
		if last := len(both) - 1; checkers == 0 && last >= 0 {
			if validators+last == 0 {
				continue
			}
			hosts[both[last]], both = hosts[both[last]].without(protocol.Validator), both[:last]
		}
		for _, i := range both {
			hosts[i] = hosts[i].without(protocol.Checker)
		}
	}
	return hosts
}

func (h Host) without(role protocol.Role) Host {
	h.barred = role
	return h
}
