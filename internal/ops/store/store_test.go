package store

import (
	"bytes"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// checkContract is for an empty store.
func checkContract(t *testing.T, s Store) {
	ctx, large := t.Context(), bytes.Repeat([]byte("large"), 4<<20)
	if names, err := s.List(ctx, "index"); err != nil || len(names) > 0 {
		t.Fatalf("an empty store lists %q, %v", names, err)
	}
	for name, content := range map[string][]byte{"index/2": []byte("two"), "index/1": large, "indexes/a/b": {}} {
		if err := s.Put(ctx, name, content); err != nil {
			t.Fatal(err)
		}
		if err := s.Put(ctx, name, []byte("other")); !errors.Is(err, fs.ErrExist) {
			t.Errorf("a second put of %s gives %v", name, err)
		}
		if got, err := s.Get(ctx, name); err != nil || !bytes.Equal(got, content) {
			t.Errorf("%s has %d bytes, %v", name, len(got), err)
		}
	}
	var racing sync.WaitGroup
	var won atomic.Int32
	for i := range byte(8) {
		racing.Go(func() {
			if s.Put(ctx, "index/3", []byte{i}) == nil {
				won.Add(1)
			}
		})
	}
	if racing.Wait(); won.Load() != 1 {
		t.Errorf("%d of eight puts of one name succeeded", won.Load())
	}
	if err := errors.Join(s.Delete(ctx, "index/2"), s.Delete(ctx, "index/2")); err != nil {
		t.Error(err)
	}
	if _, err := s.Get(ctx, "index/2"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a deleted object gives %v", err)
	}
	for folder, want := range map[string][]string{"index": {"index/1", "index/3"}, "indexes": {"indexes/a/b"}} {
		if names, err := s.List(ctx, folder); err != nil || !slices.Equal(names, want) {
			t.Errorf("%s lists %q, %v", folder, names, err)
		}
	}
}

func TestADirectoryKeepsTheContract(t *testing.T) {
	root := filepath.Join(t.TempDir(), "my store")
	if _, err := Open(root, S3Options{}, false); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a directory that is missing opens with %v", err)
	}
	s, err := Open("file://"+root+"/", S3Options{}, true)
	if err != nil {
		t.Fatal(err)
	}
	checkContract(t, s)
	if os.RemoveAll(root); s.Put(t.Context(), "index/4", nil) == nil {
		t.Error("a store that had gone was begun again")
	}
}

func TestBadNamesAndOptionsAreRefused(t *testing.T) {
	for _, place := range []string{"", "file://backup", "file:", "s3://", "s3:bucket", "ftp://host/dir", "s3://key:secret@bucket", "s3://bucket"} {
		if _, err := Open(place, S3Options{}, true); err == nil || strings.Contains(err.Error(), "secret@") {
			t.Errorf("%q opens with %v", place, err)
		}
	}
	if _, err := Open("s3://bucket", S3Options{Endpoint: "http://127.0.0.1:1"}, true); err == nil || !strings.Contains(err.Error(), "AWS_ACCESS_KEY_ID") {
		t.Errorf("without keys, it opens with %v", err)
	}
}

func TestS3GoesOnlyToItsEndpoint(t *testing.T) {
	var strays atomic.Int32
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { strays.Add(1) }))
	defer elsewhere.Close()
	endpoint := httptest.NewServer(http.RedirectHandler(elsewhere.URL, http.StatusTemporaryRedirect))
	defer endpoint.Close()
	s, err := Open("s3://bucket/prefix", S3Options{Endpoint: endpoint.URL, AccessKeyID: "id", SecretAccessKey: "key"}, false)
	if err != nil {
		t.Fatal(err)
	}
	_, getErr := s.Get(t.Context(), "index/1")
	_, listErr := s.List(t.Context(), "index")
	_, otherErr := (&http.Client{Transport: oneHost{"endpoint.test", http.DefaultTransport}}).Get(elsewhere.URL)
	for i, err := range []error{getErr, listErr, otherErr, s.Put(t.Context(), "index/1", []byte{1})} {
		if err == nil || errors.Is(err, fs.ErrNotExist) || strays.Load() > 0 {
			t.Errorf("request %d gives %v, and %d have gone elsewhere", i, err, strays.Load())
		}
	}
}
