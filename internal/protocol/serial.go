package protocol

import "fmt"

// serialFormat has a node's role, number, site and generation. A caller's serial is random, and longer.
const serialFormat = "%1x%04x%1x%016x"

// Serial returns the serial of the certificate of one generation of a node. Since it names
// its holder, the map can tell what revoking it would do, even while the node is silent.
func (n Node) Serial(generation uint64) string {
	return fmt.Sprintf(serialFormat, uint8(n.Role), n.Group, uint8(n.Site), generation)
}

// HolderOf is the inverse of [Node.Serial]. It reports false for a serial that is not a node's.
func HolderOf(serial string) (n Node, generation uint64, ok bool) {
	_, err := fmt.Sscanf(serial, serialFormat, &n.Role, &n.Group, &n.Site, &generation)
	return n, generation, err == nil && n.Role.IsNode() && n.Site < Sites && n.Serial(generation) == serial
}
