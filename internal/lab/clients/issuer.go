package clients

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// An Issuer is what a generator needs to mint and redeem in a trial cluster.
//
// Each mint spends the authority coin and makes the next, and nobody can mint once
// that coin is lost. A run takes it from the issuer's wallet and puts the latest one
// back. In between, the coin of each mint is noted in a file before the mint is sent,
// so that the next run finds it even if this one is killed.
type Issuer struct {
	Owner     money.Owner
	Keys      []money.PrivateKey
	Authority money.Coin

	walletPath string
	client     *client.Client
	notes      *os.File
}

// OpenIssuer reads the issuer's keys and wallet from beside the cluster file.
func OpenIssuer(ctx context.Context, c *cluster.Cluster, provider *client.Client) (*Issuer, error) {
	keys, err := c.TrialIssuerKeys()
	if err != nil {
		return nil, fmt.Errorf("minting needs the issuer's keys beside the cluster file: %w", err)
	}
	i := &Issuer{Owner: c.Genesis.Issuer(), Keys: keys[:c.Genesis.IssuerThreshold], walletPath: c.IssuerWalletPath(), client: provider}
	if i.notes, err = os.OpenFile(i.walletPath+".lab", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return nil, err
	}
	if err := i.findAuthority(ctx); err != nil {
		return nil, errors.Join(err, i.notes.Close())
	}
	return i, i.notes.Truncate(0)
}

// Close puts the latest authority coin in the issuer's wallet, even if ctx has ended.
func (i *Issuer) Close(ctx context.Context) error {
	return errors.Join(i.notes.Close(), i.findAuthority(context.WithoutCancel(ctx)))
}

// note records the id of a mint, which is all that tells one authority coin from another.
func (i *Issuer) note(authority money.Coin) {
	i.notes.Write(authority.Payment[:]) // if this fails, Close says that the coin is lost
}

func (i *Issuer) findAuthority(ctx context.Context) (err error) {
	w, err := wallet.OpenOrCreate(i.walletPath, i.client.Info().Network, i.Owner)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.Close()) }()
	if err := w.Resume(ctx, i.client); err != nil {
		return err
	}
	known, walletErr := w.Authority()
	noted, err := os.ReadFile(i.notes.Name())
	if err := errors.Join(walletErr, err); err != nil {
		return err
	}
	candidates := []money.Coin{known}
	for id := range slices.Chunk(noted, len(money.ID{})) {
		candidate := money.Coin{Output: money.Output{KeyVersion: money.FirstKeyVersion, Owner: i.Owner}}
		copy(candidate.Payment[:], id)
		candidates = append(candidates, candidate)
	}
	unspent, err := Unspent(ctx, i.client, candidates...)
	if err != nil {
		return err
	}
	if !slices.Contains(unspent, true) {
		return fmt.Errorf("the authority coin is not in %s: see that nobody else has minted", i.walletPath)
	}
	i.Authority = candidates[slices.Index(unspent, true)]
	return w.SetAuthority(i.Authority)
}
