package admin

import (
	"cmp"
	"io"
	"net/http"

	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/clustermap"
)

// readCommand returns the command that a request holds. It is stricter than the reading of a log entry, which must keep its meaning.
func readCommand(w http.ResponseWriter, r *http.Request) (clustermap.Command, error) {
	text, readErr := io.ReadAll(http.MaxBytesReader(w, r.Body, maxCommandBytes))
	c, err := clustermap.DecodeCommand(text)
	return c, cmp.Or(readErr, err, strict.JSON(text, new(clustermap.Command)), strict.Query(r, nil),
		strict.Require("verb", c.Verb != ""), strict.Require("token", c.Token != ""), requireArguments(c))
}

// requireArguments names a field that a command's verb needs, and for which zero means nothing.
func requireArguments(c clustermap.Command) error {
	switch c.Verb {
	case clustermap.Add, clustermap.Move:
		return strict.Require("endpoints", len(c.Endpoints) > 0)
	case clustermap.Remove:
		return strict.Require("role", c.Role != 0)
	case clustermap.CallOff:
		return strict.Require("job", c.Job != 0)
	case clustermap.Accept:
		return cmp.Or(strict.Require("provider", c.Provider != ""), strict.Require("serial", c.Serial != ""))
	case clustermap.Revoke:
		return strict.Require("serial", c.Serial != "" || c.Provider != "")
	case clustermap.Limit, clustermap.LimitDust, clustermap.Publish:
		return strict.Require("provider", c.Provider != "")
	default:
		return nil
	}
}
