package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// An Outcome is one validator's word on a payment.
type Outcome struct {
	Reason api.Reason `json:"reason"`
	Home   uint16     `json:"home"` // the coordinator that decides it

	Validator protocol.Node `json:"-"`
	Took      time.Duration `json:"-"`
}

// ErrNoValidator is the answer of any other node.
var ErrNoValidator = errors.New("it is not running a validator")

func (p Port) serveOutcome(w http.ResponseWriter, r *http.Request) {
	var ref money.Ref
	err := strict.OnlyQuery(r, strict.Fields{"digest": func(text string) error { return ref.Digest.UnmarshalText([]byte(text)) }, "expiry": strict.Number(&ref.Expiry)})
	if !strict.Refused(w, err, strict.Require("digest", ref.Digest != money.Digest{}), strict.Require("expiry", ref.Expiry > 0)) {
		outcome, err := p.Outcome(r.Context(), ref)
		answerJSON(w, outcome, err)
	}
}

// Outcomes asks every validator about a payment, and returns one answer from each site that gives any, and a final one if it can.
func (c *Client) Outcomes(ctx context.Context, ref money.Ref) (bySite [protocol.Sites]*Outcome) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, node := range c.cluster.NodesOf(protocol.Validator) {
		asking.Go(func() {
			began := time.Now()
			body, _, err := c.do(ctx, call{node: node, path: fmt.Sprintf("/outcome?digest=%s&expiry=%d", ref.Digest, ref.Expiry)})
			outcome := &Outcome{Validator: node, Took: time.Since(began)}
			if err != nil || json.Unmarshal(body, outcome) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if earlier := bySite[node.Site]; earlier == nil || !(api.Result{Reason: earlier.Reason}).Final() {
				bySite[node.Site] = outcome
			}
		})
	}
	asking.Wait()
	return bySite
}
