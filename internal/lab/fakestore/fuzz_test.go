package fakestore

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

func FuzzTrailer(f *testing.F) {
	f.Add(trailer{key: "a/key", size: 7, modified: time.Unix(1, 2)}.encode())
	f.Add(make([]byte, trailerFixed))
	f.Fuzz(func(t *testing.T, tail []byte) {
		if decoded, err := decodeTrailer(tail); err == nil && !bytes.HasSuffix(tail, decoded.encode()) {
			t.Errorf("%x was read as %+v", tail, decoded)
		}
	})
}

func FuzzRange(f *testing.F) {
	for _, spec := range []string{"bytes=0-0", "bytes=5-", "bytes=-3", "bytes=9-2", "bytes=0-9223372036854775807"} {
		f.Add(spec, uint32(10))
	}
	f.Fuzz(func(t *testing.T, spec string, size uint32) {
		if from, to, err := parseRange(spec, int64(size)); err == nil && (from < 0 || from > to || to > int64(size)) {
			t.Errorf("%q of %d bytes is %d to %d", spec, size, from, to)
		}
	})
}

func FuzzArchiveKeysAreInOrder(f *testing.F) {
	for _, i := range []uint64{0, 3, ObjectsPerSample - 1, ObjectsPerRun - 1, ObjectsPerProject - 1, MaxArchiveObjects - 2} {
		f.Add(uint64(1), i)
	}
	f.Fuzz(func(t *testing.T, seed, n uint64) {
		a, i := Archive{Seed: seed, Objects: MaxArchiveObjects}, int64(n%(MaxArchiveObjects-1))
		if index, found := a.Index(a.Key(i)); a.Key(i) >= a.Key(i+1) || index != i || !found {
			t.Errorf("%s is found at %d, and precedes %s", a.Key(i), index, a.Key(i+1))
		}
	})
}

func sign(t *testing.T, r *http.Request, at time.Time) {
	r.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	credentials := aws.Credentials{AccessKeyID: "a", SecretAccessKey: "secret"}
	escapeOnce := func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }
	if err := v4.NewSigner(escapeOnce).SignHTTP(t.Context(), credentials, r, unsignedPayload, "s3", "here", at); err != nil {
		t.Fatal(err)
	}
}

func TestSignaturesExpire(t *testing.T) {
	accounts, now := map[string]*account{"a": {secret: "secret"}}, time.Now()
	for age, valid := range map[time.Duration]bool{0: true, 14 * time.Minute: true, 16 * time.Minute: false, -16 * time.Minute: false} {
		r := httptest.NewRequest(http.MethodGet, "/coppice/key", nil)
		sign(t, r, now.Add(-age))
		if _, err := authenticate(r, nil, accounts, now); (err == nil) != valid {
			t.Errorf("signed %v ago: %v", age, err)
		}
	}
}

// FuzzRequest checks that no request gets in without the secret, and that none with it breaks the store.
func FuzzRequest(f *testing.F) {
	f.Add("PUT", "/coppice/key", "", "body", "")
	f.Add("GET", "/archive", "list-type=2&delimiter=-&max-keys=3&continuation-token=cA", "", "")
	f.Add("POST", "/coppice", "delete=", "<Delete><Object><Key>key</Key></Object></Delete>", "")
	f.Add("GET", "/coppice/key", "X-Amz-Algorithm="+algorithm+"&X-Amz-Credential=a//s3/aws4_request&X-Amz-SignedHeaders=host", "", "")
	f.Add("GET", "/coppice/key", "", "", algorithm+" Credential=a/20270101/here/s3/aws4_request, SignedHeaders=host, Signature=00")
	server, err := Open(Config{Dir: f.TempDir(), Credentials: map[string]string{"a": "secret"}, Archive: DefaultArchive()})
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { _ = server.Close() })

	f.Fuzz(func(t *testing.T, method, path, query, body, authorization string) {
		if strings.HasPrefix(path, controlPath) {
			t.Skip()
		}
		r := httptest.NewRequest(http.MethodGet, "/", strings.NewReader(body))
		r.Method, r.URL = method, &url.URL{Path: path, RawQuery: query}
		r.Header.Set("Content-Length", strconv.Itoa(len(body)))
		r.Header.Set("Authorization", authorization)
		forged, signed := httptest.NewRecorder(), httptest.NewRecorder()
		server.ServeHTTP(forged, r)
		sign(t, r, time.Now())
		server.ServeHTTP(signed, r)
		if forged.Code != http.StatusForbidden || signed.Code == http.StatusInternalServerError {
			t.Errorf("got %d without the secret, and %d with it: %s", forged.Code, signed.Code, signed.Body)
		}
	})
}
