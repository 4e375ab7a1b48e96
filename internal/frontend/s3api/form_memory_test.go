package s3api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// One presigned link gets a connection out of the lobby, and so does anybody's request through the same proxy.
// A form's fields are held in memory before its signature is looked at, so they need a bound of their own.
func TestAnUnsignedFormIsNotReadWithoutBoundOnAnAdmittedConnection(t *testing.T) {
	known.Bug(t)
	const tooMuch = 256 << 20
	r := newRig(t)
	must(r.put("file", "public"))
	link := must(s3.NewPresignClient(r.Client).PresignGetObject(r.ctx(), &s3.GetObjectInput{Bucket: bucket, Key: new("file")})).URL
	get := must(http.NewRequest(http.MethodGet, link, nil))
	conn := must(net.Dial("tcp", get.Host))
	defer conn.Close()
	must(0, get.Write(conn))
	response := must(http.ReadResponse(bufio.NewReader(conn), get))
	r.expect("the link", string(must(io.ReadAll(response.Body))), "public")

	must(0, conn.SetWriteDeadline(time.Now().Add(time.Minute)))
	must(fmt.Fprintf(conn, "POST /runs HTTP/1.1\r\nHost: %s\r\nContent-Type: multipart/form-data; boundary=x\r\nContent-Length: %d\r\n\r\n"+
		"--x\r\nContent-Disposition: form-data; name=\"key\"\r\n\r\n", get.Host, 1<<30))
	block := strings.Repeat("a", 1<<20)
	for sent := 0; sent < tooMuch; sent += len(block) {
		if _, err := io.WriteString(conn, block); err != nil {
			return
		}
	}
	t.Errorf("the endpoint has taken %d MiB of one field of an unsigned form, and waits for more", tooMuch>>20)
}
