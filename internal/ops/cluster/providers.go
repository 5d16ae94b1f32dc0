package cluster

import (
	"errors"
	"fmt"
	"math"
	"os"
	"regexp"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// Providers is the content of providers.toml. It lists the credentials that are
// good, not those that are revoked, so that losing it lets nobody in.
type Providers struct {
	Version int                 `toml:"version"`
	ByName  map[string]Provider `toml:"providers"`
}

// A Provider is one firm that submits payments.
type Provider struct {
	// PaymentsPerSecond is its limit at each validator. 0 means none.
	PaymentsPerSecond int `toml:"payments_per_second"`
	// DustCoinsPerDay is how many coins of very small value it may add through each
	// validator. 0 means a default, which follows from the shards' memory.
	DustCoinsPerDay int `toml:"dust_coins_per_day"`
	// Serials are those of its credentials that have not been revoked.
	Serials []string `toml:"serials"`
}

const providersHeader = `# Who may submit payments. Copy this file to every validator's host after a change;
# validators reload it as they run. Change it with "kestrel credential".
`

// LoadProviders reads a providers file.
func LoadProviders(path string) (*Providers, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: copy it from beside the cluster file where credentials are issued", err)
	}
	providers, err := parseProviders(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return providers, nil
}

func parseProviders(text []byte) (*Providers, error) {
	providers := &Providers{ByName: map[string]Provider{}}
	if err := decode(text, providers); err != nil {
		return nil, err
	}
	return providers, providers.check()
}

func (p *Providers) check() error {
	var errs []error
	for name, provider := range p.ByName {
		errs = append(errs, within("providers."+name+".payments_per_second", provider.PaymentsPerSecond, 0, math.MaxInt32),
			within("providers."+name+".dust_coins_per_day", provider.DustCoinsPerDay, 0, math.MaxInt))
	}
	return errors.Join(errs...)
}

// Admits reports whether a certificate is a provider's and has not been revoked.
func (p *Providers) Admits(id pki.Identity) bool {
	return id.Role == protocol.Provider && slices.Contains(p.ByName[id.Name].Serials, id.Serial)
}

func (p *Providers) save(path string) error {
	if err := p.check(); err != nil {
		return err
	}
	text, err := toml.Marshal(p)
	if err != nil {
		return err
	}
	return replaceFile(path, append([]byte(providersHeader), text...))
}

// callerName is safe in a file name and in a metric's label.
var callerName = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// Issue writes a new credential for a provider, auditor or operator to path. A
// provider's is also added to the providers file, beside any that it has.
func (c *Cluster) Issue(authority *pki.Authority, role protocol.Role, name, path string) (pki.Identity, error) {
	if role.IsNode() {
		return pki.Identity{}, fmt.Errorf("a %s is a node, and got its credential from `kestrel init`: use provider, auditor or operator", role)
	}
	if !callerName.MatchString(name) {
		return pki.Identity{}, fmt.Errorf("%q is not a name: use up to 63 lower-case letters, digits and hyphens", name)
	}
	credential, err := authority.Issue(role, name)
	if err != nil {
		return pki.Identity{}, err
	}
	if err := credential.Save(path); err != nil {
		return pki.Identity{}, fmt.Errorf("%w: write the new credential somewhere else", err)
	}
	if _, err := c.Credential(role, path); err != nil { // the authority may be another cluster's
		return pki.Identity{}, errors.Join(err, os.Remove(path))
	}
	if role == protocol.Provider {
		err = c.changeProvider(name, func(provider *Provider, _ bool) error {
			provider.Serials = append(provider.Serials, credential.Serial)
			return nil
		})
	}
	return credential.Identity, err
}

// Revoke withdraws one of a provider's credentials, or all if serial is empty.
func (c *Cluster) Revoke(name, serial string) error {
	return c.changeProvider(name, func(provider *Provider, _ bool) error {
		before := len(provider.Serials)
		provider.Serials = slices.DeleteFunc(provider.Serials, func(s string) bool { return serial == "" || s == serial })
		if len(provider.Serials) == before {
			return fmt.Errorf("provider %q has no such credential: see %s for those that are good", name, c.ProvidersPath())
		}
		return nil
	})
}

// Limit sets how many payments a second a provider may send to each validator. 0 lifts the limit.
func (c *Cluster) Limit(name string, paymentsPerSecond int) error {
	return c.changeKnownProvider(name, func(provider *Provider) { provider.PaymentsPerSecond = paymentsPerSecond })
}

// LimitDust sets how many coins of dust a provider may add in a day through each validator. 0 restores the default.
func (c *Cluster) LimitDust(name string, coinsPerDay int) error {
	return c.changeKnownProvider(name, func(provider *Provider) { provider.DustCoinsPerDay = coinsPerDay })
}

func (c *Cluster) changeKnownProvider(name string, change func(*Provider)) error {
	return c.changeProvider(name, func(provider *Provider, known bool) error {
		if !known {
			return fmt.Errorf("%s has no provider %q: issue it a credential first", c.ProvidersPath(), name)
		}
		change(provider)
		return nil
	})
}

func (c *Cluster) changeProvider(name string, change func(provider *Provider, known bool) error) error {
	providers, err := LoadProviders(c.ProvidersPath())
	if err != nil {
		return err
	}
	provider, known := providers.ByName[name]
	if err := change(&provider, known); err != nil {
		return err
	}
	providers.ByName[name] = provider
	return providers.save(c.ProvidersPath())
}
