package access_test

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/console"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The console runs inside a server. A download that its browser does not take must not keep
// memory of its own, least of all after its session has been pushed out. It measures the heap, so it runs alone.
func TestStalledDownloadsFromTheConsoleCannotTakeAServersMemory(t *testing.T) {
	l := lab{t, &shared{cluster: servertest.Start(t, 1, servertest.WithKeys(t))}}
	l.admin = l.cluster.Client()
	data := make([]byte, 48<<20)
	_, _ = rand.Read(data)
	l.ok(failure(l.admin.PutFrom(l.Context(), "/reads.bam", bytes.NewReader(data), client.PutOptions{})))
	reader := l.credential("r:/reads.bam", 0)

	pages := console.New(console.Config{Client: l.cluster.Config("")})
	site := httptest.NewServer(pages)
	t.Cleanup(func() { site.CloseClientConnections(); site.Close(); pages.Close() })
	heap := func() int64 {
		runtime.GC()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before := heap()

	const downloads, bound = 20, 256 << 20 // That is more sessions than a token may have, and half the default of --token-memory.
	for i := range downloads {
		jar, _ := cookiejar.New(nil)
		browser := &http.Client{
			Jar: jar, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
			Transport: &http.Transport{ResponseHeaderTimeout: time.Minute},
		}
		signedIn, err := browser.PostForm(site.URL, url.Values{"token": {reader.Bearer()}})
		if err != nil {
			continue
		}
		signedIn.Body.Close()
		home := signedIn.Header.Get("Location")
		if !strings.HasPrefix(home, "/s/") {
			continue // A refusal is a bound too.
		}
		if download, err := browser.Get(site.URL + home + "download?path=/reads.bam"); err == nil {
			defer download.Body.Close()
		}
		time.Sleep(150 * time.Millisecond) // This gives it time to read ahead.
		if grown := heap() - before; grown > bound {
			t.Fatalf("after %d downloads that it does not read, one token makes the server hold %d MiB, and is charged for %d bytes",
				i+1, grown>>20, l.usage(reader.GetToken().GetName()).GetMemoryBytes())
		}
	}
}
