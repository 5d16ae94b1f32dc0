package restore

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"kestrel.example/kestrel/internal/base/durable"
	"kestrel.example/kestrel/internal/node"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A retired node leaves a record, which is a file that the operator carries away, since no node may reach the store.
// Its first line is a signed [testament], in JSON. The stretches of log that this lists follow, end to end.
// The node's directory keeps a copy of that line, from which the record can be written again.
const (
	recordFormat = 1
	recordSuffix = ".retired"

	stretchBytes      = 8 << 20
	maxStretchBytes   = 1 << 30
	maxTestamentBytes = 64 << 20
)

// A testament is a node's last word. Its certificate says which node, and which generation.
type testament struct {
	Format     int              `json:"format"`
	At         time.Time        `json:"at,omitzero"`
	Ledger     backup.Sum       `json:"ledger"`
	Map        []byte           `json:"map,omitempty"`
	Remains    *replica.Remains `json:"remains,omitempty"` // nil if it has no log that can be read
	Unreadable string           `json:"unreadable,omitempty"`
	Stretches  []stretch        `json:"stretches,omitempty"`
}

type stretch struct {
	After storage.Position `json:"after"`
	Last  storage.Position `json:"last"`
	Bytes int64            `json:"bytes"`
	Sum   backup.Sum       `json:"sum"`
}

type signedTestament struct {
	Testament   json.RawMessage `json:"testament"`
	Certificate []byte          `json:"certificate"`
	Signature   []byte          `json:"signature"`
}

func (s *signedTestament) text() []byte { return append([]byte("kestrel retired\n"), s.Testament...) }

// Retired says what [Retire] has done.
type Retired struct {
	Node       protocol.Node `json:"node"`
	Record     string        `json:"record"`
	LastEntry  uint64        `json:"last_entry,omitempty"`
	Unreadable string        `json:"unreadable,omitempty"` // why the record of a replica has no log
}

// Retire ends a stopped node for good, and writes its record into a directory. It may be killed, and run again.
//
// The record shows that the node can never run, so it comes last. The data directory is barred before it is read. The credential
// is destroyed too, since a replica that is wiped would else join its group again under a new identity.
// After that nothing more can be signed, so a replica whose directory is empty is refused, unless its disk is known to be lost.
func Retire(c *cluster.Cluster, self protocol.Node, dataDir, out string, diskMayBeLost bool) (done Retired, err error) {
	restore, err := c.RestoreOf(self)
	if err := cmp.Or(err, storage.MakeDir(out)); err != nil {
		return done, err
	}
	home := filepath.Dir(c.DataDir(self))
	first, unsaved := os.ReadFile(c.TestamentPath(self))
	credential, err := c.NodeSigner(self)
	if err != nil && (unsaved != nil || !errors.Is(err, fs.ErrNotExist)) {
		return done, err
	}
	t := testament{Format: recordFormat, At: time.Now().UTC(), Ledger: c.Genesis.Ledger(restore.Build)}
	var log *storage.Log
	if self.Role.HasLog() {
		dir, _, err := node.OpenDir(c, self, cmp.Or(dataDir, c.DataDir(self)))
		if err != nil {
			return done, err
		}
		defer dir.Close()
		var remains replica.Remains
		remains, log, err = replica.Retire(dir, replica.Config{Self: self, Genesis: t.Ledger, Log: slog.New(slog.DiscardHandler)})
		if errors.Is(err, directory.ErrEmpty) && !diskMayBeLost && credential != nil {
			return done, fmt.Errorf("it is not retired, since %w: mount its disk, or give --data. If the disk is lost, give --lost-disks", err)
		} else if errors.Is(err, directory.ErrEmpty) || errors.Is(err, storage.ErrDamaged) {
			t.Unreadable = err.Error()
		} else if err != nil {
			return done, err
		} else {
			defer log.Close()
			t.Remains = &remains
		}
	}
	if credential != nil {
		if m, err := c.ReadMap(self); err == nil {
			t.Map = cluster.EncodeCopy(m)
		}
		if first, err = t.sign(credential, log); err == nil {
			err = cluster.ReplaceFile(c.TestamentPath(self), first, 0o600)
		}
		if err != nil {
			return done, err
		}
	}
	if err := c.DestroyCredential(self); err != nil {
		return done, err
	}
	var signed signedTestament
	t = testament{}
	if err := cmp.Or(json.Unmarshal(first, &signed), json.Unmarshal(signed.Testament, &t)); err != nil {
		return done, fmt.Errorf("%s: %w", c.TestamentPath(self), err)
	}
	done = Retired{Node: self, Record: filepath.Join(out, filepath.Base(home)+recordSuffix), Unreadable: t.Unreadable}
	if t.Remains != nil {
		done.LastEntry = t.Remains.Last.Index
	}
	return done, writeRecord(done.Record, first, t.Stretches, log)
}

// sign lists all of a log that can be read, and returns the record's first line.
func (t *testament) sign(credential *pki.Credential, log *storage.Log) (_ []byte, err error) {
	for at := uint64(0); log != nil; {
		base, last := log.Bounds()
		if at < base.Index { // at first, and after damage
			at, t.Stretches = base.Index, nil
		}
		if at >= last.Index {
			break
		}
		run, err := log.Read(at, last.Index, stretchBytes)
		if now, _ := log.Bounds(); err != nil && now.Index <= at {
			return nil, err
		} else if err == nil {
			content := storage.AppendRun(nil, run)
			at, t.Stretches = run.Last().Index, append(t.Stretches, stretch{run.After, run.Last(), int64(len(content)), sha256.Sum256(content)})
		}
	}
	var s signedTestament
	if s.Testament, err = json.Marshal(t); err != nil {
		return nil, err
	}
	if s.Certificate, s.Signature, err = credential.Sign(s.text()); err != nil {
		return nil, err
	}
	line, err := json.Marshal(s)
	return append(line, '\n'), err
}

func writeRecord(path string, first []byte, stretches []stretch, log *storage.Log) error {
	if len(stretches) > 0 && log == nil {
		return errors.New("the node is retired, but its log can no longer be read: check --data")
	}
	draft := filepath.Join(filepath.Dir(path), "."+filepath.Base(path))
	file, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(first)
	for _, s := range stretches {
		var run storage.Run
		if err == nil {
			run, err = log.Read(s.After.Index, s.Last.Index, maxStretchBytes)
		}
		if err == nil {
			_, err = file.Write(storage.AppendRun(nil, run))
		}
	}
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("the node is retired, but its record is not written (%w): mend that, and run the command again", err)
	}
	return durable.Rename(draft, path)
}

// A record is one whose signature is good.
type record struct {
	testament
	path       string
	node       protocol.Node
	generation uint64
	offset     int64 // of the first stretch
}

func openRecord(path string, trust pki.Trust) (*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r, err := parseRecord(file, trust)
	if r.path = path; err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

func parseRecord(file io.Reader, trust pki.Trust) (*record, error) {
	first, err := bufio.NewReader(io.LimitReader(file, maxTestamentBytes)).ReadBytes('\n')
	r := &record{offset: int64(len(first))}
	var s signedTestament
	if err != nil || json.Unmarshal(first, &s) != nil {
		return r, errors.New("it is not a record that `kestrel restore retire` wrote, or is damaged: copy it again, or take it away")
	}
	signer, err := trust.Signer(s.text(), s.Certificate, s.Signature)
	if err == nil {
		r.node, err = signer.Node()
	}
	if r.generation = signer.Generation; err != nil {
		return r, fmt.Errorf("no node of this cluster has signed it as it is (%w): copy it again, or take it away", err)
	}
	if err := json.Unmarshal(s.Testament, &r.testament); err != nil || r.Format != recordFormat {
		return r, fmt.Errorf("it has an %w: run the release that wrote it", wire.ErrVersion)
	}
	if r.Remains != nil && !r.Remains.ID.BelongsAt(r.node.Site) {
		return r, errors.New("it speaks for another site, so its node is faulty or stolen: take it away")
	}
	return r, nil
}

// readFrom returns the record's entries from the stretch that reaches an index, to their end.
func (r *record) readFrom(index uint64) (storage.Run, error) {
	file, err := os.Open(r.path)
	if err != nil {
		return storage.Run{}, err
	}
	defer file.Close()
	all, offset := storage.Run{After: r.Remains.Last}, r.offset
	damaged := fmt.Errorf("%s is damaged or cut short: run `kestrel restore retire` on its node again and copy it, or distrust %s", r.path, r.node)
	for _, s := range r.Stretches {
		if offset += s.Bytes; s.Bytes < 0 || s.Bytes > maxStretchBytes {
			return all, damaged
		} else if s.Last.Index < index {
			continue
		}
		content, err := io.ReadAll(io.NewSectionReader(file, offset-s.Bytes, s.Bytes))
		if err != nil {
			return all, err
		}
		run, err := storage.ParseRun(content)
		if len(all.Entries) == 0 {
			all.After = run.After
		}
		if err != nil || sha256.Sum256(content) != s.Sum || run.After != all.Last() {
			return all, damaged
		}
		all.Entries = append(all.Entries, run.Entries...)
	}
	if all.Last() != r.Remains.Last {
		return all, damaged
	}
	return all, nil
}
