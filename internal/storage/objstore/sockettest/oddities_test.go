package sockettest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func storeAt(t *testing.T, endpoint string) *objstore.S3 {
	return fakestoretest.Open(t, objstore.S3Config{Endpoints: []string{endpoint}, Bucket: "bucket", AccessKey: "a", SecretKey: "s"})
}

func storeServedBy(t *testing.T, handler http.HandlerFunc) *objstore.S3 {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return storeAt(t, server.URL)
}

func TestAProxysPlain404DoesNotSayThatAnObjectIsMissing(t *testing.T) {
	_, err := storeServedBy(t, http.NotFound).Get(t.Context(), "key", objstore.Range{})
	if err == nil || errors.Is(err, objstore.ErrMissing) || errors.Is(err, objstore.ErrRefused) {
		t.Errorf("the GET gave %v", err)
	}
}

func TestAnObjectMayComeInChunksIfItComesWhole(t *testing.T) {
	store := storeServedBy(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, "body")
		_ = http.NewResponseController(w).Flush()
		if strings.HasSuffix(r.URL.Path, "cut") {
			panic(http.ErrAbortHandler)
		}
	})
	if data, err := store.Get(t.Context(), "whole", objstore.Range{}); err != nil || string(data) != "body" {
		t.Errorf("the whole one gave %q, %v", data, err)
	}
	if data, err := store.Get(t.Context(), "cut", objstore.Range{}); err == nil {
		t.Errorf("the one that was cut short gave %q", data)
	}
}

func TestAHeadThatIsRefusedForItsDateIsSignedAgain(t *testing.T) {
	store := storeServedBy(t, func(w http.ResponseWriter, r *http.Request) {
		now := time.Now().Add(time.Hour)
		w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		w.Header().Set("Etag", "tag")
		if signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")); now.Sub(signed) > 15*time.Minute {
			w.WriteHeader(http.StatusForbidden)
		}
	})
	if _, err := objstore.Retry(store).Head(t.Context(), "key"); err != nil {
		t.Error(err)
	}
}

// Nothing is sent to these addresses.
func TestASignedURLLeavesOutTheUsualPort(t *testing.T) {
	for endpoint, want := range map[string]string{
		"http://127.0.0.1:80": "http://127.0.0.1/", "https://127.0.0.1:443": "https://127.0.0.1/", "http://127.0.0.1:443": "http://127.0.0.1:443/",
	} {
		signed, err := storeAt(t, endpoint).SignGet(t.Context(), "key", objstore.Range{Length: 1})
		if err != nil || !strings.HasPrefix(signed.URL, want) {
			t.Errorf("for %s it signed %s, %v", endpoint, signed.URL, err)
		}
	}
}

func TestCredentialsThatCannotBeRenewedAreWorthWaitingFor(t *testing.T) {
	config := filepath.Join(t.TempDir(), "config")
	if err := os.WriteFile(config, []byte("[profile late]\ncredential_process = false\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": config, "AWS_PROFILE": "late", "AWS_ACCESS_KEY_ID": "",
	} {
		t.Setenv(name, value)
	}
	store := fakestoretest.Open(t, objstore.S3Config{Endpoints: []string{"http://127.0.0.1"}, Bucket: "bucket", Region: "here"})
	if _, err := store.SignGet(t.Context(), "key", objstore.Range{Length: 1}); !api.CodeOf(err).Transient() {
		t.Errorf("signing gave %v", err)
	}
}

func TestAnImportGivesUpVersionsOnlyIfItMayNotReadThem(t *testing.T) {
	for name, c := range map[string]struct {
		keys             []string // All but "a" are private.
		byVersion, plain int      // These are the answers to a HEAD of "a".
		want             string
	}{
		"it is hidden":             {[]string{"a"}, http.StatusNotFound, http.StatusNotFound, "v1"},
		"it is private":            {[]string{"a"}, http.StatusForbidden, http.StatusForbidden, "v1"},
		"versions may not be read": {[]string{"a"}, http.StatusForbidden, http.StatusOK, ""},
		"nor may the first two":    {[]string{"0", "1", "a"}, http.StatusForbidden, http.StatusOK, ""},
	} {
		rows := func(format string) (all string) {
			for _, key := range c.keys {
				all += fmt.Sprintf(format, key)
			}
			return all
		}
		cfg, _ := dialect(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			switch query := r.URL.Query(); {
			case !strings.HasPrefix(r.URL.Path, "/archive"):
				store.ServeHTTP(w, r)
			case query.Has("versioning"):
				fmt.Fprint(w, "<Status>Enabled</Status>")
			case query.Has("versions"):
				fmt.Fprint(w, "<ListVersionsResult>", rows("<Version><Key>%s</Key><VersionId>v1</VersionId><IsLatest>true</IsLatest></Version>"), "</ListVersionsResult>")
			case query.Has("list-type"):
				fmt.Fprint(w, "<ListBucketResult>", rows("<Contents><Key>%s</Key></Contents>"), "</ListBucketResult>")
			case r.URL.Path != "/archive/a":
				w.WriteHeader(http.StatusForbidden)
			case query.Has("versionId"):
				w.WriteHeader(c.byVersion)
			default:
				w.Header().Set("Etag", "tag")
				w.WriteHeader(c.plain)
			}
		}).start(t, httptest.NewServer)
		source, err := fakestoretest.Open(t, cfg).OpenSource(t.Context(), &api.ImportRequest{Bucket: "archive"})
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		for object, err := range source.List(t.Context(), "", "") {
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, object.Version)
		}
		if len(got) != len(c.keys) || got[0] != c.want {
			t.Errorf("%s: the versions are %q", name, got)
		}
	}
}

func TestALeapOfTheStoresClockIsNoticed(t *testing.T) {
	var ahead atomic.Int64
	store := storeServedBy(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Date", time.Unix(ahead.Load(), 0).UTC().Format(http.TimeFormat))
	})
	for _, step := range []int64{0, 3600, 0} {
		before := store.LastLeap()
		ahead.Add(step)
		if err := store.Put(t.Context(), "key", nil); err != nil || store.LastLeap().After(before) != (step > 0) {
			t.Errorf("after a step of %d s the last leap was at %v (%v)", step, store.LastLeap(), err)
		}
	}
}

func TestAListingSettlesA404ThatHasAProxysPage(t *testing.T) {
	cfg, _ := dialect(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method == http.MethodGet && !r.URL.Query().Has("list-type") {
			http.NotFound(w, r)
			return
		}
		store.ServeHTTP(w, r)
	}).start(t, httptest.NewServer)
	store := fakestoretest.Open(t, cfg)
	if err := store.Put(t.Context(), "key-spare", nil); err != nil {
		t.Fatal(err)
	}
	for key, missing := range map[string]bool{"key": true, "key-spare": false, "other": true} {
		if _, err := store.Get(t.Context(), key, objstore.Range{}); errors.Is(err, objstore.ErrMissing) != missing {
			t.Errorf("a GET of %s gave %v", key, err)
		}
	}
}

// Some stores take one write a second to a key. This one refuses each PUT that follows one that it has taken.
func TestAProbePassesAStoreThatTakesNoTwoWritesInARow(t *testing.T) {
	var puts atomic.Int64
	cfg, _ := refusing(429, "TooManyRequests", func(r *http.Request) bool {
		return r.Method == http.MethodPut && puts.Add(1)%2 == 0
	}).start(t, httptest.NewServer)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if traits, err := fakestoretest.Open(t, cfg).Probe(ctx); err != nil || traits != (objstore.Traits{}) {
		t.Errorf("the probe found %+v, %v", traits, err)
	}
}

func TestAPassingRefusalOfAWrongBodyIsNotTakenForACheck(t *testing.T) {
	for _, code := range []string{"", "ExpiredToken"} {
		var puts atomic.Int64
		cfg, _ := dialect(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			if !signed(r, http.MethodPut) {
				store.ServeHTTP(w, r)
			} else if puts.Add(1) == 2 {
				refuse(w, 400, code)
			}
		}).start(t, httptest.NewServer)
		if traits, err := fakestoretest.Open(t, cfg).Probe(t.Context()); err != nil || !traits.TakesWrongBodies {
			t.Errorf("after a 400 %q, the probe found %+v, %v", code, traits, err)
		}
	}
}

func TestAFileOfCredentialsIsReadAgain(t *testing.T) {
	for code, status := range map[string]int{"ExpiredToken": 400, "InvalidAccessKeyId": 403, "SignatureDoesNotMatch": 403} {
		t.Run(code, func(t *testing.T) { renewCredentials(t, status, code) })
	}
}

func renewCredentials(t *testing.T, status int, code string) {
	cfg, _ := refusing(status, code, func(r *http.Request) bool {
		return r.Header.Get("X-Amz-Security-Token") != "renewed"
	}).start(t, httptest.NewServer)
	file := filepath.Join(t.TempDir(), "credentials")
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", file+".none")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	var store *objstore.S3
	for _, token := range []string{"first", "renewed"} {
		const profile = "[default]\naws_access_key_id=%s\naws_secret_access_key=%s\naws_session_token=%s\n"
		if err := os.WriteFile(file, fmt.Appendf(nil, profile, cfg.AccessKey, cfg.SecretKey, token), 0o600); err != nil {
			t.Fatal(err)
		}
		if store == nil {
			store = fakestoretest.Open(t, objstore.S3Config{Bucket: cfg.Bucket, Endpoints: cfg.Endpoints})
		}
		err := store.Put(t.Context(), "key", nil)
		if err != nil && token == "renewed" && !errors.Is(err, objstore.ErrRefused) {
			err = store.Put(t.Context(), "key", nil) // The first had the old keys, and is worth a repeat.
		}
		if (err == nil) != (token == "renewed") {
			t.Errorf("with the %s token in the file, a PUT gave %v", token, err)
		}
		if _, err := store.SignGet(t.Context(), "key", objstore.Range{}); errors.Is(err, api.Code_UNAVAILABLE) != (token == "first") {
			t.Errorf("with the %s token in the file, signing gave %v", token, err)
		}
	}
}

func TestALimitOnBodiesIsFound(t *testing.T) {
	cfg, _ := refusing(413, "", func(r *http.Request) bool { return r.ContentLength > 1000 }).start(t, httptest.NewServer)
	for _, size := range []int{1000, 1001} {
		if err := fakestoretest.Open(t, cfg).ProbeSize(t.Context(), size); (err != nil) != (size > 1000) {
			t.Errorf("a probe of %d bytes gave %v", size, err)
		}
	}
}

func TestAPlain404ToAHeadIsBelievedOnlyIfTheStoreIsThere(t *testing.T) {
	for _, there := range []bool{false, true} {
		store := storeServedBy(t, func(w http.ResponseWriter, r *http.Request) {
			if !there || r.Method == http.MethodHead {
				http.NotFound(w, r)
			}
		})
		if _, err := store.Head(t.Context(), "key"); err == nil || errors.Is(err, objstore.ErrMissing) != there {
			t.Errorf("the store is there: %v; the HEAD gave %v", there, err)
		}
	}
}
