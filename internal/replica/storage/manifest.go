package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// ManifestName is the file that says whose directory this is, and which
// checkpoint it holds.
const ManifestName = "manifest"

// Every version of the manifest begins with its number and ends with a checksum.
// This one has the file's own identity, a zero byte and the body in between.
const manifestVersion = 2

// A Manifest is the root of a replica's directory.
type Manifest struct {
	Body []byte
	// Original says that the file is the very one that was written, and that its
	// writer vouched for the directory. A copy is never original, even if it was
	// written over a later manifest, because each manifest is a new file.
	Original bool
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
	data := fmt.Appendf([]byte{manifestVersion}, "%s\x00%s", identity, m.Body)
	data = binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
	if _, err := file.WriteAt(data, 0); err != nil {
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
// [ErrDamaged] if it has been altered.
func ReadManifest(dir FS) (Manifest, error) {
	file, err := dir.Open(ManifestName)
	if err != nil {
		return Manifest{}, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return Manifest{}, err
	}
	data, err := readUpTo(file, 0, size)
	if err != nil {
		return Manifest{}, err
	}
	end := len(data) - crc32.Size
	if end < 1 || crc32.Checksum(data[:end], castagnoli) != binary.LittleEndian.Uint32(data[end:]) {
		return Manifest{}, fmt.Errorf("the manifest fails its checksum: %w", ErrDamaged)
	}
	if data[0] != manifestVersion {
		return Manifest{}, fmt.Errorf("the data directory has format %d, and this program reads %d: run the version that wrote it", data[0], manifestVersion)
	}
	written, body, _ := bytes.Cut(data[1:end], []byte{0})
	identity, err := dir.Identity(ManifestName)
	return Manifest{Body: body, Original: identity == string(written)}, err
}
