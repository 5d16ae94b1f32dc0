package directory

import (
	"fmt"

	"kestrel.example/kestrel/internal/replica/storage"
)

// A saver says when the machine should next be saved, and holds each save until it becomes the checkpoint.
type saver struct {
	held         *saved
	wanted       urgency // of the next save
	unsavedBytes int     // of entries applied since this site's last turn to save
}

// An urgency says when the next checkpoint is wanted.
type urgency uint8

const (
	whenDue urgency = iota
	soon
	forPeer // as soon as it is confirmed, so the leader is asked for a check
	atOnce
)

// A saved is a checkpoint whose blobs are on the disk, and which the manifest does not yet name.
type saved struct {
	checkpoint
	urgency urgency
	filled  bool   // the archive was complete when it was taken
	done    func() // see [storage.Save]
}

// files lists the blobs of a save, which may be nil.
func (s *saved) files() []storage.Blob {
	if s == nil {
		return nil
	}
	return s.blobs
}

// Applied counts the bytes of an entry towards the next checkpoint.
func (d *Directory) Applied(bytes int) { d.saver.unsavedBytes += bytes }

// SaveSoon asks for a checkpoint, however few entries there have been since the last.
func (d *Directory) SaveSoon() { d.saver.want(soon) }

// SaveNow is [Directory.SaveSoon] for a checkpoint that cannot wait to be confirmed.
func (d *Directory) SaveNow() { d.saver.want(atOnce) }

func (s *saver) want(u urgency) { s.wanted = max(s.wanted, u) }

// wantHeld is want for one who would be content with the save that is held.
func (s *saver) wantHeld(u urgency) { s.held.urgency = max(s.held.urgency, u) }

// urgency returns that of the save that is held, or of the next, which waits for it.
func (s *saver) urgency() urgency { return max(s.held.urgency, s.wanted) }

func (s *saver) due(checkpointBytes int) bool {
	return s.wanted != whenDue || s.unsavedBytes >= checkpointBytes
}

// begin returns the job that writes a save's blobs, and then holds it.
func (s *saver) begin(dir storage.FS, save storage.Save, of checkpoint, filled bool, checkpointBytes int) (work func() error, done func()) {
	if s.held != nil {
		panic("directory: a save has begun while another is held")
	}
	next := &saved{of, s.wanted, filled, save.Done}
	s.wanted = whenDue
	s.unsavedBytes %= checkpointBytes // not zero, so that the sites' turns stay apart
	return func() error {
		cp, err := save.Write(dir)
		if err == nil {
			next.blobs, err = saveHead(dir, cp)
		}
		if err != nil {
			return fmt.Errorf("saving a checkpoint: %w", err)
		}
		return nil
	}, func() { s.held = next }
}

func (s *saver) release() { s.held = nil }
