package chaos

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/inject"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// changeProviderAmidFaults adds a provider, and then limits and revokes it, each time with two sites out.
// Once those are back, every validator must follow the change, though nobody has told it again.
func (s *script) changeProviderAmidFaults() {
	name := fmt.Sprint("bank-", s.rng.Uint32())
	change := func(admitted bool, commands ...[]string) {
		repairs := s.beginAll(outages, s.sites()[:2])
		s.holdFaults()
		for _, args := range commands { // the map has a majority, so each must succeed
			s.say("credential %v", args)
			_, err := s.Kestrel(s.ctx, append([]string{"credential"}, args...)...)
			s.fail(err)
		}
		repairAll(repairs)
		s.awaitHealth()
		s.fail(awaitAdmission(s.ctx, s.Config, name, admitted))
	}
	change(true, []string{"issue", "provider", name})
	change(false, []string{"limit", name, fmt.Sprint(1 + s.rng.IntN(1000))}, []string{"revoke", name})
}

// awaitAdmission waits until every validator serves a provider, or until every one refuses it.
func awaitAdmission(ctx context.Context, c *cluster.Cluster, name string, wanted bool) error {
	credential, err := c.Credential(protocol.Provider, c.CredentialPath(protocol.Provider, name))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, doubtLimit)
	defer cancel()
	caller := &http.Client{Transport: &http.Transport{TLSClientConfig: credential.ClientConfig(), DisableKeepAlives: true}}
	for _, validator := range c.NodesOf(protocol.Validator) {
		endpoint := c.Endpoint(validator)
		service := apiconnect.NewProviderServiceClient(caller, "https://"+endpoint.Address(endpoint.APIPort))
		for {
			_, err := service.Info(ctx, connect.NewRequest(&api.InfoRequest{}))
			if wanted && err == nil || !wanted && connect.CodeOf(err) == connect.CodePermissionDenied {
				break
			}
			if !sleep.For(ctx, inject.SignalTime) {
				return fmt.Errorf("%s has not followed the change of provider %s within %v: its answer is %v", validator, name, doubtLimit, err)
			}
		}
	}
	return nil
}
