package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
)

const (
	// followInterval is how often the client asks which validators there are. One that is
	// being removed runs on for ten seconds after it has left the list.
	followInterval = 3 * time.Second
	// followTimeout is how long one site is given to say before another is asked.
	followTimeout = time.Second
)

// followValidators keeps the client's validators the same as the cluster's, until Close.
func (c *Client) followValidators() {
	var version uint64
	for {
		ctx, cancel := context.WithTimeout(c.ctx, followInterval)
		m, _ := ask(ctx, c, followTimeout, func(ctx context.Context, v validator) (*api.InfoResponse, error) {
			response, err := v.provider.Info(ctx, connect.NewRequest(&api.InfoRequest{}))
			// If we know it by another address, then a proxy stands between us, and the list is of no use.
			if err != nil || response.Msg.Address != v.address || response.Msg.Network != c.config.Network.String() {
				return nil, err
			}
			return response.Msg, nil
		})
		if m.GetMapVersion() > version {
			version = m.MapVersion
			c.useValidators(func(site Site) (addresses []string) {
				for _, v := range m.Validators {
					if v.Site == site.Name {
						addresses = append(addresses, v.Address)
					}
				}
				return addresses
			})
		}
		<-ctx.Done()
		if cancel(); c.ctx.Err() != nil {
			return
		}
	}
}

// useValidators replaces each site's validators, unless that would leave it none. Payments
// that are waiting at a validator that goes are sent again, as when a connection breaks.
func (c *Client) useValidators(addressesAt func(Site) []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := make([][]validator, len(c.config.Sites))
	copy(all, c.validators())
	for i, site := range c.config.Sites {
		had, addresses := all[i], addressesAt(site)
		if len(addresses) == 0 {
			continue
		}
		all[i] = slices.DeleteFunc(slices.Clone(had), func(v validator) bool {
			gone := !slices.Contains(addresses, v.address)
			if gone {
				v.retire()
			}
			return gone
		})
		for _, address := range addresses {
			if !slices.ContainsFunc(all[i], func(v validator) bool { return v.address == address }) {
				v := newValidator(&sharedConn{client: c, address: address}, site.Name, address)
				v.life, v.retire = context.WithCancel(c.ctx)
				if all[i] = append(all[i], v); c.started {
					c.startLinks(v, len(addresses))
				}
			}
		}
	}
	c.bySite.Store(&all)
}

// validators returns those in use, by site. Nobody may change the result.
func (c *Client) validators() [][]validator {
	if all := c.bySite.Load(); all != nil {
		return *all
	}
	return nil
}
