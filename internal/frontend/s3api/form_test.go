package s3api

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
)

// The HTTP server would spool a form of any size to a temporary file before anyone looked at its signature.
func TestAStrangersFormIsRefusedUnread(t *testing.T) {
	conn := must(net.Dial("tcp", strings.TrimPrefix(start(t, OneKey{AccessKey: "id", SecretKey: "secret"}), "http://"))).(*net.TCPConn)
	defer conn.Close()
	must(fmt.Fprintf(conn, "PUT /bucket/key HTTP/1.1\r\nHost: s3\r\nContent-Type: multipart/form-data; boundary=x\r\nContent-Length: %d\r\n\r\n"+
		"--x\r\nContent-Disposition: form-data; name=a; filename=a\r\n\r\n%s", 1<<40, strings.Repeat("x", 8<<10)))
	_ = conn.CloseWrite() // a server that reads on finds the form broken
	response := must(http.ReadResponse(bufio.NewReader(conn), nil))
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden {
		t.Errorf("got %s", response.Status)
	}
}
