package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// Info is what a payer needs to know of a network.
type Info struct {
	Network money.Network
	// Issuer is the first, which genesis names. Successor is the one that the operator expects now, or zero if it has never named one.
	Issuer, Successor money.Owner
	// Lineage has the issuers since the first, as far as the validators have told.
	Lineage *money.Lineage
	// LineageUnknown says that no site has told the lineage since Successor was expected. Any address may then be a former issuer's.
	LineageUnknown bool
	// Format is the newest that the cluster takes.
	Format money.Format
	// KeyVersion is the one to give new outputs. It rises when the operator replaces a stolen key, so call [Client.Info] for each payment.
	KeyVersion uint8
	// AdmissionWindow is how long before its expiry a payment can be admitted.
	AdmissionWindow time.Duration
	// ClockOffset is how far the cluster's clock was ahead of ours when Info was called, to a few seconds.
	ClockOffset time.Duration
	// ClockLead is how far the cluster's clock is ahead of its own hosts'. It is zero, unless wrong clocks at three sites have
	// once put it there. Add it to a time of day to get an expiry.
	ClockLead time.Duration
	// Home is the name of the client's home site.
	Home string

	// The client, and what its offset was when this copy was made.
	client     *Client
	offsetThen time.Duration
}

// Steer changes a payment's nonce so that it settles soonest, and returns its ref. Call it once, last before signing.
// It chooses the home site's coordinators, or at times another site's while those have a backlog, so two calls may differ.
// A payment that is not steered settles too, a little later. It leaves the nonce alone if the cluster has said that steering gains nothing there.
func (i Info) Steer(p *money.Payment) money.Ref {
	if len(i.Home) != 1 || i.Home[0] < 'a' || i.Home[0] >= 'a'+money.Sites || i.client != nil && i.client.unsteered.Load() {
		return p.Ref()
	}
	site := int(i.Home[0] - 'a')
	if i.client != nil {
		site = i.client.counters.Steering.Site(site, rand.Int64N)
	}
	return p.Steer(site)
}

// Expiry returns an expiry for a payment that is to be sent now. It is in the
// middle of the admission window, to allow for clocks that differ. If either
// clock is set, then it follows within seconds, however long ago Info was called.
func (i Info) Expiry() int64 {
	if i.client != nil {
		i.ClockOffset += i.client.offset() - i.offsetThen
	}
	// The half is rounded up, since the time is rounded down both by the site that tells it and here.
	return time.Now().Add(i.ClockOffset + (i.AdmissionWindow / 2).Round(time.Second)).Unix()
}

// Info returns the terms that the cluster gave at Dial, and the latest format, key version, successor and clock offset. If it turns out that revoked validators gave them, the true ones take their place.
func (c *Client) Info() Info {
	info, offset := *c.info.Load(), c.offset()
	info.ClockOffset, info.client, info.offsetThen = offset, c, offset
	issuers := c.issuers()
	info.ClockLead, info.Lineage, info.LineageUnknown = time.Duration(c.leads.agreed.Load()), issuers.lineage, issuers.unknown
	return info
}

func (c *Client) fetchInfo(ctx context.Context, v validator) (Info, error) {
	response, err := v.provider.Info(ctx, connect.NewRequest(&api.InfoRequest{}))
	if err != nil {
		return Info{}, err
	}
	m := response.Msg
	if m.ProtocolVersion != money.Version {
		return Info{}, fmt.Errorf("%w: %s speaks protocol version %d and this client %d: use a matching release", ErrWrongCluster, v.address, m.ProtocolVersion, money.Version)
	}
	if m.Network != c.config.Network.String() {
		return Info{}, fmt.Errorf("%w: %s serves network %s, not %s: check the addresses and the network id", ErrWrongCluster, v.address, m.Network, c.config.Network)
	}
	info := Info{Network: c.config.Network, Home: c.config.Sites[0].Name, ClockOffset: time.Until(time.Unix(m.ServerTime, 0))}
	err = info.takeTerms(m)
	return info, err
}

func (i *Info) takeTerms(m *api.InfoResponse) (err error) {
	i.AdmissionWindow = time.Duration(m.AdmissionWindowSeconds) * time.Second
	i.Issuer, err = money.ParseAddress(m.Issuer)
	return errors.Join(err, i.takeChanges(m))
}

// takeChanges takes the terms that the operator can change.
func (i *Info) takeChanges(m *api.InfoResponse) (err error) {
	i.KeyVersion = uint8(m.KeyVersion)
	if i.Format, i.Successor = money.Format1, (money.Owner{}); slices.Contains(m.PaymentFormats, uint32(money.Format3.Byte())) {
		i.Format = money.Format3
	}
	if m.ExpectedIssuer != "" {
		i.Successor, err = money.ParseAddress(m.ExpectedIssuer)
	}
	return err
}

// Outcomes returns what became of each payment, and changes nothing. Any result
// may be "try again", as it is where no two sites agree.
func (c *Client) Outcomes(ctx context.Context, refs ...money.Ref) ([]Result, error) {
	ask := c.outcomes.ask
	if c.wantsTwoSites(ctx) {
		ask = c.agreedOutcomes
	}
	results, err := ask(ctx, refs)
	if err := c.journalFor(callerKeeps(ctx)).keepOutcomes(ctx, refs, results); err != nil {
		return nil, err
	}
	return results, err
}

func (c *Client) agreedOutcomes(ctx context.Context, refs []money.Ref) ([]Result, error) {
	results, err := askSameLedger(ctx, c, c.agreement.outcomes, refs)
	c.memory.remember(refs, results)
	return results, err
}

// Coins returns the state of each coin. As in Outcomes, any may be "try again".
func (c *Client) Coins(ctx context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	if c.wantsTwoSites(ctx) {
		return askSameLedger(ctx, c, c.agreement.coins, coins)
	}
	return c.coins.ask(ctx, coins)
}

// liveValidator returns one that answers, at a site which has not been tried.
func (c *Client) liveValidator(ctx context.Context, tried []string) (validator, error) {
	return ask(ctx, c, infoTimeout, func(ctx context.Context, v validator) (validator, error) {
		if slices.Contains(tried, v.site) {
			return v, errors.New("it has been tried")
		}
		_, err := c.fetchInfo(ctx, v)
		return v, err
	})
}
