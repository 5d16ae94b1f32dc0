//go:build tooling

package store

import (
	"errors"
	"io/fs"
	"testing"

	"kestrel.example/kestrel/internal/lab/seaweed"
)

func TestS3KeepsTheContract(t *testing.T) {
	options := S3Options{Endpoint: seaweed.Start(t), AccessKeyID: seaweed.AccessKeyID, SecretAccessKey: seaweed.SecretAccessKey}
	open := func(place string) Store {
		s, err := Open(place, options, false)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	checkContract(t, open("s3://"+seaweed.Bucket+"/a/b/"))
	checkContract(t, open("s3://"+seaweed.Bucket))

	noBucket := open("s3://misspelt")
	options.SecretAccessKey = "wrong"
	for name, s := range map[string]Store{"a misspelt bucket": noBucket, "a wrong key": open("s3://" + seaweed.Bucket)} {
		if _, err := s.Get(t.Context(), "index/1"); err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s gives %v, which would be taken for a missing object", name, err)
		}
	}
}
