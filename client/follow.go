package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/provider/roll"
	"kestrel.example/kestrel/money"
)

// The client follows the cluster's list of validators, which gives each one's address and the serial of its
// certificate. A thief may hold a validator's credential, so a list counts only when a majority of the sites
// give the same one. The client then uses those addresses, and refuses a validator that is not on the list.
//
// Each answer also carries a signed roll, which no thief can forge (package roll). A validator that the newest
// roll shuts out has no say in the list, and is refused from then on, even if only one site has shown that roll.
//
// Thieves may have given a client its list before it saw that roll. So it goes on asking for rolls at the addresses
// of its settings, and gives up a list whose givers a roll shuts out.

// followInterval is how often the client asks which validators there are. One that is
// being removed runs on for ten seconds after it has left the list.
// A round gets as long. One that follows a round with no result gets [firstAnswerTimeout], since the links may be slow.
const followInterval = timing.GiveUp

// slowFollowInterval takes its place while the client's streams show that the sites have nothing new to say.
const slowFollowInterval = time.Minute

// lastSitesWait is how long a client that starts waits for the rolls of the other sites, once enough have agreed. It hears later ones too, but may have asked a thief by then.
const lastSitesWait = timing.Repeat

// A listing is what some sites agree on: the list of validators, and the cluster's terms.
type listing struct {
	*api.InfoResponse                     // without the fields that differ from one validator to the next
	giver             *x509.Certificate   // of one site's answer, before it is added to others
	givers            []*x509.Certificate // of all the answers that have been added up
	roll              *api.SignedRoll     // likewise; it is yet to be checked
	versions          []uint64            // of the map, at each site
	direct            int                 // how many know themselves by the address that we dialled
}

// site returns the one that the giver's certificate names, as ROLE-NUMBER-SITE.
func (l *listing) site() string { return siteOf(l.giver) }

func siteOf(certificate *x509.Certificate) string {
	name := certificate.Subject.CommonName
	return name[strings.LastIndex(name, "-")+1:]
}

func (l *listing) equals(other *listing) bool { return proto.Equal(l.InfoResponse, other.InfoResponse) }

// version is one that a single site cannot have made up.
func (l *listing) version() uint64 {
	return slices.Sorted(slices.Values(l.versions))[(len(l.versions)-1)/2]
}

// discredited reports whether a roll shuts out so many of the list's givers that a starting client would not have taken it.
func (l *listing) discredited(proven roll.Roll) bool {
	return l != nil && len(slices.DeleteFunc(slices.Clone(l.givers), proven.ShutsOut)) < min(len(l.givers), 2)
}

// admits reports whether a certificate is on the list, or is of a later generation than the list could have.
func (l *listing) admits(certificate *x509.Certificate) bool {
	generation, _ := strconv.ParseUint(certificate.Subject.SerialNumber, 10, 64) // absent for 0
	serial := certificate.SerialNumber.Text(16)
	return l == nil || generation > l.version() || slices.ContainsFunc(l.Validators, func(v *api.ValidatorAddress) bool { return v.Serial == serial })
}

// followValidators keeps the client's validators and its idea of the time the same as the cluster's, until Close.
func (c *Client) followValidators() {
	ticker := time.NewTicker(followInterval)
	defer ticker.Stop()
	c.planReshuffle()
	for limit, askedAt := followInterval, c.now(); ; {
		select {
		case <-ticker.C:
			c.tendLinks()
			c.seekRolls()
			if !c.upToDate() || limit != followInterval || c.now()-askedAt >= slowFollowInterval {
				agreed := c.learnValidators(c.ctx, limit) != nil
				if askedAt, limit = c.now(), followInterval; !agreed {
					limit = firstAnswerTimeout
				}
				c.disagreed.Store(!agreed)
			}
			c.followClock(c.ctx)
			c.learnLineage(c.ctx)
		case <-c.ctx.Done():
			return
		}
	}
}

// upToDate reports whether the streams show that no site has more to tell than the client knows. One honest validator
// makes it false, and [Client.followUnused] is for when it hears none. It also compares the sites' times with ours.
func (c *Client) upToDate() bool {
	held, proven := c.roster.held(), c.roster.proven()
	if held == nil || held.discredited(proven) || c.leads.agreed.Load() > 0 {
		return false
	}
	told := map[string]bool{}
	for _, word := range c.words.Range {
		w := word.(siteWord)
		if w.mapVersion == 0 || w.mapVersion > min(held.version(), proven.Version) {
			return false
		}
		told[w.site] = true
		c.noteClock(w.serverTime + int64((c.now()-w.at)/time.Second))
	}
	unheard := func(site Site) bool { return !told[site.Name] && c.roster.reaches(site.Name) }
	return len(told) > len(c.config.Sites)/2 && !slices.ContainsFunc(c.config.Sites, unheard)
}

// seekRolls asks each site to which no connection is open for its roll, at an address of the settings. A false list
// may hide that address or refuse its certificate. Neither matters here, since a roll proves itself.
func (c *Client) seekRolls() {
	for _, site := range c.config.Sites {
		if c.roster.reaches(site.Name) {
			continue
		}
		c.running.Go(func() {
			ctx, cancel := context.WithTimeout(c.ctx, firstAnswerTimeout)
			defer cancel()
			address := site.Validators[rand.N(len(site.Validators))]
			conn, err := newTransport(c.renewed()).NewClientConn(ctx, "https", address)
			if err != nil {
				return
			}
			defer conn.Close()
			c.askRoll(newValidator(conn, "", address))
		})
	}
}

// askRoll reports whether a validator has answered, and takes its roll if that is newer.
func (c *Client) askRoll(v validator) bool {
	ctx, cancel := context.WithTimeout(c.ctx, firstAnswerTimeout)
	defer cancel()
	response, err := v.provider.Info(ctx, connect.NewRequest(&api.InfoRequest{}))
	if err == nil {
		c.roster.prove(c.newerRoll(c.roster.proven(), &listing{roll: response.Msg.Roll}))
	}
	return err == nil
}

// learnValidators asks every site for the list, and returns what enough of them said, or nil. A majority of the
// sites must answer. A client that has no list yet then makes do with two that agree, since the third may be a thief.
func (c *Client) learnValidators(ctx context.Context, limit time.Duration) *api.InfoResponse {
	if c.roster.held().discredited(c.roster.proven()) {
		c.useValidators(func(site Site) []string { return slices.Concat(site.Validators, c.addressesAt(site)) })
	}
	majority, held := len(c.config.Sites)/2+1, c.roster.held()
	began := c.now()
	agreed, heard := c.mostAgreed(ctx, majority, limit)
	needed := majority
	if held == nil {
		needed = min(majority, 2)
	}
	if heard < majority || len(agreed.versions) < needed {
		return nil
	}
	c.listingTook.Store(int64(c.now() - began))
	if len(agreed.Validators) == 0 || held != nil && agreed.version() <= held.version() && !held.discredited(c.roster.proven()) {
		return agreed.InfoResponse
	}
	// If we know the validators by other addresses, then proxies stand between us, and those of the list are of no use.
	if 2*agreed.direct > len(agreed.versions) {
		c.useValidators(func(site Site) (addresses []string) {
			for _, v := range agreed.Validators {
				if v.Site == site.Name {
					addresses = append(addresses, v.Address)
				}
			}
			return addresses
		})
	}
	if terms := c.info.Load(); terms != nil && held.discredited(c.roster.proven()) { // they came with that list
		if next := *terms; next.takeTerms(agreed.InfoResponse) == nil {
			c.info.Store(&next)
		}
	} else if terms != nil {
		if next := *terms; next.takeChanges(agreed.InfoResponse) == nil {
			c.info.Store(&next)
		}
	}
	c.roster.hold(agreed)
	return agreed.InfoResponse
}

// mostAgreed returns the list that most sites give, and how many sites answered. It waits until enough have, or all have answered, or the time is up.
// If a list shows that a site has moved, it asks there too, so one address that works is enough to find the others.
func (c *Client) mostAgreed(ctx context.Context, enough int, limit time.Duration) (best *listing, sitesHeard int) {
	calls, cancel := context.WithTimeout(c.ctx, limit)
	defer context.AfterFunc(ctx, cancel)()
	sites := c.validators()
	answers, awaited := make(chan *listing, len(sites)*(money.Sites+1)), len(sites)
	for _, site := range sites {
		go func() { answers <- c.askSite(calls, site) }()
	}
	var all []*listing
	var shown shownRolls
	best, heard, proven := new(listing), map[string]bool{}, c.roster.proven()
	for ; awaited > 0 && len(best.versions) < enough; awaited-- {
		l := <-answers
		shown = c.addRoll(shown, l)
		proven = c.newestRoll(shown)
		// A thief can make the round last, so a running client shuts it out at once. One that is starting must count its site first.
		if c.roster.held() != nil {
			c.roster.prove(proven)
		}
		if l == nil || heard[l.site()] { // one answer for each site, however many addresses a thief answers at
			best = commonest(all, proven)
			continue
		}
		heard[l.site()] = true
		if !slices.ContainsFunc(all, l.equals) {
			for _, address := range l.movedFrom(sites) {
				awaited++
				go func() { answers <- c.askStranger(calls, address) }()
			}
		}
		all = append(all, l)
		best = commonest(all, proven)
	}
	c.roster.prove(proven)
	// The sites that answer last may be the only ones that know of a revocation.
	allHeard := make(chan struct{})
	c.running.Go(func() {
		defer close(allHeard)
		defer cancel()
		for range awaited {
			l := <-answers
			c.roster.prove(c.newerRoll(c.roster.proven(), l))
		}
	})
	if c.roster.held() == nil {
		select {
		case <-allHeard:
		case <-time.After(lastSitesWait):
		}
	}
	return commonest(all, c.roster.proven()), len(heard)
}

// newerRoll returns the roll of an answer, if there is one, and it is genuine and newer than the one held.
func (c *Client) newerRoll(held roll.Roll, l *listing) roll.Roll {
	if l == nil {
		return held
	}
	return held.Newer(l.roll, c.config.Network, c.renewed().TLS.RootCAs)
}

// commonest adds up the answers of the validators that a roll does not shut out, and returns the list that most of them gave.
func commonest(answers []*listing, proven roll.Roll) *listing {
	answers = slices.DeleteFunc(slices.Clone(answers), func(l *listing) bool { return proven.ShutsOut(l.giver) })
	best := new(listing)
	for _, l := range answers {
		sum := &listing{InfoResponse: l.InfoResponse}
		for _, other := range answers {
			if l.equals(other) {
				sum.versions, sum.direct = append(sum.versions, other.versions...), sum.direct+other.direct
				sum.givers = append(sum.givers, other.giver)
			}
		}
		if len(sum.versions) > len(best.versions) {
			best = sum
		}
	}
	return best
}

// movedFrom returns one listed address for each site at which none of the validators in use is listed.
func (l *listing) movedFrom(sites [][]validator) (addresses []string) {
	for _, site := range sites {
		there := slices.DeleteFunc(slices.Clone(l.Validators), func(v *api.ValidatorAddress) bool { return v.Site != site[0].site })
		inUse := func(listed *api.ValidatorAddress) bool {
			return slices.ContainsFunc(site, func(v validator) bool { return v.address == listed.Address })
		}
		if l.direct > 0 && len(there) > 0 && !slices.ContainsFunc(there, inUse) {
			addresses = append(addresses, there[rand.N(len(there))].Address)
		}
	}
	return addresses
}

// askStranger is askSite for an address that is not in use.
func (c *Client) askStranger(ctx context.Context, address string) *listing {
	conn, err := c.transport.NewClientConn(ctx, "https", address)
	if err != nil {
		return nil
	}
	defer conn.Close()
	return c.askSite(ctx, []validator{newValidator(conn, "", address)})
}

// askSite returns the answer of the first of a site's validators to give one, or nil.
func (c *Client) askSite(ctx context.Context, site []validator) *listing {
	return askAny(ctx, c, site, c.askListing)
}

func (c *Client) askListing(ctx context.Context, v validator) *listing {
	response, err := v.provider.Info(ctx, connect.NewRequest(&api.InfoRequest{}))
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		c.denials.Store(v.site, err)
	}
	giver := c.roster.certificateAt(v.address)
	if err != nil || giver == nil || response.Msg.Network != c.config.Network.String() {
		return nil
	}
	m := response.Msg
	l := &listing{InfoResponse: m, giver: giver, roll: m.Roll, versions: []uint64{m.MapVersion}}
	if m.Address == v.address {
		l.direct = 1
	}
	c.noteClock(m.ServerTime)
	c.unsteered.Store(response.Header().Get(api.UnsteeredHeader) != "")
	c.leads.note(l.site(), response.Header(), len(c.config.Sites)/2+1)
	m.Node, m.Address, m.ServerTime, m.MapVersion, m.Limits, m.Roll = "", "", 0, 0, nil, nil
	return l
}

// A roster holds the list in force, and the open connections, so that it can end those that a new list does not admit.
type roster struct {
	mu    sync.Mutex
	list  *listing  // nil until the sites have agreed on one
	roll  roll.Roll // the newest that any site has shown
	conns map[*rosterConn]*x509.Certificate

	latestTLS atomic.Pointer[tls.Config] // see [Client.FollowTLS]
}

func (r *roster) held() *listing {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.list
}

func (r *roster) proven() roll.Roll {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.roll
}

// settledRoll returns the newest roll if the sites that gave the list have reached its version, and otherwise none.
// A roll that is ahead of them may be that of a founding which failed, or of thieves, and must not outlast a restart.
func (r *roster) settledRoll() roll.Roll {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.list == nil || r.list.version() < r.roll.Version || len(r.list.givers) <= money.Sites/2 {
		return roll.Roll{}
	}
	return r.roll
}

// certificateAt returns the one that was shown at an address, or nil if no connection to it is open.
func (r *roster) certificateAt(address string) *x509.Certificate {
	r.mu.Lock()
	defer r.mu.Unlock()
	for conn, certificate := range r.conns {
		if conn.address == address {
			return certificate
		}
	}
	return nil
}

// reaches reports whether a connection is open to a validator whose certificate names a site.
func (r *roster) reaches(site string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, certificate := range r.conns {
		if siteOf(certificate) == site {
			return true
		}
	}
	return false
}

func (r *roster) hold(list *listing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.list = list
	r.closeRefused()
}

func (r *roster) prove(newest roll.Roll) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if newest.Version > r.roll.Version {
		r.roll = newest
		r.closeRefused()
	}
}

func (r *roster) admits(certificate *x509.Certificate) bool {
	return (r.list.admits(certificate) || r.list.discredited(r.roll)) && !r.roll.ShutsOut(certificate)
}

func (r *roster) closeRefused() {
	for conn, certificate := range r.conns {
		if !r.admits(certificate) {
			conn.Conn.Close()
			delete(r.conns, conn)
		}
	}
}

// guard has a transport make its TLS connections by way of the roster.
func (r *roster) guard(t *http.Transport) {
	r.conns = map[*rosterConn]*x509.Certificate{}
	t.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		raw, err := t.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, t.TLSHandshakeTimeout)
		defer cancel()
		config := r.tlsFor(t.TLSClientConfig)
		conn := &rosterConn{Conn: raw, address: address, roster: r, shown: ownCertificate(config)}
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address)
		}
		secure := tls.Client(conn, config)
		err = secure.HandshakeContext(ctx)
		if err == nil {
			err = r.enter(conn, secure.ConnectionState().PeerCertificates[0])
		}
		if err != nil {
			raw.Close()
			return nil, err
		}
		return secure, nil
	}
}

var errShutOut = errors.New("has been revoked or replaced")

func (r *roster) enter(conn *rosterConn, certificate *x509.Certificate) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.admits(certificate) {
		return fmt.Errorf("the certificate of %s %w", certificate.Subject.CommonName, errShutOut)
	}
	r.conns[conn] = certificate
	return nil
}

// A rosterConn leaves the roster when it is closed.
type rosterConn struct {
	net.Conn
	address string
	roster  *roster

	shown    []byte // our own certificate
	outdated bool   // it is to be opened again with newer settings
}

func (c *rosterConn) Close() error {
	c.roster.mu.Lock()
	delete(c.roster.conns, c)
	c.roster.mu.Unlock()
	return c.Conn.Close()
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
				v.links.keep(0)
			}
			return gone
		})
		for _, address := range addresses {
			if !slices.ContainsFunc(all[i], func(v validator) bool { return v.address == address }) {
				l := newLinks(c, site.Name, address)
				v := newValidator(notingGiver{l.shared}, site.Name, address)
				v.links = l
				all[i] = slices.Insert(all[i], rand.N(len(all[i])+1), v)
			}
		}
	}
	c.bySite.Store(&all)
	c.arrangeLinks()
}

// addressesAt returns the addresses that are in use at a site.
func (c *Client) addressesAt(site Site) (addresses []string) {
	for _, v := range slices.Concat(c.validators()...) {
		if v.site == site.Name {
			addresses = append(addresses, v.address)
		}
	}
	return addresses
}

// validators returns those in use, by site, each site's in a random order (link.go). Nobody may change the result.
func (c *Client) validators() [][]validator {
	if all := c.bySite.Load(); all != nil {
		return *all
	}
	return nil
}
