package console

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestAButtonRefusesAFieldThatItWouldIgnore(t *testing.T) {
	cluster := new(fakeCluster)
	url := serve(t, cluster, cluster)
	for _, path := range []string{"/shards", "/sites/a/stop", "/sites/a/start"} {
		status, said := send(t, http.MethodPost, url+path, func(r *http.Request) { r.Body = io.NopCloser(strings.NewReader(`{"dry_run": true}`)) })
		if status != http.StatusBadRequest || !strings.Contains(said, `invalid_argument: json: unknown field "dry_run"`) {
			t.Errorf("%s got %d: %s", path, status, said)
		}
	}
}
