//go:build long || tooling

package gateway

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/ops/pki"
)

// Four providers open more streams than they may, and do not read the refusals. A refused stream must take no honest provider's share.
func TestUnreadRefusalsLeaveOthersTheirSureShare(t *testing.T) {
	r := newRig(t)
	for i := range 4 {
		path := filepath.Join(t.TempDir(), "hog.pem")
		r.issue(fmt.Sprint("hog-", i), path)
		r.callers.reload()
		hog := r.httpClient(must(pki.LoadCredential(path, r.cluster.CAPath())))
		hog.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 1
		for range maxRefusals + maxStreams/8 {
			silence, open := io.Pipe()
			defer open.Close()
			request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, r.url+apiconnect.ProviderServiceSubmitStreamProcedure, silence))
			request.Header.Set("Content-Type", "application/connect+proto")
			if _, err := hog.Do(request); err != nil { // it has lost its connection, as it may
				break
			}
		}
	}
	stream := r.provider().SubmitStream(t.Context())
	stream.Send(&api.SubmitStreamRequest{})
	if _, err := stream.Receive(); err != nil {
		t.Error("a provider that holds nothing cannot open a stream: ", err)
	}
}
