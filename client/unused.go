package client

import (
	"context"
	"math/rand/v2"
	"slices"

	"kestrel.example/kestrel/internal/base/sleep"
)

// followUnused asks one more validator for its roll, every [followInterval] until Close. A client that is not busy uses
// one validator at each site, and those may all be revoked, or behind with the map.
func (c *Client) followUnused() {
	for waits := true; !waits || sleep.For(c.ctx, followInterval); {
		addresses := c.unusedAddresses()
		waits = len(addresses) == 0 || !c.followRollAt(addresses[rand.N(len(addresses))])
	}
}

// followRollAt keeps to one validator for [slowFollowInterval], since a new connection costs the provider as much as twelve calls.
// It returns false if that one fails, and true if it is time to ask another.
func (c *Client) followRollAt(address string) bool {
	ctx, cancel := context.WithTimeout(c.ctx, connectTimeout)
	defer cancel()
	conn, err := c.transport.NewClientConn(ctx, "https", address)
	if err != nil {
		return false
	}
	defer conn.Close()
	for v, began := newValidator(conn, "", address), c.now(); c.askRoll(v) && sleep.For(c.ctx, followInterval); {
		if c.now()-began >= slowFollowInterval || !slices.Contains(c.unusedAddresses(), address) {
			return true
		}
	}
	return false
}

// unusedAddresses returns those of the validators that have no stream. It leaves out the sites that [Client.seekRolls] asks.
func (c *Client) unusedAddresses() (addresses []string) {
	for _, site := range c.validators() {
		for i, v := range site {
			if i > 0 && !c.busy.Load() && c.roster.reaches(v.site) {
				addresses = append(addresses, v.address)
			}
		}
	}
	return addresses
}
