package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"kestrel.example/kestrel/internal/protocol/wire"
)

// ManifestName is the file that says whose directory this is, and which
// checkpoint it holds.
const ManifestName = "manifest"

// The file holds the manifest twice, in halves that share no page, since a replica that
// cannot read it has lost its identity. In every version, the file or each half begins with
// the version's number and ends with a checksum. In this one, a half has in between the
// file's own identity, the body, and zeros up to the end of a page.
const (
	manifestVersion = 4
	pageBytes       = 4096
)

// A Manifest is the root of a replica's directory.
type Manifest struct {
	Body []byte
	// Original says that the file is the very one that was written, and that its
	// writer vouched for the directory. A copy is not original even if it was written over a later
	// manifest, because each manifest is a new file. If there is no later one, only [LogIsOriginal] can tell.
	Original bool
	// Copied says that its writer vouched for the directory, but that the file is another than the one written. Writing ignores it.
	Copied bool
	// Damage is what is wrong with one of the two copies, if anything. Writing ignores it.
	Damage error
}

func (m *Manifest) code(c *wire.Codec, identity *string) {
	var padding []byte
	c.Version(manifestVersion)
	c.Text(identity)
	c.Bytes(&m.Body)
	c.Rest(&padding)
}

// WriteManifest durably replaces the manifest, once the names of all files made
// before it are durable.
func WriteManifest(dir FS, m Manifest) error {
	const draft = ManifestName + DraftSuffix
	file, err := dir.Create(draft)
	if err != nil {
		return err
	}
	defer file.Close()
	var identity string
	if m.Original {
		if identity, err = dir.Identity(draft); err != nil {
			return err
		}
	}
	half := wire.Marshal(nil, func(c *wire.Codec) { m.code(c, &identity) })
	half = append(half, make([]byte, pageBytes-(len(half)+crc32.Size)%pageBytes)...)
	half = binary.LittleEndian.AppendUint32(half, crc32.Checksum(half, castagnoli))
	if _, err := file.WriteAt(bytes.Repeat(half, 2), 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := dir.Sync(); err != nil {
		return err
	}
	if err := dir.Rename(draft, ManifestName); err != nil {
		return err
	}
	return dir.Sync()
}

// ReadManifest returns [io/fs.ErrNotExist] if there is no manifest, and
// [ErrDamaged] if both copies have been altered.
func ReadManifest(dir FS) (Manifest, error) {
	file, err := openSaved(dir, ManifestName)
	if err != nil {
		return Manifest{}, err
	}
	defer file.Close()
	file.DropCache()
	size, err := file.Size()
	if err != nil {
		return Manifest{}, err
	}
	var m Manifest
	var sound []byte
	for i, part := range [][2]int64{{0, size / 2}, {size / 2, size / 2}, {0, size}} {
		if i == 2 && sound != nil {
			break
		}
		switch data, err := readUpTo(file, part[0], part[1]); {
		case err != nil && !errors.Is(err, ErrDamaged):
			return Manifest{}, err
		case err == nil && endsInItsChecksum(data):
			sound = data
		default:
			m.Damage = fmt.Errorf("reading the manifest: %w", cmp.Or(err, ErrDamaged))
		}
	}
	if sound == nil {
		sound = firstCopy(file)
	}
	if sound == nil {
		sound = lastCopy(file, size)
	}
	if sound == nil {
		return Manifest{}, m.Damage
	}
	var written string
	if err := wire.Unmarshal(sound, func(c *wire.Codec) { m.code(c, &written) }); err != nil {
		return Manifest{}, fmt.Errorf("reading the manifest: %w", err)
	}
	identity, err := dir.Identity(ManifestName)
	m.Original, m.Copied = identity == written, identity != written && written != ""
	return m, err
}

// firstCopy finds the first copy, if that is sound, in a file whose length has changed. It ends at the end of some page.
func firstCopy(file File) []byte {
	var data []byte
	var sum uint32
	for {
		page, err := readUpTo(file, int64(len(data)), pageBytes)
		if err != nil || len(page) < pageBytes {
			return nil
		}
		data = append(data, page...)
		const end = pageBytes - crc32.Size
		if crc32.Update(sum, castagnoli, page[:end]) == binary.LittleEndian.Uint32(page[end:]) {
			return data
		}
		sum = crc32.Update(sum, castagnoli, page)
	}
}

// lastCopy finds the second copy, if that is sound and still ends the file. It begins some pages before the end.
func lastCopy(file File, size int64) []byte {
	data, _ := readUpTo(file, 0, size)
	for start := len(data) - pageBytes; start >= 0; start -= pageBytes {
		if data[start] == manifestVersion && endsInItsChecksum(data[start:]) {
			return data[start:]
		}
	}
	return nil
}

func endsInItsChecksum(data []byte) bool {
	end := len(data) - crc32.Size
	return end > 0 && crc32.Checksum(data[:end], castagnoli) == binary.LittleEndian.Uint32(data[end:])
}
