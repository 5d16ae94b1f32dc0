package cli

import (
	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// parsePayee reads an address, and returns the option that has its receipt delivered, if it names a provider.
func (p payer) parsePayee(cmd *cobra.Command, address string) (money.Owner, wallet.PayOption, error) {
	to, provider, err := wallet.ParseFullAddress(address)
	p.warnIfUndelivered(cmd, provider != "")
	return to, wallet.ToProvider(provider), err
}

func (p payer) warnIfUndelivered(cmd *cobra.Command, namesProvider bool) {
	if _, isAlone := p.wallet.(*wallet.Wallet); isAlone && namesProvider {
		cmd.PrintErrln(`No service is running, so the payee's provider gets no receipt until you run "kestrel wallet serve", or hand it over yourself.`)
	}
}

func (c *caller) loadCredential() (*pki.Credential, error) {
	config, err := cluster.Load(*c.clusterPath)
	if err != nil {
		return nil, err
	}
	return config.Credential(c.role, c.credential)
}
