package directory

import (
	"errors"
	"io/fs"
	"strings"

	"kestrel.example/kestrel/internal/protocol/wire"
)

// retiredMark goes before the owner in the manifest of a retired directory. So earlier releases refuse it too, as another node's.
const retiredMark = "the retired "

// ErrRetired is the error of a replica that is started on a retired directory.
var ErrRetired = errors.New("this directory has been retired for a restore, and can never be used again: start the node from the bundle that `kestrel restore fetch` writes")

func (m *manifest) codeOwner(c *wire.Codec) {
	text := m.owner
	if m.retired {
		text = retiredMark + text
	}
	if c.Text(&text); c.Reading() {
		m.owner, m.retired = strings.CutPrefix(text, retiredMark)
	}
}

// Retire marks the directory so that no program opens it again, which neither a nonce nor the operator's word undoes.
// It then reads it as a start would, in place of [Directory.Open]. The caller closes the log.
func (d *Directory) Retire() (Contents, error) {
	m, err := readManifest(d.fs)
	if errors.Is(err, fs.ErrNotExist) {
		return Contents{}, ErrEmpty
	}
	if err == nil && !m.retired && m.owner == ownerOf(d.cfg.Self, d.cfg.Genesis) {
		m.retired = true
		err = m.write(d.fs)
	}
	if d.cfg.retiring = true; err != nil {
		return Contents{}, err
	}
	return read(d.fs, d.cfg)
}
