package gateway

import "context"

// Audit runs an audit for a backup, and returns its number and whether it balances. It is recorded like any other.
func (g *Gateway) Audit(ctx context.Context) (number uint64, balanced bool, err error) {
	audit, err := g.auditor.run(ctx)
	return audit.GetNumber(), audit.GetBalanced(), err
}
