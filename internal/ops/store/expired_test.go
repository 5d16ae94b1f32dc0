package store

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAnExpiredSessionTokenIsRecognised(t *testing.T) {
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>ExpiredToken</Code><Message>The provided token has expired.</Message></Error>", http.StatusBadRequest)
	}))
	defer service.Close()
	s, err := Open("s3://bucket", S3Options{Endpoint: service.URL, AccessKeyID: "id", SecretAccessKey: "key", SessionToken: "token"}, false)
	if err == nil {
		err = s.Put(t.Context(), "index/1", []byte("1"))
	}
	if !errors.Is(err, ErrKeysExpired) {
		t.Errorf("the error is %v", err)
	}
}
