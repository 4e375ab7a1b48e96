package clustertest

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// oneObject answers every request with the same object, whose ETag is its MD5, as it is on S3 after a plain PUT.
type oneObject struct {
	data    []byte
	etag    string
	damaged atomic.Bool

	garbling atomic.Bool // Each answer has another byte wrong.
	answers  atomic.Int64
}

func (o *oneObject) RoundTrip(r *http.Request) (*http.Response, error) {
	data := bytes.Clone(o.data)
	if o.damaged.Load() {
		data[1000] ^= 1
	}
	answer := &recordedAnswer{header: http.Header{"Etag": {`"` + o.etag + `"`}}}
	http.ServeContent(answer, r, "", time.Time{}, bytes.NewReader(data))
	if o.garbling.Load() {
		answer.Bytes()[o.answers.Add(1)%int64(answer.Len())] ^= 1
	}
	return &http.Response{
		Request: r, StatusCode: answer.status, Header: answer.header, ContentLength: int64(answer.Len()), Body: io.NopCloser(answer),
	}, nil
}

type recordedAnswer struct {
	bytes.Buffer
	header http.Header
	status int
}

func (a *recordedAnswer) Header() http.Header    { return a.header }
func (a *recordedAnswer) WriteHeader(status int) { a.status = status }

// The object comes in one GET, so there is a hash to check it against.
func TestDamagedBytesOfAnImportedObjectAreNeitherReturnedNorCached(t *testing.T) {
	ctx, want := t.Context(), random(100_000)
	sum := md5.Sum(want)
	object := &oneObject{data: want, etag: hex.EncodeToString(sum[:])}
	cache, err := client.OpenDiskCache(filepath.Join(t.TempDir(), "cache"), 16<<20)
	ok(t, err)
	defer cache.Close()
	config := servertest.Start(t, 1).Config("")
	config.DiskCache, config.HTTPClient = cache, &http.Client{Transport: object}
	c, err := client.Dial(ctx, config)
	ok(t, err)
	defer c.Close()
	reference := &client.Reference{Bucket: "archive", Key: "reads.fq", Size: uint64(len(want)), Etag: object.etag}
	_, err = c.PutReference(ctx, "/reads.fq", reference, client.PutOptions{})
	ok(t, err)

	object.damaged.Store(true)
	if got, _, err := c.ReadFile(within(t, 10*time.Second), "/reads.fq"); err == nil && !bytes.Equal(got, want) {
		t.Error("while the store flips a bit, a read returns wrong bytes and no error")
	}
	time.Sleep(time.Second) // The cache is written in the background. If it is slower, the test only proves less.
	object.damaged.Store(false)
	got, _, err := c.ReadFile(ctx, "/reads.fq")
	ok(t, err)
	if !bytes.Equal(got, want) {
		t.Error("the store is sound again, and the cache still gives the wrong bytes")
	}
}

func TestDamageToAnImportedObjectThatComesInRangesFailsTheRead(t *testing.T) {
	ctx, want := t.Context(), random(20<<20+17)
	sum := md5.Sum(want)
	object := &oneObject{data: want, etag: hex.EncodeToString(sum[:])}
	config := servertest.Start(t, 1).Config("")
	config.HTTPClient = &http.Client{Transport: object}
	c, err := client.Dial(ctx, config)
	ok(t, err)
	defer c.Close()
	reference := &client.Reference{Bucket: "archive", Key: "reads.fq", Size: uint64(len(want)), Etag: object.etag}
	_, err = c.PutReference(ctx, "/reads.fq", reference, client.PutOptions{})
	ok(t, err)
	if got, _, err := c.ReadFile(ctx, "/reads.fq"); err != nil || !bytes.Equal(got, want) {
		t.Fatal("the sound object is not read as it is:", err)
	}

	object.damaged.Store(true)
	if _, _, err := c.ReadFile(ctx, "/reads.fq"); !errors.Is(err, client.ErrCorrupt) {
		t.Error("reading all of an object that has rotted gave", err)
	}
	again, err := c.Open(ctx, "/reads.fq")
	ok(t, err)
	defer again.Close()
	if _, err := again.ReadAt(make([]byte, 17), 20<<20); !errors.Is(err, client.ErrCorrupt) {
		t.Error("reading only the end of an object that is known to have rotted gave", err)
	}
	object.damaged.Store(false)
	if got, _, err := c.ReadFile(ctx, "/reads.fq"); err != nil || !bytes.Equal(got, want) {
		t.Fatal("the mended object is not read as it is:", err)
	}

	object.garbling.Store(true)
	file, err := c.Open(ctx, "/reads.fq")
	ok(t, err)
	defer file.Close()
	if _, err := file.ReadAt(make([]byte, 1000), 9<<20); !errors.Is(err, client.ErrCorrupt) {
		t.Error("reading a range that is damaged on the way gave", err)
	}
}
