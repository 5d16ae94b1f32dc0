package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/provider/sender"
	"kestrel.example/kestrel/money"
)

// Proofs returns the attestations of each payment, for [money.ProofKeys.Verify]. It does not check them. If a payment has
// fewer than [money.ProofSites], then it is not confirmed, or has only just been, or the cluster is busy: see [Client.Outcomes].
func (c *Client) Proofs(ctx context.Context, refs ...money.Ref) (all [][]money.Attestation, _ error) {
	for chunk := range slices.Chunk(refs, api.MaxProofs) {
		request := new(api.ProofsRequest)
		for _, ref := range chunk {
			request.Refs = append(request.Refs, api.NewRef(ref))
		}
		// A site that is cut off answers too, with no signatures. So a short answer counts only if no site has a better one.
		var short shortAnswer
		proofs, err := ask(ctx, c, sender.SilentAfter, func(ctx context.Context, v validator) ([][]money.Attestation, error) {
			proofs, err := v.proofs(ctx, request)
			if err == nil {
				err = short.note(proofs)
			}
			return proofs, err
		})
		if err != nil {
			if proofs = short.best(); proofs == nil {
				return nil, err
			}
		}
		all = append(all, proofs...)
	}
	return all, nil
}

func (v validator) proofs(ctx context.Context, request *api.ProofsRequest) ([][]money.Attestation, error) {
	response, err := v.provider.Proofs(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	if len(response.Msg.Proofs) != len(request.Refs) {
		return nil, fmt.Errorf("a validator gave %d answers to %d questions", len(response.Msg.Proofs), len(request.Refs))
	}
	proofs := make([][]money.Attestation, len(request.Refs))
	for i, proof := range response.Msg.Proofs {
		if proofs[i], err = proof.Parse(); err != nil {
			return nil, err
		}
	}
	return proofs, nil
}

// A shortAnswer is the one that has proved the most payments so far, for any number of goroutines.
type shortAnswer struct {
	mu     sync.Mutex
	proofs [][]money.Attestation
	proved int
}

// note returns an error if an answer is short.
func (s *shortAnswer) note(proofs [][]money.Attestation) error {
	proved := len(slices.DeleteFunc(slices.Clone(proofs), func(p []money.Attestation) bool { return len(p) < money.ProofSites }))
	s.mu.Lock()
	defer s.mu.Unlock()
	if proved >= s.proved {
		s.proofs, s.proved = proofs, proved
	}
	if proved < len(proofs) {
		return fmt.Errorf("it proves %d of %d payments", proved, len(proofs))
	}
	return nil
}

func (s *shortAnswer) best() [][]money.Attestation {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.proofs
}

// Authorities returns what the last few orders at each coordinator have left, which needs the auditor's role.
// It checks none of them. The present one passes [money.Authority.Verify], and its coin is unspent.
func (c *Client) Authorities(ctx context.Context) ([]money.Authority, error) {
	return ask(ctx, c, sender.SilentAfter, func(ctx context.Context, v validator) (all []money.Authority, _ error) {
		response, err := v.audit.Authorities(ctx, connect.NewRequest(&api.AuthoritiesRequest{}))
		if err != nil {
			return nil, err
		}
		for _, raw := range response.Msg.Authorities {
			if a, err := money.DecodeAuthority(raw); err == nil { // or one stolen replica could spoil every answer
				all = append(all, a)
			}
		}
		return all, nil
	})
}
