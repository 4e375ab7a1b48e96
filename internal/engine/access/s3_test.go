package access_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/s3api"
)

// endpoint starts coppice-s3 with the admin's token, and returns a way to make its clients.
func (l lab) endpoint() func(*api.Credential) *s3.Client { return l.endpointWithShare(0) }

// endpointWithShare lets a token have so many requests under way.
func (l lab) endpointWithShare(share int) func(*api.Credential) *s3.Client {
	tokens := s3api.NewTokens(l.cluster.Config(l.cluster.Admin), l.admin)
	ready, done := make(chan string, 1), make(chan error, 1)
	go func() {
		done <- s3api.Serve(l.Context(), s3api.Config{Listen: "127.0.0.1:0", Keys: tokens, TokenRequests: share, Ready: func(a string) { ready <- a }})
	}()
	var address string
	select {
	case err := <-done:
		l.Fatal(err)
	case address = <-ready:
	}
	l.Cleanup(func() { <-done; tokens.Close() })
	return func(c *api.Credential) *s3.Client {
		o := s3.Options{BaseEndpoint: new("http://" + address), UsePathStyle: true, Region: s3api.DefaultRegion, Retryer: aws.NopRetryer{}}
		if c != nil {
			o.Credentials = credentials.NewStaticCredentialsProvider(c.GetToken().GetId(), c.GetSecret(), "")
		}
		return s3.New(o)
	}
}

// bucket is a scene as S3 sees it, with what its owner has begun there.
type bucket struct {
	scene
	name, upload, etag, cursor *string
}

func (l lab) bucket(s scene, owner *s3.Client) bucket {
	b := bucket{scene: s, name: new(s.dir[1:])}
	begun, err := owner.CreateMultipartUpload(l.Context(), &s3.CreateMultipartUploadInput{Bucket: b.name, Key: newKey})
	l.ok(err)
	b.upload = begun.UploadId
	part, err := owner.UploadPart(l.Context(), b.part())
	l.ok(err)
	page, err := owner.ListObjectsV2(l.Context(), &s3.ListObjectsV2Input{Bucket: b.name, Prefix: new("from/"), MaxKeys: new(int32(1))})
	l.ok(err)
	b.etag, b.cursor = part.ETag, page.NextContinuationToken
	return b
}

func (b bucket) part() *s3.UploadPartInput {
	return &s3.UploadPartInput{Bucket: b.name, Key: newKey, UploadId: b.upload, PartNumber: new(int32(1)), Body: strings.NewReader("x")}
}

var oldKey, newKey = new("from/file"), new("to/new")

var errForbidden = errors.New("forbidden")

var requests = map[string]func(bucket, *s3.Client) error{
	"get": func(b bucket, c *s3.Client) error {
		return failure(c.GetObject(b.Context(), &s3.GetObjectInput{Bucket: b.name, Key: oldKey}))
	},
	"get at a version": func(b bucket, c *s3.Client) error {
		return failure(c.GetObject(b.Context(), &s3.GetObjectInput{Bucket: new(fmt.Sprint(*b.name, "--at--", b.version)), Key: oldKey}))
	},
	"get by a signed URL": func(b bucket, c *s3.Client) error {
		url := *c.Options().BaseEndpoint + "/" + *b.name + "/" + *oldKey
		if c.Options().Credentials != nil {
			signed, err := s3.NewPresignClient(c).PresignGetObject(b.Context(), &s3.GetObjectInput{Bucket: b.name, Key: oldKey})
			b.ok(err)
			url = signed.URL
		}
		response, err := http.Get(url) //nolint:noctx // the endpoint stops with the test
		b.ok(err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return &smithyhttp.ResponseError{Response: &smithyhttp.Response{Response: response}}
		}
		return nil
	},
	"head": func(b bucket, c *s3.Client) error {
		return failure(c.HeadObject(b.Context(), &s3.HeadObjectInput{Bucket: b.name, Key: oldKey}))
	},
	"get tags": func(b bucket, c *s3.Client) error {
		return failure(c.GetObjectTagging(b.Context(), &s3.GetObjectTaggingInput{Bucket: b.name, Key: oldKey}))
	},
	"list": func(b bucket, c *s3.Client) error {
		return failure(c.ListObjectsV2(b.Context(), &s3.ListObjectsV2Input{Bucket: b.name, Prefix: new("from/")}))
	},
	"list from the owner's cursor": func(b bucket, c *s3.Client) error {
		return failure(c.ListObjectsV2(b.Context(), &s3.ListObjectsV2Input{Bucket: b.name, Prefix: new("from/"), ContinuationToken: b.cursor}))
	},
	"put": func(b bucket, c *s3.Client) error {
		return failure(c.PutObject(b.Context(), &s3.PutObjectInput{Bucket: b.name, Key: newKey, Body: strings.NewReader("x")}))
	},
	"put tags": func(b bucket, c *s3.Client) error {
		tags := &types.Tagging{TagSet: []types.Tag{{Key: new("a"), Value: new("b")}}}
		return failure(c.PutObjectTagging(b.Context(), &s3.PutObjectTaggingInput{Bucket: b.name, Key: oldKey, Tagging: tags}))
	},
	"copy": func(b bucket, c *s3.Client) error {
		return failure(c.CopyObject(b.Context(), &s3.CopyObjectInput{Bucket: b.name, Key: newKey, CopySource: new(*b.name + "/" + *oldKey)}))
	},
	"delete": func(b bucket, c *s3.Client) error {
		return failure(c.DeleteObject(b.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: oldKey}))
	},
	"delete several": func(b bucket, c *s3.Client) error {
		out, err := c.DeleteObjects(b.Context(), &s3.DeleteObjectsInput{Bucket: b.name, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: oldKey}}}})
		if err == nil && slices.ContainsFunc(out.Errors, func(e types.Error) bool { return *e.Code == "AccessDenied" }) {
			return errForbidden
		}
		return err
	},
	"begin an upload": func(b bucket, c *s3.Client) error {
		return failure(c.CreateMultipartUpload(b.Context(), &s3.CreateMultipartUploadInput{Bucket: b.name, Key: newKey}))
	},
	"add to the owner's upload": func(b bucket, c *s3.Client) error { return failure(c.UploadPart(b.Context(), b.part())) },
	"list its parts": func(b bucket, c *s3.Client) error {
		return failure(c.ListParts(b.Context(), &s3.ListPartsInput{Bucket: b.name, Key: newKey, UploadId: b.upload}))
	},
	"complete it": func(b bucket, c *s3.Client) error {
		parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: b.etag}}}
		return failure(c.CompleteMultipartUpload(b.Context(), &s3.CompleteMultipartUploadInput{Bucket: b.name, Key: newKey, UploadId: b.upload, MultipartUpload: parts}))
	},
	"abort it": func(b bucket, c *s3.Client) error {
		return failure(c.AbortMultipartUpload(b.Context(), &s3.AbortMultipartUploadInput{Bucket: b.name, Key: newKey, UploadId: b.upload}))
	},
}

// ofBuckets need a right on more than the owner of a scene has.
var ofBuckets = map[string]func(lab, *s3.Client) error{
	"list buckets": func(l lab, c *s3.Client) error { return failure(c.ListBuckets(l.Context(), &s3.ListBucketsInput{})) },
	"create a bucket": func(l lab, c *s3.Client) error {
		return failure(c.CreateBucket(l.Context(), &s3.CreateBucketInput{Bucket: new("fresh")}))
	},
	"delete a bucket": func(l lab, c *s3.Client) error {
		return failure(c.DeleteBucket(l.Context(), &s3.DeleteBucketInput{Bucket: new("empty")}))
	},
	"list uploads": func(l lab, c *s3.Client) error {
		return failure(c.ListMultipartUploads(l.Context(), &s3.ListMultipartUploadsInput{Bucket: new("full")}))
	},
}

func (l lab) forbidden(who string, err error) {
	l.Helper()
	if e, ok := errors.AsType[*smithyhttp.ResponseError](err); !errors.Is(err, errForbidden) && (!ok || e.HTTPStatusCode() != http.StatusForbidden) {
		l.Errorf("%s: got %v, want 403", who, err)
	}
}

func TestEveryOperationThroughS3(t *testing.T) {
	l := newLab(t)
	dial := l.endpoint()
	strangers := map[string]*s3.Client{
		"no token":       dial(nil),
		"a wrong secret": dial(&api.Credential{Token: l.cluster.Keys.First().GetToken(), Secret: "guess"}),
		"another prefix": dial(l.credential("a:/other", 0)),
	}
	for name, end := range endings {
		credential := l.credential("a:/", lifetime)
		strangers[name] = dial(credential)
		l.ok(ofBuckets["list buckets"](l, strangers[name])) // so that the endpoint remembers it
		end(l, credential)
	}
	for name, request := range requests {
		l.run(name, func(l lab) {
			s := l.scene()
			owner := dial(l.credential(s.at("rwd:@"), 0))
			b, before := l.bucket(s, owner), l.version()
			for who, stranger := range strangers {
				l.forbidden(who, request(b, stranger))
			}
			l.unchanged(before)
			l.ok(request(b, owner))
		})
	}
	l.prepare("mkdir /empty; mkdir /full")
	for name, request := range ofBuckets {
		l.run(name, func(l lab) {
			before := l.version()
			for who, stranger := range strangers {
				l.forbidden(who, request(l, stranger))
			}
			l.unchanged(before)
			l.ok(request(l, dial(l.credential("rwd:/", 0))))
		})
	}
}
