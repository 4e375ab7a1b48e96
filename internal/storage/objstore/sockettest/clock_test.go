package sockettest

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// To the signer, a store whose clock is off is the same as a machine whose own is.
func TestRequestsAreSignedByTheStoresClock(t *testing.T) {
	for _, lead := range []time.Duration{-20 * time.Minute, 2 * time.Hour, 400 * 24 * time.Hour} {
		timely := func(date string) bool {
			signed, err := time.Parse("20060102T150405Z", date)
			return err == nil && time.Until(signed.Add(-lead)).Abs() < 5*time.Minute
		}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Date", time.Now().Add(lead).UTC().Format(http.TimeFormat))
			if !timely(r.Header.Get("X-Amz-Date")) {
				w.WriteHeader(http.StatusForbidden)
				_, _ = w.Write([]byte("<Error><Code>RequestTimeTooSkewed</Code></Error>"))
			}
		}))
		defer server.Close()
		store := fakestoretest.Open(t, objstore.S3Config{Endpoints: []string{server.URL}, Bucket: "bucket", AccessKey: "a", SecretKey: "s"})

		_, _ = store.Get(t.Context(), "key", objstore.Range{}) // Nothing has told it the time yet.
		if _, err := store.Get(t.Context(), "key", objstore.Range{}); err != nil {
			t.Errorf("with the store %v ahead: %v", lead, err)
		}
		put, putErr := store.SignPut(t.Context(), "key", objstore.Content{Size: 1})
		get, getErr := store.SignGet(t.Context(), "key", objstore.Range{Length: 1})
		if putErr != nil || getErr != nil {
			t.Fatal(putErr, getErr)
		}
		for _, signed := range []objstore.SignedRequest{put, get} {
			target, err := url.Parse(signed.URL)
			if err != nil || !timely(target.Query().Get("X-Amz-Date")) {
				t.Errorf("with the store %v ahead, it signed %s", lead, signed.URL)
			}
		}
	}
}

func TestOneEndpointsWrongClockSpoilsNoSignatureForAnother(t *testing.T) {
	gateway := func(lead time.Duration) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			now := time.Now().Add(lead)
			w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
			signed, err := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
			if err != nil || now.Sub(signed).Abs() > 15*time.Minute {
				w.WriteHeader(http.StatusForbidden)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	store := fakestoretest.Open(t, objstore.S3Config{Endpoints: []string{gateway(0), gateway(2 * time.Hour)}, Bucket: "bucket", AccessKey: "a", SecretKey: "s"})
	keys := strings.Split("abcdefghijklmnop", "")
	for _, key := range keys {
		_, _ = store.Get(t.Context(), key, objstore.Range{}) // Each endpoint tells its time.
	}
	for _, key := range keys {
		if _, err := store.Get(t.Context(), key, objstore.Range{}); err != nil {
			t.Error(err)
		}
	}
}

// A server may be waiting for a fresh probe to show, and would wait for ever if that were deleted.
func TestProbesAreOldByTheStoresClock(t *testing.T) {
	for _, lead := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		fresh, old := objstore.NewProbeKey(), objstore.NewProbeKey()
		var deleted atomic.Value
		store := storeServedBy(t, func(w http.ResponseWriter, r *http.Request) {
			now := time.Now().Add(lead).UTC()
			w.Header().Set("Date", now.Format(http.TimeFormat))
			switch {
			case r.URL.Query().Has("list-type"):
				const entry = "<Contents><Key>%s</Key><LastModified>%s</LastModified></Contents>"
				entries := []string{
					fmt.Sprintf(entry, fresh, now.Format(time.RFC3339)),
					fmt.Sprintf(entry, old, now.Add(-90*time.Minute).Format(time.RFC3339)),
				}
				slices.Sort(entries)
				_, _ = fmt.Fprintf(w, "<ListBucketResult><IsTruncated>false</IsTruncated>%s</ListBucketResult>", strings.Join(entries, ""))
			case r.URL.Query().Has("delete"):
				body, _ := io.ReadAll(r.Body)
				deleted.Store(string(body))
				_, _ = w.Write([]byte("<DeleteResult></DeleteResult>"))
			case r.Method != http.MethodPut:
				refuse(w, http.StatusNotFound, "NoSuchKey")
			}
		})
		_, err := store.Probe(t.Context())
		if keys, _ := deleted.Load().(string); err != nil || strings.Contains(keys, fresh) || !strings.Contains(keys, old) {
			t.Errorf("with the store %v ahead, %s is fresh, and the probe sent %s (%v)", lead, fresh, keys, err)
		}
	}
}
