package access_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/coppicefs/coppice/internal/frontend/s3api"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// The endpoint bounds the XML that the gateway reads whole, and tells that from an object by the request's path.
// It must read the path as the gateway does, or a token with no rights can have it hold a body of any size.
func TestNoSpellingOfAPathLetsS3ReadADocumentOfAnySize(t *testing.T) {
	known.Bug(t)
	l := newLab(t)
	l.prepare("mkdir /own")
	endpoint := *l.endpoint()(nil).Options().BaseEndpoint
	token := l.credential("r:/nothing", 0)
	key := aws.Credentials{AccessKeyID: token.GetToken().GetId(), SecretAccessKey: token.GetSecret()}

	for _, request := range []string{"POST /own/f?uploadId=1", "POST /own%2Ff?uploadId=1", "PUT /own//"} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
		l.ok(err)
		l.ok(conn.SetDeadline(time.Now().Add(30 * time.Second)))
		send := func(request string, length int64) {
			const payload = "UNSIGNED-PAYLOAD"
			method, target, _ := strings.Cut(request, " ")
			plain, err := url.PathUnescape(target)
			l.ok(err)
			r, err := http.NewRequest(method, endpoint+plain, nil)
			l.ok(err)
			r.ContentLength = length
			r.Header.Set("X-Amz-Content-Sha256", payload)
			l.ok(v4.NewSigner().SignHTTP(l.Context(), key, r, payload, "s3", s3api.DefaultRegion, time.Now()))
			var head strings.Builder
			fmt.Fprintf(&head, "%s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", request, r.Host, length)
			l.ok(r.Header.Write(&head))
			l.ok(failure(io.WriteString(conn, head.String()+"\r\n")))
		}
		send("HEAD /own", 0) // The connection has now shown a signature.
		_, err = http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
		l.ok(err)

		const enough = 128 << 20
		send(request, 4<<30)
		taken := 0
		for piece := make([]byte, 1<<20); taken < enough && err == nil; taken += len(piece) {
			_, err = conn.Write(piece)
		}
		if err == nil {
			t.Errorf("%s: the endpoint has taken %d MiB of a document of 4 GiB, and reads on", request, taken>>20)
		}
		conn.Close()
	}
}
