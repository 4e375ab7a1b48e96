package s3api

import (
	"context"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/valyala/fasthttp"
	protocol "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/sweep"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// backend is the gateway's way in. It has a method for each row of operations that needs the tree.
type backend struct {
	protocol.BackendUnsupported

	lifetime context.Context
	keys     Keyring
	callers  *callers
	deletes  *sweep.Memory
}

// call is one request whose signature is good.
type call struct {
	client    *client.Client
	accessKey string
	http      *fasthttp.RequestCtx
	deletes   *sweep.Memory
	began     time.Time
	shared    struct { // See findSweep.
		once  sync.Once
		found *api.FoundSweep
		err   error
	}

	hoistedMetadata map[string]string // This came as parameters.
	form            *form             // This is nil unless the request is one.
	answer          any               // If this is set, it is sent as XML in place of the gateway's, which may not be over 4 MiB.
}

// serve runs an action for the caller. The gateway's context is recycled when
// the handler returns, and a body is sent after that, so actions get the endpoint's.
func serve[In, Out any](ctx context.Context, b *backend, in In, action func(*call, context.Context, In) (Out, error)) (out Out, err error) {
	e, ok := ctx.Value(exchangeKey{}).(*exchange)
	if !ok {
		return out, s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	c, err := e.admit()
	if err != nil {
		return out, err
	}
	c.began = time.Now()
	// The trash tells one delete from another by its machine, and a client may go through several endpoints.
	out, err = action(c, conn.WithOrigin(b.lifetime, api.NewOrigin("", c.http.RemoteIP().String())), in)
	if !c.http.IsPut() { // An upload is slow without any outage.
		c.noteWait()
	}
	return out, translate(err)
}

// perform is serve for an action with no result.
func perform[In any](ctx context.Context, b *backend, in In, action func(*call, context.Context, In) error) error {
	_, err := serve(ctx, b, in, func(c *call, ctx context.Context, in In) (struct{}, error) { return struct{}{}, action(c, ctx, in) })
	return err
}

func (b *backend) ListBuckets(ctx context.Context, in s3response.ListBucketsInput) (s3response.ListAllMyBucketsResult, error) {
	return serve(ctx, b, in, (*call).listBuckets)
}

func (b *backend) CreateBucket(ctx context.Context, in *s3.CreateBucketInput, _ []byte) error {
	return perform(ctx, b, in, (*call).createBucket)
}

func (b *backend) HeadBucket(ctx context.Context, in *s3.HeadBucketInput) (*s3.HeadBucketOutput, error) {
	return &s3.HeadBucketOutput{}, perform(ctx, b, *in.Bucket, (*call).headBucket)
}

func (b *backend) DeleteBucket(ctx context.Context, bucket string) error {
	return perform(ctx, b, bucket, (*call).deleteBucket)
}

func (b *backend) ListObjects(ctx context.Context, in *s3.ListObjectsInput) (s3response.ListObjectsResult, error) {
	return serve(ctx, b, in, (*call).listObjects)
}

func (b *backend) ListObjectsV2(ctx context.Context, in *s3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	return serve(ctx, b, in, (*call).listObjectsV2)
}

func (b *backend) ListObjectVersions(ctx context.Context, in *s3.ListObjectVersionsInput) (s3response.ListVersionsResult, error) {
	return serve(ctx, b, in, (*call).listObjectVersions)
}

func (b *backend) PutObject(ctx context.Context, in s3response.PutObjectInput) (s3response.PutObjectOutput, error) {
	return serve(ctx, b, &in, (*call).putObject)
}

func (b *backend) GetObject(ctx context.Context, in *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	return serve(ctx, b, in, (*call).getObject)
}

func (b *backend) HeadObject(ctx context.Context, in *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	return serve(ctx, b, in, (*call).headObject)
}

func (b *backend) GetObjectAttributes(ctx context.Context, in *s3.GetObjectAttributesInput) (s3response.GetObjectAttributesResponse, error) {
	return serve(ctx, b, in, (*call).getAttributes)
}

func (b *backend) CopyObject(ctx context.Context, in s3response.CopyObjectInput) (s3response.CopyObjectOutput, error) {
	return serve(ctx, b, &in, (*call).copyObject)
}

func (b *backend) DeleteObject(ctx context.Context, in *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	return &s3.DeleteObjectOutput{}, perform(ctx, b, in, (*call).deleteObject)
}

func (b *backend) DeleteObjects(ctx context.Context, in *s3.DeleteObjectsInput) (s3response.DeleteResult, error) {
	return s3response.DeleteResult{}, perform(ctx, b, in, (*call).deleteObjects)
}

func (b *backend) GetObjectTagging(ctx context.Context, bucket, key, version string) (map[string]string, error) {
	return serve(ctx, b, address{bucket, key, version}, (*call).getTags)
}

func (b *backend) PutObjectTagging(ctx context.Context, bucket, key, version string, tags map[string]string) error {
	return perform(ctx, b, address{bucket, key, version}, func(c *call, ctx context.Context, a address) error { return c.setTags(ctx, a, tags) })
}

func (b *backend) DeleteObjectTagging(ctx context.Context, bucket, key, version string) error {
	return b.PutObjectTagging(ctx, bucket, key, version, nil)
}

func (b *backend) CreateMultipartUpload(ctx context.Context, in s3response.CreateMultipartUploadInput) (s3response.InitiateMultipartUploadResult, error) {
	return serve(ctx, b, &in, (*call).createUpload)
}

func (b *backend) UploadPart(ctx context.Context, in *s3.UploadPartInput) (*s3.UploadPartOutput, error) {
	return serve(ctx, b, in, (*call).uploadPart)
}

func (b *backend) UploadPartCopy(ctx context.Context, in *s3.UploadPartCopyInput) (s3response.CopyPartResult, error) {
	return serve(ctx, b, in, (*call).copyPart)
}

func (b *backend) CompleteMultipartUpload(ctx context.Context, in *s3.CompleteMultipartUploadInput) (s3response.CompleteMultipartUploadResult, string, error) {
	out, err := serve(ctx, b, in, (*call).completeListed)
	return out, "", err
}

func (b *backend) AbortMultipartUpload(ctx context.Context, in *s3.AbortMultipartUploadInput) error {
	return perform(ctx, b, in, (*call).abortUpload)
}

func (b *backend) ListParts(ctx context.Context, in *s3.ListPartsInput) (s3response.ListPartsResult, error) {
	return serve(ctx, b, in, (*call).listParts)
}

func (b *backend) ListMultipartUploads(ctx context.Context, in *s3.ListMultipartUploadsInput) (s3response.ListMultipartUploadsResult, error) {
	return serve(ctx, b, in, (*call).listUploads)
}

// The gateway asks these of every request. No bucket has such settings.

func (b *backend) GetBucketAcl(ctx context.Context, in *s3.GetBucketAclInput) ([]byte, error) {
	return serve(ctx, b, *in.Bucket, (*call).bucketACL)
}

func (b *backend) GetBucketVersioning(context.Context, string) (s3response.GetBucketVersioningOutput, error) {
	return s3response.GetBucketVersioningOutput{}, nil
}

func (b *backend) GetBucketPolicy(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchBucketPolicy)
}

func (b *backend) GetBucketCors(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchCORSConfiguration)
}

func (b *backend) GetObjectLockConfiguration(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
}
