package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/ops/store"
)

// An object that is too large for the store, as a base's list of files may become, is kept in parts. All but the last are full.
const partMark = ".part"

func (r Ref) part(number int) string {
	if number == 0 {
		return r.String()
	}
	return fmt.Sprintf("%s%s%d", r, partMark, number)
}

// wholeName returns that of the object to which a part belongs.
func wholeName(name string) string {
	name, _, _ = strings.Cut(name, partMark)
	return name
}

func (r Reader) get(ctx context.Context, name string) ([]byte, error) {
	switch content, err := r.Store.Get(ctx, name); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, &Damage{name, "it is missing"}
	case errors.Is(err, store.ErrTooLarge):
		return nil, &Damage{name, store.ErrTooLarge.Error()}
	case err != nil:
		return nil, fmt.Errorf("reading %s: %w", name, err)
	default:
		return content, nil
	}
}

func (r Reader) object(ctx context.Context, ref Ref) ([]byte, error) {
	content, err := r.get(ctx, ref.String())
	for parts := 1; err == nil && sha256.Sum256(content) != ref.Sum; parts++ {
		if len(content) != parts*store.MaxObjectBytes {
			return nil, ref.altered()
		}
		var more []byte
		more, err = r.get(ctx, ref.part(parts))
		content = slices.Concat(content, more)
	}
	return content, err
}

func (r Ref) altered() error { return &Damage{r.String(), "its content does not match its name"} }

var errTaken = errors.New("the name is taken by other content")

// putOnce stores an object, unless an earlier try has.
func (r Reader) putOnce(ctx context.Context, name string, content []byte) error {
	err := r.Store.Put(ctx, name, content)
	if errors.Is(err, fs.ErrExist) {
		var stored []byte
		if stored, err = r.get(ctx, name); err == nil && !bytes.Equal(stored, content) {
			err = errTaken
		}
	}
	if err != nil {
		return fmt.Errorf("the store does not take %s: %w", name, err)
	}
	return nil
}

// PutObject stores an object under the name of its content, in the place of any damaged copy.
func (r Reader) PutObject(ctx context.Context, number uint64, content []byte) (Ref, error) {
	return r.putObject(ctx, number, content, func(error) {})
}

func (r Reader) putObject(ctx context.Context, number uint64, content []byte, noteDamage func(error)) (ref Ref, err error) {
	ref = Ref{number, sha256.Sum256(content)}
	// The first part comes last, so that the object is there only once it is whole.
	for i := (len(content) - 1) / store.MaxObjectBytes; i >= 0 && err == nil; i-- {
		name, part := ref.part(i), content[i*store.MaxObjectBytes:min(len(content), (i+1)*store.MaxObjectBytes)]
		if err = r.putOnce(ctx, name, part); errors.Is(err, errTaken) {
			noteDamage(ref.altered())
			if err = r.Store.Delete(ctx, name); err == nil {
				err = r.putOnce(ctx, name, part)
			}
		}
	}
	return ref, err
}
