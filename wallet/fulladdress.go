package wallet

import (
	"fmt"
	"regexp"
	"strings"

	"kestrel.example/kestrel/money"
)

// providerName has the form of the names in the cluster's directory.
var providerName = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// FullAddress returns an address that names its provider, such as kes1…@first-bank, or the plain one for "".
func FullAddress(to money.Owner, provider string) string {
	if provider == "" {
		return to.String()
	}
	return to.String() + "@" + provider
}

// ParseFullAddress is the inverse of [FullAddress]. It ignores case, and all that [CleanWord] drops.
func ParseFullAddress(pasted string) (to money.Owner, provider string, err error) {
	address, provider, named := strings.Cut(strings.ToLower(CleanWord(pasted)), "@")
	if to, err = money.ParseAddress(address); err == nil && named && !providerName.MatchString(provider) {
		err = errNoProviderName(provider)
	}
	if err != nil {
		return money.Owner{}, "", err
	}
	return to, provider, nil
}

// ParseAddress is [ParseFullAddress] for a use that delivers no receipt. It refuses an address that names a provider, whose holder would expect one.
func ParseAddress(pasted string) (money.Owner, error) {
	to, provider, err := ParseFullAddress(pasted)
	if provider != "" {
		return money.Owner{}, errNotDelivered(provider)
	}
	return to, err
}

func checkProviderName(name string) error {
	if name != "" && !providerName.MatchString(name) {
		return errNoProviderName(name)
	}
	return nil
}

func errNoProviderName(name string) error {
	return invalid(fmt.Errorf("%.80q is not a provider's name, which has small letters, digits and hyphens: check the address for a slip", name))
}

func errNotDelivered(provider string) error {
	return invalid(fmt.Errorf("only a payment's or a refund's receipt is delivered: leave %q out of the address, and hand over the receipt or the token yourself", "@"+provider))
}

// ToProvider has the receipt of a payment or a refund delivered to the payee's provider. The store keeps it as a [Parcel] until a service has done that.
func ToProvider(name string) PayOption { return func(o *payOptions) { o.provider = name } }

// WithProvider asks the payer's service to deliver the receipt to a provider, whose service must have this store.
func WithProvider(name string) RequestOption { return func(r *Request) { r.Provider = name } }
