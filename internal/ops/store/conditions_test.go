package store

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"
	"testing/synctest"

	"github.com/minio/minio-go/v7"
)

// A service keeps objects as S3 does, but for its faults.
type service struct {
	objects        map[string]string
	ignoresIfNone  bool
	conflictsAhead int
}

func (s *service) RoundTrip(r *http.Request) (*http.Response, error) {
	w, name := httptest.NewRecorder(), path.Base(r.URL.Path)
	refuse := func(status int, code string) { http.Error(w, "<Error><Code>"+code+"</Code></Error>", status) }
	switch content, taken := s.objects[name]; {
	case r.Method == http.MethodGet:
		w.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
		w.WriteString(content)
	case s.conflictsAhead > 0:
		s.conflictsAhead--
		refuse(http.StatusConflict, "ConditionalRequestConflict")
	case taken && r.Header.Get("If-None-Match") == "*" && !s.ignoresIfNone:
		refuse(http.StatusPreconditionFailed, minio.PreconditionFailed)
	default:
		s.objects[name] = string(must(io.ReadAll(r.Body)))
	}
	return w.Result(), nil
}

func (s *service) open() Store {
	return Only(&s3{client: must(minio.New("s3.test", &minio.Options{Region: "us-east-1", Secure: true, Transport: s})), bucket: "bucket"}, "")
}

func TestNothingIsWrittenToAServiceThatWouldReplaceIt(t *testing.T) {
	careless := &service{objects: map[string]string{"fate": "fetched"}, ignoresIfNone: true}
	s := careless.open()
	for _, name := range []string{"fate", "new"} {
		if err := s.Put(t.Context(), name, []byte("dropped")); !errors.Is(err, ErrUnconditional) || careless.objects[name] == "dropped" {
			t.Errorf("writing %s gives %v, and leaves %v", name, err, careless.objects)
		}
	}
	if got, err := s.Get(t.Context(), "fate"); string(got) != "fetched" {
		t.Errorf("what is there reads as %q, and %v", got, err)
	}
}

func TestAWriteThatCollidesIsRepeatedUntilItKnowsWhetherTheNameIsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := &service{objects: map[string]string{}}
		s := busy.open()
		for i, want := range []error{nil, fs.ErrExist} {
			busy.conflictsAhead = conflictTries - 1
			if err := s.Put(t.Context(), "fate", []byte{byte(i)}); !errors.Is(err, want) || busy.objects["fate"] != "\x00" {
				t.Errorf("write %d gives %v, and leaves %q", i+1, err, busy.objects)
			}
		}
		busy.conflictsAhead = 1000
		if err := s.Put(t.Context(), "other", []byte{1}); err == nil || errors.Is(err, fs.ErrExist) {
			t.Errorf("endless collisions give %v", err)
		}
	})
}
