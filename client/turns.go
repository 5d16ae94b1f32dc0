package client

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	storeturn "kestrel.example/kestrel/internal/provider/turn"
)

// A TurnAnswer is what two sites say of an advance. Its zero value means "try again".
type TurnAnswer = storeturn.Answer

// Advance sends a store's signed request for its next turn, which package wallet makes. Sending it again is always safe.
// It asks two sites at once, since one that lied could let two copies of a store go on, or stop the only one.
func (c *Client) Advance(ctx context.Context, advance []byte) (TurnAnswer, error) {
	answers, err := askTwo(ctx, c, 1, requestOverheadBytes+len(advance), func(ctx context.Context, v validator) ([]TurnAnswer, error) {
		response, err := v.provider.Advance(ctx, connect.NewRequest(&api.AdvanceRequest{Advance: advance}))
		if connect.CodeOf(err) == connect.CodeUnimplemented { // a validator of an earlier release
			return []TurnAnswer{{Verdict: storeturn.NotInUse}}, nil
		} else if err != nil {
			return nil, err
		}
		m := response.Msg
		answer := TurnAnswer{Epoch: m.Epoch, Restore: m.Restore}
		if copy(answer.Revoked[:], m.Revoked); m.Verdict < 0 || m.Verdict > api.TurnVerdict(storeturn.NotInUse) {
			return []TurnAnswer{{}}, nil
		}
		answer.Verdict = storeturn.Verdict(m.Verdict)
		return []TurnAnswer{answer}, nil
	})
	if errors.Is(err, ErrClosed) {
		return TurnAnswer{}, err
	} else if err != nil {
		return TurnAnswer{}, fmt.Errorf("%w: %w", storeturn.ErrUnanswered, err)
	}
	return answers[0], nil
}
