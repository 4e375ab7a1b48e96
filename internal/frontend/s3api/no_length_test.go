package s3api

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// HTTP gives such a request no body, though its sender may go on to write one.
func TestAPutThatStatesNoLengthIsRefused(t *testing.T) {
	r := newRig(t)
	must(r.put("file", "months of work"))
	link := must(url.Parse(must(s3.NewPresignClient(r.Client).PresignPutObject(r.ctx(), &s3.PutObjectInput{Bucket: bucket, Key: new("file")})).URL))
	put := func(header string) string {
		conn := must(new(net.Dialer).DialContext(r.ctx(), "tcp", link.Host))
		defer conn.Close()
		must(fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: %s\r\n%s\r\n\r\n", link.RequestURI(), link.Host, header))
		response := must(http.ReadResponse(bufio.NewReader(conn), nil))
		defer response.Body.Close()
		return response.Status
	}
	r.expect("no length", put("X-Content-Length: 0"), "411 Length Required")
	r.expect("the object", r.get("file"), "months of work")
	r.expect("a length of 0", put("content-LENGTH:0"), "200 OK")
	r.expect("the emptied object", r.get("file"), "")
}
