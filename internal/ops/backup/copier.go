package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	piecesAtOnce = 2 // of one file
	filesAtOnce  = 2 // of one group. The logs share the link with all pieces that are under way.
	// While the logs are over lateLogs behind, each piece first waits for them, for up to longestYield. A base must end even if they never catch up.
	lateLogs, longestYield = 5 * shipInterval / 2, 5 * shipInterval
)

// A copier copies the files of one base, over as many tries as that takes. It fetches none that the store already has.
//
// A file's name holds only a checksum, which a thief can forge. So a stored file stands for a site's only if that site, or
// two others, have given the SHA-256 of each of its pieces.
type copier struct {
	*shipper

	known sync.Mutex
	files map[groupFile]storedFile // of the newest base, and of this one so far
}

type groupFile struct {
	group Group
	blob  storage.Blob
}

type storedFile struct {
	pieces  Ref
	sites   protocol.SiteSet // that have given the sums of those
	suspect bool             // the store must be read to show that it has them
}

func newCopier(s *shipper, last *Base) *copier {
	c := &copier{shipper: s, files: map[groupFile]storedFile{}}
	if last != nil {
		for group, g := range last.Groups {
			for _, cp := range g.Checkpoints {
				for _, file := range cp.Files {
					c.remember(groupFile{group, file.Blob}, file.Pieces, cp.Site)
				}
			}
		}
	}
	return c
}

func (c *copier) remember(key groupFile, pieces Ref, site protocol.Site) {
	c.known.Lock()
	defer c.known.Unlock()
	stored := storedFile{pieces: pieces, sites: protocol.SetOf(site)}
	if c.files[key].pieces == pieces {
		stored.sites |= c.files[key].sites
	}
	c.files[key] = stored
}

func (c *copier) distrust() {
	c.known.Lock()
	defer c.known.Unlock()
	for key, stored := range c.files {
		stored.suspect = true
		c.files[key] = stored
	}
}

func (c *copier) copyCheckpoint(ctx context.Context, h admin.Host, loan directory.Loan, number uint64) (Checkpoint, error) {
	cp := Checkpoint{Site: h.Site, At: loan.At, Members: loan.Members, Files: make([]File, len(loan.Blobs))}
	copying, ctx := errgroup.WithContext(ctx)
	copying.SetLimit(filesAtOnce)
	for i, blob := range loan.Blobs {
		copying.Go(func() error {
			key := groupFile{Group{h.Role, h.Group}, blob}
			pieces, err := c.copyFile(ctx, h, key, number)
			if err != nil {
				return fmt.Errorf("%s of %s: %w", blob.Name(), h.Node, err)
			}
			c.remember(key, pieces, h.Site)
			cp.Files[i] = File{blob, pieces}
			return nil
		})
	}
	return cp, copying.Wait()
}

func (c *copier) copyFile(ctx context.Context, h admin.Host, key groupFile, number uint64) (Ref, error) {
	if !key.blob.Valid() {
		return Ref{}, fmt.Errorf("%s has no such file", h.Node)
	}
	c.known.Lock()
	stored, found := c.files[key]
	c.known.Unlock()
	if found && stored.suspect {
		err := c.reader.checkFile(ctx, File{key.blob, stored.pieces}, c.pace)
		if err != nil && !isDamage(err) {
			return Ref{}, err
		}
		found = err == nil
	}
	if found && !stored.sites.Has(h.Site) && stored.sites.Len() < 2 {
		sums, err := c.askSums(ctx, h, key.blob)
		if err != nil {
			return Ref{}, err
		}
		found = sha256.Sum256(sums) == stored.pieces.Sum
	} else if found {
		return stored.pieces, nil
	}
	if !found {
		var err error
		if stored.pieces, err = c.fetchFile(ctx, h, key.blob, number); err != nil {
			return Ref{}, err
		}
	}
	return stored.pieces, c.noteCopied(ctx, number, copiedFile{key.group, h.Site, File{key.blob, stored.pieces}})
}

// pace waits until so many bytes may be copied or read back.
func (s *shipper) pace(ctx context.Context, bytes int) (err error) {
	for ; bytes > 0 && err == nil; bytes -= admin.PieceBytes {
		err = s.limiter.WaitN(ctx, min(bytes, admin.PieceBytes))
	}
	return err
}

// yieldToLogs leaves a full link, or a slow store, to the logs. Each of those has one request under way, and a base has dozens.
func (s *shipper) yieldToLogs(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, longestYield)
	defer cancel()
	await(ctx, func() (current bool) {
		s.locked(func() { current = s.written.CurrentAt.IsZero() || time.Since(s.written.CurrentAt) < lateLogs })
		return current
	})
}

func (c *copier) piece(ctx context.Context, h admin.Host, form admin.Form, blob storage.Blob, number int) ([]byte, error) {
	size := int(min(admin.PieceBytes, blob.Size-int64(number)*admin.PieceBytes))
	c.yieldToLogs(ctx)
	if err := c.pace(ctx, size); err != nil { // a sum is paced too, since the replica must read and hash its piece
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, admin.TransferTimeout)
	defer cancel()
	if form == admin.Sum {
		size = sha256.Size
	}
	content, err := c.Nodes.Piece(ctx, h, form, blob, int64(number))
	if err == nil && len(content) != size {
		err = fmt.Errorf("piece %d has %d bytes, not %d", number, len(content), size)
	}
	return content, err
}

func (c *copier) askSums(ctx context.Context, h admin.Host, blob storage.Blob) ([]byte, error) {
	var sums bytes.Buffer
	for sum, err := range inOrder(int(admin.Pieces(blob)), piecesAtOnce, func(i int) ([]byte, error) { return c.piece(ctx, h, admin.Sum, blob, i) }) {
		if err != nil {
			return nil, err
		}
		sums.Write(sum)
	}
	return sums.Bytes(), nil
}

func (c *copier) fetchFile(ctx context.Context, h admin.Host, blob storage.Blob, number uint64) (Ref, error) {
	type piece struct {
		content []byte
		ref     Ref
	}
	var sums []byte
	checksum := xxhash.New()
	for p, err := range inOrder(int(admin.Pieces(blob)), piecesAtOnce, func(i int) (p piece, err error) {
		if p.content, err = c.piece(ctx, h, admin.Content, blob, i); err == nil {
			p.ref, err = c.putObject(ctx, number, p.content)
		}
		return p, err
	}) {
		if err != nil {
			return Ref{}, err
		}
		checksum.Write(p.content)
		sums = append(sums, p.ref.Sum[:]...)
	}
	if checksum.Sum64() != blob.Sum {
		return Ref{}, fmt.Errorf("it is %w", storage.ErrDamaged)
	}
	return c.putObject(ctx, number, sums)
}
