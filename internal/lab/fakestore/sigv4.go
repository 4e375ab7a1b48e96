package fakestore

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"
)

const (
	algorithm       = "AWS4-HMAC-SHA256"
	unsignedPayload = "UNSIGNED-PAYLOAD"
	maxClockSkew    = 15 * time.Minute
	maxLifetime     = 7 * 24 * time.Hour
)

// An account is one access key's secret.
type account struct {
	secret string
	cached atomic.Pointer[signingKey] // deriving one takes four HMACs, and it lasts a day
}

type signingKey struct {
	scope string
	key   []byte
}

// A claim is what a request says of its own signature, in its header or its query.
type claim struct {
	accessKey, scope string
	date             string
	headers          []string
	signature        string
	payload          string
	lifetime         time.Duration
}

// authenticate checks a request's SigV4 signature and returns its access key.
// It shares no code with the SDK's signer but the escaping, so each checks the other.
func authenticate(r *http.Request, query url.Values, accounts map[string]*account, now time.Time) (string, error) {
	c, err := parseClaim(r, query)
	if err != nil {
		return "", err
	}
	owner, ok := accounts[c.accessKey]
	if !ok {
		return "", refusal{http.StatusForbidden, "InvalidAccessKeyId", "no such access key"}
	}
	if err := c.checkTime(now); err != nil {
		return "", err
	}
	for name := range r.Header {
		if strings.HasPrefix(name, "X-Amz-") && !slices.Contains(c.headers, strings.ToLower(name)) {
			return "", denied("header " + name + " is not signed")
		}
	}
	canonical := sha256.Sum256([]byte(c.canonicalRequest(r, query)))
	want := mac(owner.signingKey(c.scope), algorithm+"\n"+c.date+"\n"+c.scope+"\n"+hex.EncodeToString(canonical[:]))
	if got, err := hex.DecodeString(c.signature); err != nil || !hmac.Equal(got, want) {
		return "", refusal{http.StatusForbidden, "SignatureDoesNotMatch", "the signature is not that of this request"}
	}
	return c.accessKey, nil
}

func parseClaim(r *http.Request, query url.Values) (claim, error) {
	c := claim{payload: r.Header.Get("X-Amz-Content-Sha256"), lifetime: maxClockSkew}
	var credential, headers string
	if fields, ok := strings.CutPrefix(r.Header.Get("Authorization"), algorithm+" "); ok {
		into := map[string]*string{"Credential": &credential, "SignedHeaders": &headers, "Signature": &c.signature}
		for field := range strings.SplitSeq(fields, ",") {
			if name, value, _ := strings.Cut(strings.TrimSpace(field), "="); into[name] != nil {
				*into[name] = value
			}
		}
		c.date = r.Header.Get("X-Amz-Date")
	} else if query.Get("X-Amz-Algorithm") == algorithm {
		credential, headers = query.Get("X-Amz-Credential"), query.Get("X-Amz-SignedHeaders")
		c.signature, c.date = query.Get("X-Amz-Signature"), query.Get("X-Amz-Date")
		c.payload = cmp.Or(c.payload, unsignedPayload)
		seconds, _ := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
		c.lifetime = time.Duration(seconds) * time.Second
	}
	c.accessKey, c.scope, _ = strings.Cut(credential, "/")
	c.headers = strings.Split(headers, ";")
	if c.payload == "" || !strings.HasSuffix(c.scope, "/s3/aws4_request") || !slices.Contains(c.headers, "host") {
		return claim{}, denied("the request has no well-formed SigV4 signature")
	}
	return c, nil
}

func (c claim) checkTime(now time.Time) error {
	signed, err := time.Parse("20060102T150405Z", c.date)
	switch {
	case err != nil || !strings.HasPrefix(c.scope, c.date[:8]+"/") || c.lifetime > maxLifetime:
		return denied("the signature's date or lifetime is not valid")
	case signed.After(now.Add(maxClockSkew)):
		return refusal{http.StatusForbidden, "RequestTimeTooSkewed", "the request was signed in the future"}
	case now.After(signed.Add(c.lifetime)):
		return denied("the request has expired")
	}
	return nil
}

func (c claim) canonicalRequest(r *http.Request, query url.Values) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(query)) {
		for _, value := range slices.Sorted(slices.Values(query[name])) {
			if name != "X-Amz-Signature" {
				pairs = append(pairs, httpbinding.EscapePath(name, true)+"="+httpbinding.EscapePath(value, true))
			}
		}
	}
	var b strings.Builder
	fmt.Fprintf(&b, "%s\n%s\n%s\n", r.Method, httpbinding.EscapePath(r.URL.Path, false), strings.Join(pairs, "&"))
	for _, name := range c.headers {
		value := r.Host
		if name != "host" {
			value = strings.Join(strings.Fields(strings.Join(r.Header.Values(name), ",")), " ")
		}
		b.WriteString(name + ":" + value + "\n")
	}
	fmt.Fprintf(&b, "\n%s\n%s", strings.Join(c.headers, ";"), c.payload)
	return b.String()
}

func (a *account) signingKey(scope string) []byte {
	if cached := a.cached.Load(); cached != nil && cached.scope == scope {
		return cached.key
	}
	key := []byte("AWS4" + a.secret)
	for part := range strings.SplitSeq(scope, "/") {
		key = mac(key, part)
	}
	a.cached.Store(&signingKey{scope, key})
	return key
}

func mac(key []byte, message string) []byte {
	h := hmac.New(sha256.New, key)
	h.Write([]byte(message))
	return h.Sum(nil)
}
