package fund

import "fmt"

// MaxProviders bounds [Plan.Providers]. The map has room for somewhat more.
const MaxProviders = 30_000

// ProviderName returns the name of one of a plan's providers. They are numbered from 0, the busiest first.
func ProviderName(number int) string { return fmt.Sprint("bank-", number+1) }

func (p Plan) providerNames() []string {
	names := make([]string, p.Providers)
	for i := range names {
		names[i] = ProviderName(i)
	}
	return names
}
