package checker

import "kestrel.example/kestrel/internal/protocol"

// AnnounceKey has some coordinator replicas ask for the key. The message answers no question, and holds no secret.
func (c *Checker) AnnounceKey(replicas []protocol.Node) {
	for _, replica := range replicas {
		c.send(replica, &protocol.Key{})
	}
}
