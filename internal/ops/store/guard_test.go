package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func everyCall(ctx context.Context, s Store) map[string]error {
	_, getErr := s.Get(ctx, "index/2")
	_, listErr := s.List(ctx, "index")
	return map[string]error{"Get": getErr, "List": listErr, "Put": s.Put(ctx, "index/2", []byte{2}), "Delete": s.Delete(ctx, "index/1")}
}

func TestNothingIsWrittenOrMissedWhereTheStoreIsNot(t *testing.T) {
	ctx, root := t.Context(), filepath.Join(t.TempDir(), "store")
	s := must(Open(root, S3Options{}, true))
	if _, err := os.Stat(root); len(must(s.List(ctx, "index"))) > 0 || must(Identity(ctx, s)) != "" || err == nil {
		t.Fatal("the directory is there before anything is written")
	}
	must(0, s.Put(ctx, IdentityName, []byte("ours")))
	s = Only(s, "ours")
	must(0, os.Rename(root, root+".away"))
	for files, replace := range []func() error{
		func() error { return nil },
		func() error { return os.Mkdir(root, 0o700) },
		func() error { return os.WriteFile(filepath.Join(root, IdentityName), []byte("theirs"), 0o600) },
	} {
		must(0, replace())
		for name, err := range everyCall(ctx, s) {
			if !errors.Is(err, ErrGone) || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("in place %d, %s gives %v", files, name, err)
			}
		}
		if left, _ := os.ReadDir(root); len(left) != files/2 {
			t.Errorf("place %d has %v", files, left)
		}
	}
	must(0, errors.Join(os.RemoveAll(root), os.Rename(root+".away", root), s.Put(ctx, "index/1", nil)))
}

func TestNoObjectIsCutShort(t *testing.T) {
	ctx, root, large := t.Context(), t.TempDir(), make([]byte, MaxObjectBytes+1)
	s := must(Open(root, S3Options{}, false))
	if err := s.Put(ctx, "large", large); !errors.Is(err, ErrTooLarge) {
		t.Errorf("writing gives %v", err)
	}
	path := filepath.Join(root, "large")
	must(0, errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, MaxObjectBytes+1)))
	if got, err := s.Get(ctx, "large"); !errors.Is(err, ErrTooLarge) {
		t.Errorf("reading gives %d bytes, and %v", len(got), err)
	}
}

// A dripping service sends each byte of its answers after a pause.
type dripping struct {
	pause  time.Duration
	status int
	ctx    context.Context
	body   io.Reader
}

const listing = "<ListBucketResult><Contents><Key>index/1</Key></Contents></ListBucketResult>"

func (d dripping) RoundTrip(r *http.Request) (*http.Response, error) {
	d.ctx, d.body = r.Context(), strings.NewReader(listing)
	header := http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}, "Content-Length": {fmt.Sprint(len(listing))}}
	return &http.Response{StatusCode: d.status, Header: header, Body: io.NopCloser(d), Request: r}, nil
}

func (d dripping) Read(b []byte) (int, error) {
	select {
	case <-time.After(d.pause):
		return d.body.Read(b[:1])
	case <-d.ctx.Done():
		return 0, d.ctx.Err()
	}
}

func (d dripping) open() Store {
	return Only(&s3{client: must(minio.New("s3.test", &minio.Options{Region: "us-east-1", Transport: d})), bucket: "bucket"}, "")
}

func TestEveryCallEndsOnceItStallsButNotWhileItGetsOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		if _, err := (dripping{pause: 100 * time.Hour, status: http.StatusOK}).open().List(ctx, "index"); !errors.Is(err, ErrStalled) {
			t.Errorf("a listing that stops after its headers gives %v", err)
		}
		began := time.Now()
		for name, err := range everyCall(ctx, dripping{pause: 100 * time.Hour, status: http.StatusInternalServerError}.open()) {
			if !errors.Is(err, ErrStalled) || time.Since(began) != 4*Patience {
				t.Errorf("%s gives %v, and the four calls took %s", name, err, time.Since(began))
			}
		}
		if got, err := (dripping{pause: Patience / 2, status: http.StatusOK}).open().Get(ctx, "index/1"); string(got) != listing {
			t.Errorf("a slow object reads as %q, and %v", got, err)
		}
	})
}

func TestNoStoreIsBegunWhereAFileSystemShouldBeMounted(t *testing.T) {
	host := fstest.MapFS{
		"etc/fstab":        {Data: []byte("/dev/a / ext4\n# /mnt/old nfs\n/dev/b none swap\nfiler:/x\t/mnt/my\\040backup/ nfs nofail\n/dev/c /srv xfs\n")},
		"proc/self/mounts": {Data: []byte("/dev/c /srv xfs rw 0 0\n")},
	}
	for path, refused := range map[string]bool{"/mnt/my backup/kestrel": true, "/mnt/my backup": true, "/mnt/my backups": false, "/mnt/old/kestrel": false, "/srv/kestrel": false} {
		if err := checkMounted(host, path); (err != nil) != refused {
			t.Errorf("%s gives %v", path, err)
		}
	}
}

func TestAStoreIsBegunOnlyBelowAMountPointThatTheOperatorHasNamed(t *testing.T) {
	mounted, bare, links := resolved(t.TempDir()), t.TempDir(), t.TempDir()
	must(0, errors.Join(os.Symlink(mounted, links+"/in"), os.Symlink(bare, mounted+"/out")))
	host := fstest.MapFS{"proc/self/mounts": {Data: []byte("/dev/a / ext4\n/dev/b " + mounted + " xfs\n")}}
	for _, c := range []struct{ path, point, refusal string }{
		{mounted + "/new/store", mounted + "/", ""},
		{mounted, mounted, ""},
		{links + "/in/store", links + "/in", ""},
		{bare + "/store", "/", ""},
		{mounted + "/store", "", "give --mount-point"},
		{bare + "/store", bare, "nothing is mounted"},
		{bare + "/missing/store", bare + "/missing", "nothing is mounted"},
		{mounted + "2/store", mounted, "is not on"},
		{mounted + "/out/store", mounted, "is not on"},
	} {
		if err := checkMountPoint(host, c.path, c.point); (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s on %q gives %v, want %q", c.path, c.point, err, c.refusal)
		}
	}
	if noTable := (fstest.MapFS{}); checkMountPoint(noTable, bare, bare) == nil || checkMountPoint(noTable, "/dev/store", "/dev") != nil {
		t.Error("without the kernel's table, a bare directory passes or /dev does not")
	}
	must(0, CheckMountPoint("s3://bucket/prefix", ""))
}

func TestALinkDoesNotHideABareMountPoint(t *testing.T) {
	point, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	must(0, os.Symlink(point, link))
	host := fstest.MapFS{"etc/fstab": {Data: []byte("/dev/b " + point)}, "proc/self/mounts": {Data: []byte("/dev/a /")}}
	if checkMounted(host, filepath.Join(link, "new", "store")) == nil {
		t.Error("a store may be begun there")
	}
}

func TestAllWaysOfWritingAPlaceHaveOnePlainName(t *testing.T) {
	t.Chdir("/")
	for want, places := range map[string][]string{"file:///mnt/k": {"/mnt/k/", " file:///mnt//k", "./mnt/k"}, "s3://bucket/k": {"s3://bucket/k/"}, "s3://bucket": {"s3://bucket/"}} {
		for _, place := range append(places, want) {
			if got := PlainName(place); got != want {
				t.Errorf("%q is called %q", place, got)
			}
		}
	}
}
