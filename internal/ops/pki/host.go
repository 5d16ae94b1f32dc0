package pki

// Host returns the one for which [Authority.IssueNode] made a node's certificate.
func (c *Credential) Host() string {
	switch leaf := c.pair.Leaf; {
	case len(leaf.IPAddresses) > 0:
		return leaf.IPAddresses[0].String()
	case len(leaf.DNSNames) > 1: // the first is the node's name
		return leaf.DNSNames[1]
	}
	return ""
}
