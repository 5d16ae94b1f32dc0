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
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// A replica of genesis, or of a restore, is founded from a bundle, which may be unpacked any number of times. So each unpacking has a token,
// and may found its replica only once three of the four peers have recorded that token. A peer records one token for each site, for good.
// Any two such sets share two peers, so a second founding is refused even if one of them has lost its disk too.
//
// More may have lost theirs. So a replica that votes leaves a record with all four peers, at every start, and a founder also waits a little
// for its fourth answer. Two peers that have kept their records then stop a second founding, and so does one that can be reached.
// Only a restore's fresh bundle makes do with three peers. Any other needs all four, so that one record stops it wherever that is, or three that vote already.

// foundedToken is recorded for a replica that votes, by a peer that lacks its true token. No unpacking has it.
const foundedToken = "founded"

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
	restore, err := p.Cluster.RestoreOf(self)
	if err == nil && p.Credential.Generation == restore.Version && id.Generation >= restore.Version { // a replica that has moved has left its records behind
		first, err = record(filepath.Join(filepath.Dir(p.Cluster.DataDir(self)), "founder-"+peer.Site.String()), token)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else if !first {
		http.Error(w, "that replica may have been founded before", http.StatusConflict)
	} else if r.URL.Query().Has(votesWord) {
		if replica := p.Report().Replica; replica != nil && replica.Proven() && replica.Votes() {
			_, _ = io.WriteString(w, votesWord) // fails only if the caller has gone
		}
	}
}

// votesWord is a query with which a founder asks whether a peer votes, and the answer of one that does.
const votesWord = "votes"

// record durably puts a token into a file, unless that has another. Calls for one file must not overlap.
func record(path string, token []byte) (first bool, err error) {
	if known, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) && (err != nil || !bytes.Equal(known, token)) {
		return false, err
	}
	return true, cluster.ReplaceFile(path, token, 0o600) // also if it is there, since an earlier call may have failed to sync it
}

// ClaimFromPeers asks the other replicas of a group of genesis whether the holder of a token
// may found this one. It asks until one has refused, or as many as are needed have agreed and each has had its time to answer.
// Unless licence is nil, it also waits until that is closed. Three that vote are always enough, since the replica then only joins a ledger that runs.
func (c *Client) ClaimFromPeers(ctx context.Context, self protocol.Node, token string, needed int, licence <-chan struct{}) (granted bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type word struct {
		site protocol.Site
		verdict
	}
	words := make(chan word)
	askVotes := needed > protocol.Majority || licence != nil
	for _, peer := range peersOf(self) {
		go func() {
			for v, pause := silent, retryPause; v == silent || v == agrees && askVotes; sleep.For(ctx, pause) {
				if v = c.offerToken(ctx, peer, token, askVotes); v == agrees {
					pause = attemptTimeout
				}
				select {
				case words <- word{peer.Site, v}:
				case <-ctx.Done():
					return
				}
			}
		}()
	}
	var agreed, voting, tried protocol.SiteSet
	for patience := time.After(attemptTimeout); (agreed.Len() < needed || licence != nil) && voting.Len() < protocol.Majority || patience != nil && tried.Len() < protocol.Sites-1; {
		select {
		case w := <-words:
			if tried |= protocol.SetOf(w.site); w.verdict == refuses {
				return false, nil
			} else if w.verdict != silent {
				agreed |= protocol.SetOf(w.site)
			}
			if w.verdict == agreesAndVotes {
				voting |= protocol.SetOf(w.site)
			}
		case <-licence:
			licence = nil
		case <-patience:
			patience = nil
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return true, nil
}

// SayFounded returns when all four peers have a record that this replica has been founded, or ctx ends.
func (c *Client) SayFounded(ctx context.Context, self protocol.Node) {
	var telling sync.WaitGroup
	for _, peer := range peersOf(self) {
		telling.Go(func() {
			for c.offerToken(ctx, peer, foundedToken, false) == silent && sleep.For(ctx, attemptTimeout) {
			}
		})
	}
	telling.Wait()
}

func peersOf(self protocol.Node) (peers []protocol.Node) {
	for site := range protocol.Site(protocol.Sites) {
		if site != self.Site {
			peers = append(peers, self.At(site))
		}
	}
	return peers
}

// A verdict is what a peer says to a token.
type verdict int

const (
	silent verdict = iota
	agrees
	agreesAndVotes
	refuses
)

func (c *Client) offerToken(ctx context.Context, peer protocol.Node, token string, askVotes bool) verdict {
	path := "/founders"
	if askVotes {
		path += "?" + votesWord
	}
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	said, _, err := c.do(ctx, call{node: peer, method: http.MethodPost, path: path, body: []byte(token)}.once())
	switch refused, _ := errors.AsType[refusal](err); {
	case err == nil && string(said) == votesWord:
		return agreesAndVotes
	case err == nil:
		return agrees
	case refused.status == http.StatusConflict:
		return refuses
	}
	return silent
}
