package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"kestrel.example/kestrel/internal/base/sleep"
)

// S3Options say where an S3 service is, and how to sign in. Nothing is looked up anywhere else.
type S3Options struct {
	Endpoint string // like https://s3.example
	Region   string // by default us-east-1

	AccessKeyID, SecretAccessKey, SessionToken string
}

// S3OptionsOf returns the options in an environment's usual variables.
func S3OptionsOf(getenv func(string) string) S3Options {
	env := func(name string) string { return strings.TrimSpace(getenv(name)) }
	return S3Options{env("AWS_ENDPOINT_URL"), env("AWS_REGION"), env("AWS_ACCESS_KEY_ID"), env("AWS_SECRET_ACCESS_KEY"), env("AWS_SESSION_TOKEN")}
}

// ErrKeysExpired is final for a process, which can read its environment only once.
var ErrKeysExpired = errors.New("AWS_SESSION_TOKEN has expired, so run this again with new keys")

// ErrUnconditional is final too. Two backups, or two restores of one ledger, could each believe that a name was theirs.
var ErrUnconditional = errors.New("this S3 service ignores If-None-Match, so it would replace objects. " +
	"Use a service that honours it, or a directory. A store that is here already can still be read: copy it there")

const (
	// probeName is that of an object which is only written to see that it cannot be replaced. It stays, so a backup's keys need no right to delete.
	probeName = "probe"
	// A write that collides with another is tried so many times. The pause doubles, and adds up to less than 13 s.
	conflictTries      = 8
	firstConflictPause = 50 * time.Millisecond
)

type s3 struct {
	client         *minio.Client
	bucket, prefix string
	probed         atomic.Bool // it has refused to replace an object
}

func openS3(bucket, prefix string, o S3Options) (Bucket, error) {
	endpoint, err := url.Parse(strings.TrimSpace(o.Endpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("an S3 store needs the address of its service, like https://s3.example: set AWS_ENDPOINT_URL, or give a backup --endpoint")
	}
	if o.AccessKeyID == "" || o.SecretAccessKey == "" {
		return nil, errors.New("an S3 store needs its keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.Proxy, transport.MaxIdleConnsPerHost = nil, transport.MaxIdleConns // there is only one host
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(o.AccessKeyID, o.SecretAccessKey, o.SessionToken),
		Secure: secure, Region: cmp.Or(o.Region, "us-east-1"), BucketLookup: minio.BucketLookupPath, MaxRetries: 3,
		Transport: oneHost{endpoint.Hostname(), transport},
	})
	if err != nil {
		return nil, fmt.Errorf("the S3 endpoint: %w", err)
	}
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	s := &s3{client: client, bucket: bucket, prefix: path.Clean("/" + prefix)[1:]}
	return ranged{guarded{medium: fixed{s}}, s}, nil
}

// A Bucket is a store in S3, which can also give a piece of an object.
type Bucket interface {
	Store
	// GetRange returns fewer bytes than were asked for, or none, only if the object ends sooner.
	GetRange(ctx context.Context, name string, offset, size int64) ([]byte, error)
}

// OpenBucket is [Open] for a place like s3://BUCKET/PREFIX.
func OpenBucket(place string, options S3Options) (Bucket, error) {
	u, err := parse(place)
	if err != nil || u.Scheme != "s3" {
		return nil, errors.New("that is not a place in a bucket: write s3://BUCKET/PREFIX")
	}
	return openS3(u.Host, u.Path, options)
}

type ranged struct {
	guarded
	s3 *s3
}

func (r ranged) GetRange(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	return call(ctx, r.medium, false, func(ctx context.Context, _ Store) ([]byte, error) {
		content, err := r.s3.get(ctx, name, options)
		if said, _ := errors.AsType[minio.ErrorResponse](err); said.StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return nil, nil
		} else if int64(len(content)) > size {
			return nil, r.s3.explain(name, errors.New("this S3 service ignores ranges"))
		}
		return content, err
	})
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

func (s *s3) key(name string) string { return path.Join(s.prefix, name) }

// explain names the object in an error, and gives that the meaning which a directory's would have.
func (s *s3) explain(name string, err error) error {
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

func (s *s3) Put(ctx context.Context, name string, content []byte) error {
	if err := s.probe(ctx); err != nil {
		return err
	}
	return s.putIfAbsent(ctx, name, content)
}

// probe fails until the service has been seen to refuse a name that is taken. Some accept the condition, and ignore it.
func (s *s3) probe(ctx context.Context) error {
	for puts := 0; !s.probed.Load(); puts++ {
		if puts == 2 {
			return ErrUnconditional
		}
		if err := s.putIfAbsent(ctx, probeName, []byte("Kestrel writes this to see that no object can be replaced.\n")); errors.Is(err, fs.ErrExist) {
			s.probed.Store(true)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// putIfAbsent repeats a write that has collided with another, since that says nothing of whether the name is taken.
func (s *s3) putIfAbsent(ctx context.Context, name string, content []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, Progress: meter{ctx}}
	options.SetMatchETagExcept("*")
	for try, pause := 1, firstConflictPause; ; try, pause = try+1, 2*pause {
		_, err := s.client.PutObject(ctx, s.bucket, s.key(name), bytes.NewReader(content), int64(len(content)), options)
		if minio.ToErrorResponse(err).Code != "ConditionalRequestConflict" || try == conflictTries || !sleep.For(ctx, pause+rand.N(pause)) {
			return s.explain(name, err)
		}
	}
}

func (s *s3) Get(ctx context.Context, name string) ([]byte, error) {
	return s.get(ctx, name, minio.GetObjectOptions{})
}

func (s *s3) get(ctx context.Context, name string, options minio.GetObjectOptions) ([]byte, error) {
	body, _, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.key(name), options)
	if err != nil {
		return nil, s.explain(name, err)
	}
	defer body.Close()
	content, err := readObject(ctx, body)
	return content, s.explain(name, err)
}

func (s *s3) List(ctx context.Context, folder string) (names []string, _ error) {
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

func (s *s3) Delete(ctx context.Context, name string) error {
	return s.explain(name, s.client.RemoveObject(ctx, s.bucket, s.key(name), minio.RemoveObjectOptions{}))
}
