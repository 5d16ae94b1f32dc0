//go:build long || tooling

package gateway_test

import (
	"context"
	"testing"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/clients"
	"kestrel.example/kestrel/internal/validator/gateway"
)

// These follow the protocol's page.
func TestPlainCallsSendFewCopiesInAStallAndLeaveLostSites(t *testing.T) {
	gateway.CheckStallAndLoss(t, func(ctx context.Context, config client.Config) (gateway.Payer, error) {
		return clients.DialPlain(ctx, config)
	})
}
