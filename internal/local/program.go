package local

import "kestrel.example/kestrel/internal/protocol"

// Install has nodes run another build of kestrel from their next start. An empty path means this program again.
func (c *Cluster) Install(path string, nodes ...protocol.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.programs == nil {
		c.programs = map[protocol.Node]string{}
	}
	for _, node := range nodes {
		c.programs[node] = path
	}
}
