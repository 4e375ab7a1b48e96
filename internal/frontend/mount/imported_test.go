//go:build linux

package mount

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// zeroObject answers every request with an object of zeros, whose ETag is its MD5.
type zeroObject struct{ rotted atomic.Bool }

const zeroObjectSize = 20 << 20

func (*zeroObject) etag() string { return fmt.Sprintf("%x", md5.Sum(make([]byte, zeroObjectSize))) }

func (o *zeroObject) RoundTrip(r *http.Request) (*http.Response, error) {
	data := make([]byte, zeroObjectSize)
	if o.rotted.Load() {
		data[len(data)/2] = 1
	}
	answer := httptest.NewRecorder()
	answer.Header().Set("Etag", `"`+o.etag()+`"`)
	http.ServeContent(answer, r, "", time.Time{}, bytes.NewReader(data))
	return answer.Result(), nil
}

func TestTheKernelsPagesDoNotHideDamageToAnImportedFile(t *testing.T) {
	r, object := newRig(t), new(zeroObject)
	config := r.cluster.Config("")
	config.HTTPClient = &http.Client{Transport: object}
	c, err := client.Dial(t.Context(), config)
	r.ok(err)
	t.Cleanup(func() { c.Close() })
	m := r.mount(Config{Client: c})
	reference := &api.Reference{Bucket: "archive", Key: "f", Size: zeroObjectSize, Etag: object.etag()}
	r.committed(r.other.PutReference(t.Context(), "/f", reference, client.PutOptions{}))
	readAll := func() ([]byte, error) {
		r.awaitReleases(m)
		return os.ReadFile(m.at("f"))
	}

	object.rotted.Store(true)
	header := r.openToRead(m.at("f"))
	_, err = header.Read(make([]byte, 64<<10))
	r.ok(errors.Join(err, header.Close()))
	_, err = readAll()
	r.fails(err, syscall.EIO)

	object.rotted.Store(false)
	got, err := readAll()
	r.ok(err)
	if !bytes.Equal(got, make([]byte, zeroObjectSize)) {
		t.Error("the store is sound again, and the mount still gives the wrong bytes")
	}
}
