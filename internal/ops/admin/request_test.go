package admin

import (
	"errors"
	"net/http"
	"strings"
	"testing"
)

// Bug 208. With "limit" for "amount", the first of these lifted the provider's limit.
func TestAMissingOrUnknownFieldOfAnOperatorsRequestIsRefusedByName(t *testing.T) {
	b := newBed(t)
	b.start(0, 1, 2, 3, 4)
	operator := b.operator()
	for _, test := range []struct{ request, body, field string }{
		{"POST /map/commands", `{"token": "1", "verb": "limit", "provider": "default", "limit": 5}`, "limit"},
		{"POST /map/commands", `{"token": "2", "verb": "remove", "role": 3, "shard": 3}`, "shard"},
		{"POST /map/commands", `{"token": "3", "verb": "move", "endpoints": {"shard-0-a": {"hostname": "h"}}}`, "hostname"},
		{"POST /map/commands?dry-run=true", `{"token": "4", "verb": "limit", "provider": "default", "amount": 5}`, "dry-run"},
		{"POST /map/commands", `{"token": "5", "verb": "limit", "amount": 5}`, "provider"},
		{"POST /map/commands", `{"token": "6", "verb": "call-off"}`, "job"},
		{"POST /map/commands", `{"token": "7"}`, "verb"},
		{"POST /map/commands", `{"verb": "limit", "provider": "default"}`, "token"},
		{"PUT /map", `{"force": true}`, "force"},
		{"GET /map?afterwards=1", "", "afterwards"},
		{"GET /map?after=one", "", "after"},
		{"GET /map/signature", "", "version"},
		{"POST /test-payments?shards=1", "", "expiry"},
		{"POST /pings?trip=5", "[]", "trip"},
		{"POST /vouch", `{"dry_run": true}`, "dry_run"},
	} {
		method, path, _ := strings.Cut(test.request, " ")
		_, _, err := operator.do(t.Context(), call{node: mapAt(0), method: method, path: path, body: []byte(test.body)})
		refused, _ := errors.AsType[refusal](err)
		if said := string(refused.reason); refused.status != http.StatusBadRequest || !strings.HasPrefix(said, "invalid_argument") || !strings.Contains(said, `field "`+test.field+`"`) {
			t.Errorf("%s %s got %v", test.request, test.body, err)
		}
	}
	if _, header, err := operator.do(t.Context(), call{node: mapAt(0), path: "/map"}); err != nil || header.Get("Cache-Control") != "no-store" {
		t.Errorf("the map came with the headers %v: %v", header, err)
	}
}
