package access_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// The gateway holds the fields of a form in memory until it comes to their signature. Only the
// limits on strangers bound that, and those are lifted once a connection has fetched a signed link.
func TestWhoeverHasALinkCannotMakeS3HoldAFormOfAnySize(t *testing.T) {
	known.Bug(t)
	l := newLab(t)
	l.prepare("mkdir /own; put /own/report x")
	owner := l.endpoint()(l.credential("r:/own", 0))
	signed, err := s3.NewPresignClient(owner).PresignGetObject(l.Context(), &s3.GetObjectInput{Bucket: new("own"), Key: new("report")})
	l.ok(err)

	// From here on no token is used.
	link, err := url.Parse(signed.URL)
	l.ok(err)
	conn, err := net.Dial("tcp", link.Host)
	l.ok(err)
	defer conn.Close()
	l.ok(conn.SetDeadline(time.Now().Add(30 * time.Second)))
	l.ok(failure(fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", link.RequestURI(), link.Host)))
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	l.ok(err)
	l.ok(failure(io.Copy(io.Discard, answer.Body)))

	_, err = fmt.Fprintf(conn, "POST /own HTTP/1.1\r\nHost: %s\r\nContent-Type: multipart/form-data; boundary=x\r\nContent-Length: %d\r\n\r\n"+
		"--x\r\nContent-Disposition: form-data; name=key\r\n\r\n", link.Host, int64(4)<<30)
	const enough = 128 << 20
	taken := 0
	for piece := bytes.Repeat([]byte("k"), 1<<20); taken < enough && err == nil; taken += len(piece) {
		_, err = conn.Write(piece)
	}
	if err == nil {
		t.Errorf("the endpoint has taken %d MiB of one field of an unsigned form, and reads on", taken>>20)
	}
}
