package inject

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"kestrel.example/kestrel/internal/replica/storage"
)

// An image is the content of a data directory at one moment, by file name.
type image map[string][]byte

// takeImage needs a node that is stopped or paused.
func takeImage(dir string) (image, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	img := image{}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if err == nil {
			img[entry.Name()] = content
		} else if !errors.Is(err, fs.ErrNotExist) { // the node may have renamed it just before it paused
			return nil, err
		}
	}
	return img, nil
}

// rollBack is what a storage device does that reverts to a snapshot. That looks like an
// ordinary restart, whereas a copy of the files would be noticed, so the copy is vouched for.
func (img image) rollBack(path string) error {
	if err := img.overwrite(path); err != nil || img[storage.ManifestName] == nil {
		return err
	}
	dir, err := storage.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(storage.UnlessDamaged(storage.Vouch(dir)), dir.Close())
}

// overwrite makes a directory hold the image, in the files that it has if their names match.
func (img image) overwrite(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if _, kept := img[entry.Name()]; !kept {
			err = errors.Join(err, os.Remove(filepath.Join(dir, entry.Name())))
		}
	}
	for name, content := range img {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	return err
}

// restore makes new files, as an operator with a backup would.
func (img image) restore(dir string) error { return errors.Join(wipe(dir), img.overwrite(dir)) }

func wipe(dir string) error { return image{}.overwrite(dir) }

// damage flips a bit in one of a directory's files, cuts it short or removes it.
func damage(rng *rand.Rand, dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	rng.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if len(content) == 0 || strings.HasPrefix(entry.Name(), storage.MarkPrefix) { // a mark's text is never read
			continue
		}
		switch at := rng.IntN(len(content)); rng.IntN(4) {
		case 0:
			return os.Remove(path)
		case 1:
			return os.Truncate(path, int64(at))
		default:
			content[at] ^= 1 << rng.IntN(8)
			return os.WriteFile(path, content, 0o600)
		}
	}
	return &fs.PathError{Op: "damage", Path: dir, Err: errors.New("it holds nothing")}
}
