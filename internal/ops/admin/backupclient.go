package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A Host is a node at the place where it is to be asked, which the map may no longer list.
type Host struct {
	protocol.Node
	Endpoint cluster.Endpoint
}

// A BackupClient makes the calls of a backup; see [BackupSource].
type BackupClient struct{ *Client }

// NewBackupClient returns a client whose pieces keep neither each other nor the log waiting for a connection.
func NewBackupClient(of *cluster.Cluster, credential *pki.Credential) BackupClient {
	c := NewClient(of, credential)
	c.connections += MaxPiecesAtOnce + 1
	return BackupClient{c}
}

// Latest is [Client.Latest], but gives the map's replicas a second try, with time for the longest round trip.
func (c BackupClient) Latest(ctx context.Context) (*clustermap.Map, error) {
	m, err := c.Client.Latest(ctx)
	if err == nil || IsFinal(err) {
		return m, err
	}
	c.askAll(ctx, timing.LongestRoundTrip+timing.Failover, c.cluster.NodesOf(protocol.Map), c.newerCopy(), func(a answer) bool {
		if a.err == nil && a.standing != clustermap.Alone {
			err = nil
		}
		return err == nil
	})
	return c.cluster.Map(), cmp.Or(c.outdated(), err)
}

func (c BackupClient) request(ctx context.Context, h Host, method, path string, body []byte) ([]byte, error) {
	answer, _, err := c.do(ctx, call{node: h.Node, at: h.Endpoint, method: method, path: backupPrefix + path, body: body, maxBytes: runBytes + 2*protocol.MaxFrameBytes})
	return answer, err
}

func post[T any](ctx context.Context, c BackupClient, h Host, path string) (value T, err error) {
	text, err := c.request(ctx, h, http.MethodPost, path, nil)
	if err == nil {
		err = json.Unmarshal(text, &value)
	}
	return value, err
}

// KeepLog has a replica keep the entries after an index.
func (c BackupClient) KeepLog(ctx context.Context, h Host, stored uint64) (directory.Span, error) {
	return post[directory.Span](ctx, c, h, fmt.Sprint("keep-log?stored=", stored))
}

// Borrow has a replica keep a checkpoint that reaches an index.
func (c BackupClient) Borrow(ctx context.Context, h Host, least uint64) (directory.Loan, error) {
	return post[directory.Loan](ctx, c, h, fmt.Sprint("checkpoint?least=", least))
}

// Audit has a validator run an audit.
func (c BackupClient) Audit(ctx context.Context, h Host) (Audited, error) {
	return post[Audited](ctx, c, h, "audit")
}

// A Form says whether bytes are wanted themselves, or only their SHA-256.
type Form string

// The forms.
const (
	Content Form = ""
	Sum     Form = "/sum"
)

// Run returns the first of some entries, as [storage.AppendRun] writes them.
func (c BackupClient) Run(ctx context.Context, h Host, form Form, after, through uint64) ([]byte, error) {
	return c.request(ctx, h, http.MethodGet, fmt.Sprintf("log%s?after=%d&through=%d", form, after, through), nil)
}

// Piece returns a piece of a file that has been borrowed.
func (c BackupClient) Piece(ctx context.Context, h Host, form Form, blob storage.Blob, number int64) ([]byte, error) {
	return c.request(ctx, h, http.MethodGet, fmt.Sprintf("piece%s?label=%s&size=%d&sum=%d&piece=%d", form, url.QueryEscape(blob.Label), blob.Size, blob.Sum, number), nil)
}

// Tell gives a replica of the map the backup's status.
func (c BackupClient) Tell(ctx context.Context, h Host, status BackupStatus) error {
	text, err := json.Marshal(status)
	if err == nil {
		_, err = c.request(ctx, h, http.MethodPut, "status", text)
	}
	if refused, _ := errors.AsType[refusal](err); refused.status == http.StatusConflict {
		return ErrOtherStore
	}
	return err
}
