package clustertest

import (
	"bytes"
	"errors"
	"io"
	"net/url"
	"testing"
	"testing/iotest"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// Only io.EOF itself is the end of a reader. An error that wraps it, as that of an HTTP request on a dropped connection does, is a failure.
func TestASourceThatFailsWithAWrappedEOFMakesNoFile(t *testing.T) {
	known.Bug(t)
	c := start(t)
	broken := &url.Error{Op: "Get", URL: "http://sequencer/lane2", Err: io.EOF}
	source := io.MultiReader(bytes.NewReader(random(300_000)), iotest.ErrReader(broken))
	_, err := c.PutFrom(t.Context(), "/f", source, client.PutOptions{})
	if info, statErr := c.Stat(t.Context(), "/f"); err == nil || statErr == nil {
		t.Fatalf("the source failed with %q, but PutFrom returned %v and made a file of %d bytes", broken, err, info.GetSize())
	}
}

// verifyingReader reports a bad checksum once, together with its last bytes.
type verifyingReader struct{ rest *bytes.Reader }

var errBadChecksum = errors.New("the checksum does not match")

func (v verifyingReader) Read(p []byte) (int, error) {
	n, err := v.rest.Read(p)
	if n > 0 && v.rest.Len() == 0 {
		return n, errBadChecksum
	}
	return n, err
}

func TestASourceThatFailsWithItsLastBytesMakesNoFile(t *testing.T) {
	known.Bug(t)
	c := start(t)
	for _, size := range []int{1<<20 - 1, 1 << 20} {
		_, err := c.PutFrom(t.Context(), "/f", verifyingReader{bytes.NewReader(random(size))}, client.PutOptions{Replace: true})
		if !errors.Is(err, errBadChecksum) {
			t.Errorf("a source of %d bytes failed, but PutFrom returned %v", size, err)
		}
	}
}
