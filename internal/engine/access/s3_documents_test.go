package access_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/s3api"
)

// stallDocument makes one whole request, so that its connection has shown a signature. Then it begins a request whose XML never ends.
func (l lab) stallDocument(endpoint string, c *api.Credential) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
	l.ok(err)
	l.Cleanup(func() { conn.Close() })
	send := func(method, target string, length int64) {
		const payload = "UNSIGNED-PAYLOAD"
		r, err := http.NewRequest(method, endpoint+target, nil)
		l.ok(err)
		r.ContentLength = length
		r.Header.Set("X-Amz-Content-Sha256", payload)
		key := aws.Credentials{AccessKeyID: c.GetToken().GetId(), SecretAccessKey: c.GetSecret()}
		l.ok(v4.NewSigner().SignHTTP(l.Context(), key, r, payload, "s3", s3api.DefaultRegion, time.Now()))
		var head strings.Builder
		fmt.Fprintf(&head, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", method, target, r.Host, length)
		l.ok(r.Header.Write(&head))
		_, _ = io.WriteString(conn, head.String()+"\r\n") // The endpoint may have hung up.
	}
	send(http.MethodHead, "/own", 0)
	l.ok(conn.SetReadDeadline(time.Now().Add(time.Minute)))
	head, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
	l.ok(err)
	if head.Close { // The token is at its share already.
		conn, err = net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
		l.ok(err)
		l.ok(conn.SetReadDeadline(time.Now().Add(time.Minute)))
	}
	send(http.MethodPost, "/own/f?uploadId=1", 1<<20)
	_, _ = conn.Write(make([]byte, 9<<10))
	return conn
}

// A request counts against its token while its XML is on its way, so a token's stalled requests end at its share.
func TestStalledDocumentsCannotTakeTheS3EndpointFromOtherTokens(t *testing.T) {
	const share, stalled = 40, 60
	l := newLab(t)
	l.prepare("mkdir /own; mkdir /other")
	clientOf := l.endpointWithShare(share)
	abuser, other := l.credential("r:/own", 0), clientOf(l.credential("r:/other", 0))
	statuses := make(chan int, stalled)
	for range stalled {
		conn := l.stallDocument(*other.Options().BaseEndpoint, abuser)
		go func() {
			status := 0
			if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				status = answer.StatusCode
			}
			statuses <- status
		}()
	}
	for range stalled - share {
		if status := <-statuses; status != http.StatusServiceUnavailable {
			t.Fatalf("a request beyond the token's share was not told to slow down, but got %d", status)
		}
	}
	if _, err := other.ListObjectsV2(l.Context(), &s3.ListObjectsV2Input{Bucket: new("other")}); err != nil {
		t.Errorf("one token has all the endpoint's requests, and another is told: %v", err)
	}
}

func TestAStalledDocumentEndsWithItsToken(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /own")
	abuser := l.credential("r:/own", 0)
	conn := l.stallDocument(*l.endpoint()(nil).Options().BaseEndpoint, abuser)
	endings["revoked"](l, abuser)

	const patience = 40 * time.Second
	l.ok(conn.SetReadDeadline(time.Now().Add(patience)))
	if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the request is still under way %v after its token was revoked", patience)
	}
}
