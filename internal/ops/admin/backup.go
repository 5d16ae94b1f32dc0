package admin

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// backupPrefix begins the paths that only a backup may call. They give whole hashes, with which a validator could spend coins.
	backupPrefix = "/backup/"
	// PieceBytes is the size of the pieces in which a file is read, but for its last. A store has them as they are, so it never changes.
	PieceBytes = 4 << 20
	// A run of the log ends with the entry that brings it to runBytes.
	runBytes = 8 << 20
	// MaxPiecesAtOnce bounds the pieces that one port has in memory.
	MaxPiecesAtOnce = 8
	// TransferTimeout bounds a request for a piece or a run.
	TransferTimeout = time.Minute
	// LingerTime is how long a shard that has been removed still serves its log to a backup.
	LingerTime = timing.Recover
)

// A BackupSource is a node as a backup sees it; see [directory.Lender]. Any goroutine may call it.
type BackupSource interface {
	KeepLog(backup string, stored uint64) (directory.Span, error)
	// ReadLog is [storage.Log.Read], for entries that have been applied.
	ReadLog(after, through uint64, maxBytes int64) (storage.Run, error)
	Lend(backup string, least uint64) (directory.Loan, error)
	// ReadPiece reads from a file that has been lent. ctx must end with the request.
	ReadPiece(ctx context.Context, backup string, blob storage.Blob, offset int64, piece []byte) error
	Audit(ctx context.Context) (number uint64, balanced bool, err error)
}

// An Audited is a validator's word on an audit.
type Audited struct {
	Number   uint64 `json:"number"`
	Balanced bool   `json:"balanced"`
}

func (p Port) addBackupRoutes(mux *http.ServeMux, heard *backupsHeard) {
	pieces := make(chan struct{}, MaxPiecesAtOnce)
	limited := func(handle http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			select {
			case pieces <- struct{}{}:
				defer func() { <-pieces }()
				handle(w, r)
			case <-r.Context().Done():
			}
		}
	}
	for suffix, form := range map[string]func([]byte) []byte{"": func(b []byte) []byte { return b }, "/sum": sumOf} {
		mux.Handle("GET /backup/log"+suffix, oneAtATime(serveBytes(p.readRun, form)))
		mux.Handle("GET /backup/piece"+suffix, limited(serveBytes(p.readPiece, form)))
	}
	mux.Handle("POST /backup/keep-log", serveLender("stored", func(backup string, n uint64) (any, error) { return p.Backup.KeepLog(backup, n) }))
	mux.Handle("POST /backup/checkpoint", serveLender("least", func(backup string, n uint64) (any, error) { return p.Backup.Lend(backup, n) }))
	mux.Handle("POST /backup/audit", strict.NoFields(oneAtATime(p.serveAudit)))
	if p.Credential.Role == protocol.Map {
		mux.HandleFunc("PUT /backup/status", heard.serve)
	}
}

func sumOf(content []byte) []byte {
	sum := sha256.Sum256(content)
	return sum[:]
}

// serialOf names a backup by its credential.
func serialOf(r *http.Request) string {
	id, _ := pki.Peer(r.TLS)
	return id.Serial
}

// A badRequest is an error that no repeat will mend.
type badRequest struct{ error }

// failed reports whether there is an error, and if so answers the request with it.
func failed(w http.ResponseWriter, err error) bool {
	if bad, ok := errors.AsType[badRequest](err); ok {
		return strict.Refused(w, bad.error)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
	return err != nil
}

func answerJSON(w http.ResponseWriter, value any, err error) {
	if !failed(w, err) {
		_ = json.NewEncoder(w).Encode(value) // fails only if the caller has gone
	}
}

func serveLender(field string, ask func(backup string, index uint64) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var index uint64
		if !strict.Refused(w, strict.OnlyQuery(r, strict.Fields{field: strict.Number(&index)})) {
			value, err := ask(serialOf(r), index)
			answerJSON(w, value, err)
		}
	}
}

// allowUntil moves the deadlines of a request. The zero time lifts them.
func allowUntil(w http.ResponseWriter, deadline time.Time) {
	controller := http.NewResponseController(w)
	_ = errors.Join(controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline)) // or else the caller has gone
}

func serveBytes(read func(*http.Request) ([]byte, error), form func([]byte) []byte) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		allowUntil(w, time.Now().Add(TransferTimeout))
		if content, err := read(r); !failed(w, err) {
			content = form(content)
			w.Header().Set("Content-Length", strconv.Itoa(len(content)))
			w.Write(content)
		}
	}
}

// readRun ends a run by its entries alone, so that every replica gives the same bytes, however its log was written.
func (p Port) readRun(r *http.Request) ([]byte, error) {
	var after, through uint64
	if err := strict.OnlyQuery(r, strict.Fields{"after": strict.Number(&after), "through": strict.Number(&through)}); err != nil || after >= through {
		return nil, badRequest{errors.Join(err, errors.New(`name some entries by "after" and "through"`))}
	}
	const entryOverheadBytes = 32
	var run storage.Run
	for room := int64(runBytes); room > 0 && after < through; after = run.Last().Index {
		more, err := p.Backup.ReadLog(after, through, room)
		if err != nil {
			return nil, err
		} else if run.Entries == nil {
			run.After = more.After
		}
		for i := 0; i < len(more.Entries) && room > 0; i++ {
			run.Entries, room = append(run.Entries, more.Entries[i]), room-int64(len(more.Entries[i].Data))-entryOverheadBytes
		}
	}
	return storage.AppendRun(nil, run), nil
}

func (p Port) readPiece(r *http.Request) ([]byte, error) {
	var blob storage.Blob
	var number int64
	fields := strict.Fields{"label": strict.Text(&blob.Label), "size": strict.Number(&blob.Size), "sum": strict.Number(&blob.Sum), "piece": strict.Number(&number)}
	if err := strict.OnlyQuery(r, fields); err != nil || !blob.Valid() || number < 0 || number >= Pieces(blob) {
		return nil, badRequest{errors.Join(err, errors.New("name a piece of a checkpoint's file"))}
	}
	piece := make([]byte, min(PieceBytes, blob.Size-number*PieceBytes))
	return piece, p.Backup.ReadPiece(r.Context(), serialOf(r), blob, number*PieceBytes, piece)
}

// Pieces returns how many a file has.
func Pieces(blob storage.Blob) int64 { return blob.Size/PieceBytes + min(blob.Size%PieceBytes, 1) }

func (p Port) serveAudit(w http.ResponseWriter, r *http.Request) {
	allowUntil(w, time.Time{}) // an audit may rightly take minutes
	number, balanced, err := p.Backup.Audit(r.Context())
	allowUntil(w, time.Now().Add(RequestTimeout))
	answerJSON(w, Audited{number, balanced}, err)
}
