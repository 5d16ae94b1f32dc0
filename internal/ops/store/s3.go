package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"
	"syscall"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// S3Options say where an S3 service is, and how to sign in. Nothing is looked up anywhere else.
type S3Options struct {
	Endpoint string // like https://s3.example
	Region   string // by default us-east-1

	AccessKeyID, SecretAccessKey, SessionToken string
}

// ErrKeysExpired is final for a process, which can read its environment only once.
var ErrKeysExpired = errors.New("AWS_SESSION_TOKEN has expired, so run this again with new keys")

type s3 struct {
	client         *minio.Client
	bucket, prefix string
}

func openS3(bucket, prefix string, o S3Options) (Store, error) {
	endpoint, err := url.Parse(strings.TrimSpace(o.Endpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("an S3 store needs the address of its service, like https://s3.example: give it with --endpoint or AWS_ENDPOINT_URL")
	}
	if o.AccessKeyID == "" || o.SecretAccessKey == "" {
		return nil, errors.New("an S3 store needs its keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.Proxy = nil
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(o.AccessKeyID, o.SecretAccessKey, o.SessionToken),
		Secure: secure, Region: cmp.Or(o.Region, "us-east-1"), BucketLookup: minio.BucketLookupPath, MaxRetries: 3,
		Transport: oneHost{endpoint.Hostname(), transport},
	})
	if err != nil {
		return nil, fmt.Errorf("the S3 endpoint: %w", err)
	}
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	return guarded{medium: fixed{s3{client, bucket, path.Clean("/" + prefix)[1:]}}}, nil
}

// oneHost refuses requests to any host but the one that the operator gave. The library picks its own for some well-known services.
type oneHost struct {
	name string
	next http.RoundTripper
}

func (t oneHost) RoundTrip(r *http.Request) (*http.Response, error) {
	if name := r.URL.Hostname(); !strings.EqualFold(name, t.name) {
		return nil, fmt.Errorf("the region's host is %s, and not %s: give that as the endpoint, or set AWS_REGION", name, t.name)
	}
	return t.next.RoundTrip(r)
}

func (s s3) key(name string) string { return path.Join(s.prefix, name) }

// explain names the object in an error, and gives that the meaning which a directory's would have.
func (s s3) explain(name string, err error) error {
	if err == nil {
		return nil
	}
	switch said := minio.ToErrorResponse(err); {
	case said.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case said.Code == minio.PreconditionFailed:
		err = fs.ErrExist
	case said.Code == "ExpiredToken":
		err = fmt.Errorf("%w: %w", ErrKeysExpired, err)
	case said.StatusCode == http.StatusInsufficientStorage, strings.HasSuffix(said.Code, "QuotaExceeded"):
		err = fmt.Errorf("%w: %w", syscall.ENOSPC, err)
	}
	return fmt.Errorf("s3://%s/%s: %w", s.bucket, s.key(name), err)
}

func (s s3) Put(ctx context.Context, name string, content []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, Progress: meter{ctx}}
	options.SetMatchETagExcept("*")
	_, err := s.client.PutObject(ctx, s.bucket, s.key(name), bytes.NewReader(content), int64(len(content)), options)
	return s.explain(name, err)
}

func (s s3) Get(ctx context.Context, name string) ([]byte, error) {
	body, _, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.key(name), minio.GetObjectOptions{})
	if err != nil {
		return nil, s.explain(name, err)
	}
	defer body.Close()
	content, err := readObject(ctx, body)
	return content, s.explain(name, err)
}

func (s s3) List(ctx context.Context, folder string) (names []string, _ error) {
	prefix := s.key(folder) + "/"
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if object.Err != nil {
			return nil, s.explain(folder, object.Err)
		}
		progress(ctx)
		if name := strings.TrimPrefix(object.Key, prefix); name != "" && !strings.HasSuffix(name, "/") {
			names = append(names, folder+"/"+name)
		}
	}
	return names, context.Cause(ctx) // at whose end the list stops without an error
}

func (s s3) Delete(ctx context.Context, name string) error {
	return s.explain(name, s.client.RemoveObject(ctx, s.bucket, s.key(name), minio.RemoveObjectOptions{}))
}
