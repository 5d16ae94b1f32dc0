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
	var id money.ID
	var expiry int64
	err := strict.OnlyQuery(r, strict.Fields{"id": func(text string) error { return id.UnmarshalText([]byte(text)) }, "expiry": strict.Number(&expiry)})
	if !strict.Refused(w, err, strict.Require("id", id != money.ID{}), strict.Require("expiry", expiry > 0)) {
		outcome, err := p.Outcome(r.Context(), id, expiry)
		answerJSON(w, outcome, err)
	}
}

// Outcomes asks every validator about a payment, and returns one answer from each site that gives any, and a final one if it can.
// Nothing binds the id to the expiry, so with a wrong expiry a confirmed payment is called expired.
func (c *Client) Outcomes(ctx context.Context, id money.ID, expiry int64) (bySite [protocol.Sites]*Outcome) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, node := range c.cluster.NodesOf(protocol.Validator) {
		asking.Go(func() {
			began := time.Now()
			body, _, err := c.do(ctx, call{node: node, path: fmt.Sprintf("/outcome?id=%s&expiry=%d", id, expiry)})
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
