package admin

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// A replica of genesis is founded from a bundle, which may be unpacked any number of times. So each unpacking has a token,
// and may found its replica only once three of the four peers have recorded that token. A peer records one token for each site, for good.
// Any two such sets share two peers, so a second founding is refused even if one of them has lost its disk too.

// maxTokenBytes bounds a founder's token, which is a hash in hexadecimal.
const maxTokenBytes = 64

// serveFounder records a peer's token beside the node's data directory, unless that peer has had another.
func (p Port) serveFounder(w http.ResponseWriter, r *http.Request) {
	id, _ := pki.Peer(r.TLS)
	self, _ := p.Credential.Node()
	peer, notANode := id.Node()
	token, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxTokenBytes))
	if notANode != nil || err != nil {
		http.Error(w, "only a replica may ask, with its token", http.StatusBadRequest)
		return
	}
	first := false
	if p.Credential.Generation == 0 { // a replica that has moved has left its records behind
		first, err = record(filepath.Join(filepath.Dir(p.Cluster.DataDir(self)), "founder-"+peer.Site.String()), token)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else if !first {
		http.Error(w, "that replica may have been founded before", http.StatusConflict)
	}
}

// record durably puts a token into a file, unless that has another. Calls for one file must not overlap.
func record(path string, token []byte) (first bool, err error) {
	if known, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) && (err != nil || !bytes.Equal(known, token)) {
		return false, err
	}
	return true, cluster.ReplaceFile(path, token, 0o600) // also if it is there, since an earlier call may have failed to sync it
}

// ClaimFromPeers asks the other replicas of a group of genesis whether the holder of a token
// may found this one. It asks until three have agreed, or one has refused.
func (c *Client) ClaimFromPeers(ctx context.Context, self protocol.Node, token string) (granted bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan bool, protocol.Sites)
	for site := range protocol.Site(protocol.Sites) {
		if site != self.Site {
			go c.claimFrom(ctx, self.At(site), token, answers)
		}
	}
	for range protocol.Majority {
		select {
		case agrees := <-answers:
			if !agrees {
				return false, nil
			}
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return true, nil
}

func (c *Client) claimFrom(ctx context.Context, peer protocol.Node, token string, answers chan<- bool) {
	for {
		attempt, cancel := context.WithTimeout(ctx, RequestTimeout)
		_, _, err := c.do(attempt, call{node: peer, method: http.MethodPost, path: "/founders", body: []byte(token)}.once())
		cancel()
		if refused, _ := errors.AsType[refusal](err); err == nil || refused.status == http.StatusConflict {
			answers <- err == nil
			return
		}
		if !sleep.For(ctx, retryPause) {
			return
		}
	}
}
