package s3api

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

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/client/admin"
)

func TestStalledPutsTakeOnlyTheirTokensShareUntilItIsRevoked(t *testing.T) {
	const share = 10
	g := newGuarded(t)
	g.url = startWith(t, Config{Keys: g.tokens, TokenRequests: share})
	grant := &admin.Grant{Path: "/runs", Read: true, Write: true}
	abuser, other := g.as("abuser", grant), g.as("other", grant)

	ended := make(chan struct{}, share)
	for i := range share {
		signed := must(s3.NewPresignClient(abuser.Client).PresignPutObject(g.ctx(), &s3.PutObjectInput{Bucket: bucket, Key: new("stalled")}))
		conn := must(net.Dial("tcp", strings.TrimPrefix(g.url, "http://")))
		defer conn.Close()
		// The write then ends only once the request has been let in. A lease does not show that, since it may be a spare.
		if err := conn.(*net.TCPConn).SetWriteBuffer(64 << 10); err != nil {
			t.Fatal(err)
		}
		target := must(url.Parse(signed.URL))
		must(fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", http.MethodPut, target.RequestURI(), target.Host, 1<<30, noise(1<<20)))
		go func() {
			_, _ = io.Copy(io.Discard, conn)
			ended <- struct{}{}
		}()
		for len(must(admin.Of(g.tree).Leases(t.Context(), &admin.LeaseFilter{Token: "abuser"}))) <= i {
			time.Sleep(time.Millisecond)
		}
		go trickle(conn)
	}
	g.expect("one more", code(abuser.put("more", "")), "SlowDown")
	must(other.put("large", noise(1<<20)))

	must(admin.Of(g.tree).RevokeToken(t.Context(), "abuser"))
	for range share {
		select {
		case <-ended:
		case <-time.After(3 * time.Minute):
			t.Fatal("a revoked token's PUT goes on")
		}
	}
}

// trickle sends just enough that the body never times out.
func trickle(w io.Writer) {
	for range time.Tick(time.Second) {
		if _, err := w.Write([]byte{0}); err != nil {
			return
		}
	}
}

func TestALargeDocumentCountsAsSeveralRequests(t *testing.T) {
	cs := newCallers(t.Context(), Config{TokenRequests: 10, Keys: OneKey{}})
	leave := must(cs.enter("id", nil, 8))
	if _, err := cs.enter("id", nil, 3); err == nil {
		t.Error("a token has more than its share")
	}
	leave()
	must(cs.enter("id", nil, 64))() // Alone, it may be of any size.
}

// ask sends a request for a link on a new connection, and reads no more than the start of the answer.
func (r *rig) ask(link string) *http.Response {
	request := must(http.NewRequest(http.MethodGet, link, nil))
	conn := must(net.Dial("tcp", request.Host))
	r.t.Cleanup(func() { _ = conn.Close() })
	must(0, request.Write(conn))
	return must(http.ReadResponse(bufio.NewReader(conn), request))
}

func TestIdleConnectionsTakeOnlyTheirTokensShare(t *testing.T) {
	const share = 8
	g := newGuarded(t)
	g.url = startWith(t, Config{Keys: g.tokens, TokenRequests: share})
	must(g.put("file", ""))
	for _, name := range []string{"abuser", "other"} {
		links := s3.NewPresignClient(g.as(name, &admin.Grant{Path: "/runs", Read: true}).Client)
		link, kept := must(links.PresignGetObject(g.ctx(), &s3.GetObjectInput{Bucket: bucket, Key: new("file")})).URL, 0
		for range 2 * share {
			if !g.ask(link).Close {
				kept++
			}
		}
		g.expect("the connections that stay open for "+name, fmt.Sprint(kept), fmt.Sprint(share))
	}
}

func TestARequestCountsUntilItsAnswerIsTaken(t *testing.T) {
	r := newRig(t)
	must(r.put("large", noise(32<<20))) // This is more than the sockets hold.
	r.Client = dial(startWith(t, Config{Keys: OneKey{"id", "secret", r.tree}, TokenRequests: 1}), "id", "secret")
	stalled := r.ask(must(s3.NewPresignClient(r.Client).PresignGetObject(r.ctx(), &s3.GetObjectInput{Bucket: bucket, Key: new("large")})).URL)
	r.expect("another request", r.get("missing"), "SlowDown")
	must(io.Copy(io.Discard, stalled.Body))
	for r.get("missing") != "NoSuchKey" {
		time.Sleep(time.Millisecond)
	}
}
