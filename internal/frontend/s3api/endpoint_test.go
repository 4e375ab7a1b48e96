package s3api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

var bucket = new("runs")

// rig is a tree with one bucket, and an S3 client of an endpoint on it.
type rig struct {
	*s3.Client
	t       *testing.T
	cluster *servertest.Cluster
	tree    *client.Client
}

func newRig(t *testing.T, options ...servertest.Option) *rig {
	t.Parallel()
	r := &rig{t: t, cluster: servertest.Start(t, 1, options...)}
	r.tree = r.cluster.Client()
	must(r.tree.Mkdir(t.Context(), "/runs", client.MkdirOptions{}))
	return r.another()
}

// another returns a rig on a new endpoint of the same tree.
func (r rig) another() *rig {
	config := r.cluster.Config(r.cluster.Admin)
	config.Budget = client.NewBudget(8 << 20) // This is what --memory 16 gives, so transfers have to wait for room.
	tree := must(client.Dial(r.t.Context(), config))
	r.t.Cleanup(func() { _ = tree.Close() })
	r.Client = dial(start(r.t, OneKey{"id", "secret", tree}), "id", "secret")
	return &r
}

func start(t testing.TB, keys Keyring) (url string) {
	return startWith(t, Config{Keys: keys})
}

func startWith(t testing.TB, config Config) (url string) {
	config.Listen = "127.0.0.1:0"
	url, _ = serveUntilStopped(t, config)
	return url
}

func serveUntilStopped(t testing.TB, config Config) (url string, stop func()) {
	ready, done := make(chan string, 1), make(chan error, 1)
	ctx, cancel := context.WithCancel(t.Context())
	config.Ready = func(a string) { ready <- a }
	go func() { done <- Serve(ctx, config) }()
	select {
	case err := <-done:
		t.Fatal(err)
	case url = <-ready:
	}
	stop = sync.OnceFunc(func() {
		cancel()
		must(0, <-done)
	})
	t.Cleanup(stop)
	return "http://" + url, stop
}

func TestAConnectionThatIsNeverUsedDoesNotFailTheShutdown(t *testing.T) {
	t.Parallel()
	tree := servertest.Start(t, 1).Client()
	var unused net.Conn
	t.Cleanup(func() { _ = unused.Close() }) // after the endpoint's
	url := start(t, OneKey{"id", "secret", tree})
	unused = must(net.Dial("tcp", strings.TrimPrefix(url, "http://")))
	must(dial(url, "id", "secret").ListBuckets(t.Context(), nil)) // by now it has been accepted
}

func dial(url, id, secret string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &url, UsePathStyle: true, Region: DefaultRegion, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(id, secret, ""),
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// code returns the S3 code of a call's error, or "" if it succeeded.
func code[T any](_ T, err error) string {
	if e, ok := errors.AsType[smithy.APIError](err); ok {
		return e.ErrorCode()
	}
	if err != nil {
		return err.Error()
	}
	return ""
}

func (r *rig) ctx() context.Context { return r.t.Context() }

func (r *rig) expect(what, got, want string) {
	r.t.Helper()
	if got != want {
		r.t.Errorf("%s: got %.200q, want %.200q", what, got, want)
	}
}

func (r *rig) put(key, body string) (*s3.PutObjectOutput, error) {
	return r.PutObject(r.ctx(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader([]byte(body))})
}

func (r *rig) delete(key string) (*s3.DeleteObjectOutput, error) {
	return r.DeleteObject(r.ctx(), &s3.DeleteObjectInput{Bucket: bucket, Key: &key})
}

func (r *rig) head(key string) (*s3.HeadObjectOutput, error) {
	return r.HeadObject(r.ctx(), &s3.HeadObjectInput{Bucket: bucket, Key: &key})
}

// get returns the body of an object, or the code of the refusal.
func (r *rig) get(key string) string { return r.fetch(&s3.GetObjectInput{Bucket: bucket, Key: &key}) }

func (r *rig) fetch(in *s3.GetObjectInput) string {
	out, err := r.GetObject(r.ctx(), in)
	if err != nil {
		return code(out, err)
	}
	defer out.Body.Close()
	return string(must(io.ReadAll(out.Body)))
}

// paths returns all that is beneath the bucket in the tree, on one line.
func (r *rig) paths() string {
	var line []byte
	for info, err := range r.tree.Walk(r.ctx(), "/runs") {
		line = append(append(line, must(info, err).Name...), ' ')
	}
	return string(bytes.TrimSpace(line))
}

func (r *rig) trash() string {
	var line []byte
	for item, err := range r.tree.Trash(r.ctx()) {
		line = append(append(line, must(item, err).Path...), ' ')
	}
	return string(bytes.TrimSpace(line))
}

func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 20)}).Read(data)
	return string(data)
}
