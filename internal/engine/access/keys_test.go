package access

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

func TestSaveAndLoad(t *testing.T) {
	dir, keys := t.TempDir(), NewKeys()
	if err := keys.Save(dir); err != nil {
		t.Fatal(err)
	}
	if err := NewKeys().Save(dir); !errors.Is(err, fs.ErrExist) {
		t.Errorf("saving over keys: %v", err)
	}
	loaded, err := LoadKeys(dir)
	if err != nil {
		t.Fatal(err)
	}
	token, _ := os.ReadFile(filepath.Join(dir, TokenFile))
	if _, genuine := loaded.verify(strings.TrimSpace(string(token))); !genuine || !loaded.authorities[0].certificate.Equal(keys.authorities[0].certificate) {
		t.Error("other keys came back")
	}
	if ca, _ := os.ReadFile(filepath.Join(dir, CAFile)); strings.Contains(string(ca), "KEY-") {
		t.Error("the clients' file holds a key")
	}
	if text := fmt.Sprintf("%v %+v", keys, keys); text != "keys keys" {
		t.Errorf("keys print as %s", text)
	}
	if _ = os.Chmod(filepath.Join(dir, KeyFile), 0o644); must(os.Stat(filepath.Join(dir, KeyFile))).Mode().Perm() == 0o644 {
		if _, err := LoadKeys(dir); err == nil {
			t.Error("keys that everyone can read were loaded")
		}
	}
}

func TestLoopbackOnly(t *testing.T) {
	handler := LoopbackOnly(http.NotFoundHandler())
	for route, open := range map[string]bool{
		"127.0.0.1:9 127.0.0.1:80": true, "[::1]:9 localhost:80": true,
		"10.0.0.1:9 127.0.0.1:80": false, "10.0.0.1:9 10.0.0.2:80": false, "127.0.0.1:9 rebound.example:80": false,
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/debug/pprof/cmdline", nil)
		r.RemoteAddr, r.Host, _ = strings.Cut(route, " ")
		if handler.ServeHTTP(w, r); (w.Code != http.StatusForbidden) != open {
			t.Errorf("from and to %s: status %d", route, w.Code)
		}
	}
}

func FuzzKeys(f *testing.F) {
	dir := f.TempDir()
	if err := NewKeys().Save(dir); err != nil {
		f.Fatal(err)
	}
	f.Add(must(os.ReadFile(filepath.Join(dir, KeyFile))))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if keys, ok := decodeKeys(data); ok && keys.First().GetSecret() == "" {
			t.Error("keys that were accepted do not work")
		}
	})
}

func FuzzBearer(f *testing.F) {
	keys := &Keys{tokenKeys: []tokenKey{make(tokenKey, tokenKeySize)}}
	f.Add(keys.First().Bearer())
	f.Add("-AAAAAAAAAAAA:")
	f.Fuzz(func(t *testing.T, bearer string) {
		if _, genuine := keys.verify(bearer); genuine != (bearer == keys.First().Bearer()) {
			t.Errorf("%q: genuine is %v", bearer, genuine)
		}
	})
}

// still is a tree that stays at one version, with an empty catalog.
type still struct {
	Tree
	state commitlog.State
}

func (s *still) Current() *commitlog.State { return &s.state }
func (s *still) Catalog(context.Context, *commitlog.State) catalog.Catalog {
	return catalog.Open(nil, s.state.Catalog)
}

// BenchmarkCheck is what a session adds to a request, for a token with four grants and an expiry.
func BenchmarkCheck(b *testing.B) {
	const path = "/projects/liver/runs/0042/samples/0007/align/lane3/task-000123/attempt-1/out/reads.bam"
	token := &api.Token{Name: "liver", ExpiresMs: time.Now().Add(time.Hour).UnixMilli()}
	for _, prefix := range []string{"/reference", "/inputs", "/projects/lung", "/projects/liver"} {
		token.Grants = append(token.Grants, &api.Grant{Path: prefix, Read: true, Write: true})
	}
	p := &Pass{rights: rights{token}, gate: NewGate(nil, new(still), time.Now)}
	w := &api.Write{Client: make([]byte, api.ClientSize), Ops: []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Path: path}}}}}
	req := &api.Request{Request: &api.Request_Write{Write: w}}
	b.ReportAllocs()
	for ctx := b.Context(); b.Loop(); {
		denial := p.Request(ctx, req)
		planned := plan.Of(w.GetOps())
		if _, err := p.Write(w, planned.Steps); denial != nil || err != nil || p.ForCommitter(&planned) != nil || p.live(ctx) != nil {
			b.Fatal(denial, err)
		}
	}
}
