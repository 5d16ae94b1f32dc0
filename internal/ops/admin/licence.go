package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"

	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const maxLicenceBytes = 256

func (p Port) serveLicence(w http.ResponseWriter, r *http.Request) {
	var granted health.LicenceRequest
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxLicenceBytes))
	if strict.Refused(w, cmp.Or(err, strict.JSON(text, &granted), strict.Query(r, nil), strict.Require("ledger", granted.Ledger != ""), strict.Require("token", granted.Token != ""))) {
		return
	}
	if p.License == nil || !p.License(granted) {
		http.Error(w, "it has not asked for that licence", http.StatusConflict)
	}
}

// License grants a replica's request. Only the keeper of the register of licences may call it.
func (c *Client) License(ctx context.Context, node protocol.Node, granted health.LicenceRequest) error {
	text, err := json.Marshal(granted)
	if err == nil {
		_, _, err = c.do(ctx, call{node: node, method: http.MethodPut, path: "/licence", body: text})
	}
	return err
}
