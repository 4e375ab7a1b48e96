package sockettest

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A dialect stands before the fake store, and answers as some real store does.
type dialect func(w http.ResponseWriter, r *http.Request, store http.Handler)

func (d dialect) start(t *testing.T, serve func(http.Handler) *httptest.Server) (objstore.S3Config, *httptest.Server) {
	cfg := fakestoretest.Start(t, fakestore.Calm()).Config
	target, err := url.Parse(cfg.Endpoints[0])
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	front := serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		d(w, r, proxy)
	}))
	t.Cleanup(front.Close)
	cfg.Endpoints = []string{front.URL}
	return cfg, front
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>its own words</Message></Error>", code)
}

func refusing(status int, code string, when func(*http.Request) bool) dialect {
	return func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if when(r) {
			refuse(w, status, code)
			return
		}
		store.ServeHTTP(w, r)
	}
}

// accepting takes the requests that it selects without a look at them.
func accepting(when func(*http.Request) bool) dialect {
	return func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if !when(r) {
			store.ServeHTTP(w, r)
		}
	}
}

func signed(r *http.Request, method string) bool {
	return r.Method == method && r.URL.Query().Has("X-Amz-Signature")
}

func TestDialects(t *testing.T) {
	lacksMD5 := func(r *http.Request) bool { return r.Header.Get("Content-Md5") == "" }
	hasChecksum := func(r *http.Request) bool { return r.Header.Get("X-Amz-Checksum-Sha256") != "" }
	for name, c := range map[string]struct {
		dialect
		want    objstore.Traits
		refused string
	}{
		"Google's front end rewrites Accept-Encoding": {dialect: func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			r.Header.Add("Accept-Encoding", "gzip(gfe)")
			store.ServeHTTP(w, r)
		}},
		"a batch delete needs an MD5": {dialect: refusing(400, "MissingContentMD5", func(r *http.Request) bool {
			return r.Method == http.MethodPost && lacksMD5(r)
		})},
		"Object Lock needs a checksum": {dialect: refusing(400, "InvalidRequest", func(r *http.Request) bool {
			return r.Method == http.MethodPut && lacksMD5(r) && !hasChecksum(r)
		})},
		"checksum headers are not known": {dialect: refusing(501, "NotImplemented", hasChecksum)},
		"only an MD5 is checked": {dialect: accepting(func(r *http.Request) bool {
			return signed(r, http.MethodPut) && lacksMD5(r)
		})},
		"nothing is checked": {
			dialect: accepting(func(r *http.Request) bool { return signed(r, http.MethodPut) }),
			want:    objstore.Traits{TakesWrongBodies: true, TakesUnsignedHeaders: true},
		},
		"unsigned headers are taken": {
			dialect: accepting(func(r *http.Request) bool { return r.Header.Get("X-Amz-Meta-Unsigned") != "" }),
			want:    objstore.Traits{TakesUnsignedHeaders: true},
		},
		"versions are kept": {want: objstore.Traits{Versioned: true}, dialect: func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			w.Header().Set("X-Amz-Version-Id", "3sL4kqtJ")
			store.ServeHTTP(w, r)
		}},
		"no signed PUT is taken": {refused: "a signed PUT", dialect: refusing(403, "SignatureDoesNotMatch", func(r *http.Request) bool {
			return signed(r, http.MethodPut)
		})},
		"no signed GET is taken": {refused: "a signed GET", dialect: refusing(403, "AccessDenied", func(r *http.Request) bool {
			return signed(r, http.MethodGet)
		})},
		"deletes meet a code that is not known": {refused: "collection", dialect: refusing(400, "SomethingNew", func(r *http.Request) bool {
			return r.Method == http.MethodPost
		})},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg, _ := c.start(t, httptest.NewServer)
			store := fakestoretest.Open(t, cfg)
			traits, err := store.Probe(t.Context())
			if c.refused != "" {
				said := fmt.Sprint(err)
				if !errors.Is(err, objstore.ErrRefused) || !strings.Contains(said, c.refused) ||
					!strings.Contains(said, "its own words") {
					t.Errorf("the probe ended with %v", err)
				}
				return
			}
			if err != nil || traits != c.want {
				t.Errorf("the probe found %+v, %v; want %+v", traits, err, c.want)
			}
			for object, err := range objstore.Retry(store).List(t.Context(), "", "") {
				t.Errorf("it has left %q (%v)", object.Key, err)
			}
		})
	}
}

func TestTheUsualSettingsOfTheSDKAreHeeded(t *testing.T) {
	cfg, front := refusing(400, "AuthorizationHeaderMalformed", func(r *http.Request) bool {
		return !strings.Contains(r.Header.Get("Authorization"), "/eu-north-1/")
	}).start(t, httptest.NewTLSServer)
	dir := t.TempDir()
	bundle := filepath.Join(dir, "bundle.pem")
	if err := os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: front.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range map[string]string{
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": dir + "/none", "AWS_SHARED_CREDENTIALS_FILE": dir + "/none",
		"AWS_ACCESS_KEY_ID": cfg.AccessKey, "AWS_SECRET_ACCESS_KEY": cfg.SecretKey,
		"AWS_REGION": "eu-north-1", "AWS_CA_BUNDLE": bundle, "AWS_ENDPOINT_URL": front.URL,
	} {
		t.Setenv(name, value)
	}
	cfg.Region = "eu-north-1"
	for _, given := range []objstore.S3Config{{Bucket: cfg.Bucket}, cfg} {
		store := fakestoretest.Open(t, given)
		if got := store.Endpoints(); len(got) != 1 || got[0] != front.URL {
			t.Fatalf("the endpoints are %q", got)
		}
		if err := store.Put(t.Context(), "key", []byte("data")); err != nil {
			t.Error(err)
		}
	}

	// Signing sends nothing.
	t.Setenv("AWS_ENDPOINT_URL", "")
	t.Setenv("AWS_USE_FIPS_ENDPOINT", "true")
	get, err := fakestoretest.Open(t, objstore.S3Config{Bucket: "lab", Region: "us-east-2"}).
		SignGet(t.Context(), "key", objstore.Range{})
	if !strings.HasPrefix(get.URL, "https://lab.s3-fips.us-east-2.amazonaws.com/key?") {
		t.Errorf("with FIPS, the URL is %s (%v)", get.URL, err)
	}
}

// Commands do not probe, and some stores check nothing else.
func TestAPutHasAnMD5UntilAProbeHasShownThatItNeedsNone(t *testing.T) {
	var withMD5 atomic.Bool
	cfg, _ := dialect(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		withMD5.Store(r.Header.Get("Content-Md5") != "")
		store.ServeHTTP(w, r)
	}).start(t, httptest.NewServer)
	store := fakestoretest.Open(t, cfg)
	for _, want := range []bool{true, false} {
		if err := store.Put(t.Context(), "key", []byte("body")); err != nil || withMD5.Load() != want {
			t.Errorf("a PUT gave %v, and had an MD5: %v", err, withMD5.Load())
		}
		if _, err := store.Probe(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}
