package backup

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/protocol"
)

// A first base copies every volume of outcomes, which can take days. So each one that is copied, or that a second site
// has agreed with, leaves a signed note in the store, and a backup that is started again carries on from those.
// Nothing else reads the notes. The other files of a checkpoint are soon replaced, so they get none.

// A copiedFile is one note.
type copiedFile struct {
	Group Group         `json:"group"`
	Site  protocol.Site `json:"site"` // that gave the sums of its pieces
	File  File          `json:"file"`
}

// noteCopied takes the number of the base that is under way.
func (c *copier) noteCopied(ctx context.Context, number uint64, note copiedFile) error {
	if !outcome.IsVolume(note.File.Blob) {
		return nil
	}
	name := fmt.Sprintf("%s-%x", numbered(copiedFolder, number), sha256.Sum256(encode(note)))
	text, err := sign(c.Credential, c.reader.Ledger, name, note)
	if err == nil {
		err = c.put(ctx, name, text)
	}
	if errors.Is(err, errTaken) { // by the same note, with another signature
		return nil
	}
	return err
}

// resume takes up the files that were copied after the newest base, if all their objects are still there. No pruning removes those.
func (c *copier) resume(ctx context.Context) error {
	after := c.state().Base.Number
	names, err := c.Store.List(ctx, copiedFolder)
	names = slices.DeleteFunc(names, func(name string) bool {
		number, ours := numberIn(name)
		return !ours || number <= after
	})
	if err != nil || len(names) == 0 {
		return err
	}
	objects, err := c.Store.List(ctx, objectsFolder)
	if err != nil {
		return err
	}
	slices.Sort(objects)
	for note, err := range inOrder(len(names), recordsAhead, func(i int) (copiedFile, error) { return c.readCopied(ctx, names[i], objects) }) {
		if err == nil && note.File.Pieces.Number > after {
			c.remember(groupFile{note.Group, note.File.Blob}, note.File.Pieces, note.Site)
		} else if err != nil && !isDamage(err) {
			return err
		}
	}
	return nil
}

func (c *copier) readCopied(ctx context.Context, name string, objects []string) (note copiedFile, _ error) {
	trust := c.Credential.Latest().Trust
	text, err := c.reader.get(ctx, name)
	if err == nil {
		err = unsign(trust, c.reader.Ledger, name, text, &note)
	}
	if err != nil {
		return note, err
	}
	if s := new(signed); json.Unmarshal(text, s) != nil || !s.isUnder(trust) {
		return note, &Damage{name, "it is signed under a retired authority"}
	}
	pieces, err := c.reader.pieces(ctx, note.File)
	for _, piece := range pieces {
		if _, there := slices.BinarySearch(objects, piece.String()); !there {
			return note, &Damage{piece.String(), "it is missing"}
		}
	}
	return note, err
}

// dropCopied removes the notes, once the index has the base that makes them needless. What it cannot remove is left to [Prune].
func (s *shipper) dropCopied(ctx context.Context) {
	listed := await(ctx, func() (listed bool) {
		s.locked(func() { listed = s.written.Base == s.next.Base })
		return listed
	})
	names, err := s.Store.List(ctx, copiedFolder)
	for i := 0; listed && i < len(names) && err == nil; i++ {
		err = s.Store.Delete(ctx, names[i])
	}
}
