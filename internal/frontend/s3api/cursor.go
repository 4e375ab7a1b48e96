package s3api

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/coppicefs/coppice/client"
)

const (
	// A listing that lasts pinAfter pins its version for pinDuration, and again
	// every pinEvery. No endpoint knows when it ends, so the pins just expire.
	pinAfter    = 3 * time.Second
	pinEvery    = time.Minute
	pinDuration = 5 * time.Minute

	// markerJoint comes between a key and the rest of a cursor. No key has it.
	markerJoint = "//"
	spellJoint  = "~"

	// maxSentBack bounds a cursor and its listing's prefix, as a URL has them. A request's line and headers have 8 KiB together.
	maxSentBack = 6 << 10
)

// cursor is where a listing goes on. A forged one shows nothing that its bearer could not read anyway.
//
// A path can be far longer than a request. After a page that ends at such a one, the cursor keeps the key that it had,
// and counts what has been listed since. That is exact, because every page is from one version.
type cursor struct {
	after   string
	skip    uint64 // So many keys and common prefixes beyond after have been listed too.
	version uint64 // 0 on the first page
	pinAt   int64  // in Unix seconds
}

// suffix is a cursor less its key, unless the key would not come back from the client as it was sent.
func (k cursor) suffix() string {
	return fmt.Sprintf("%s%d.%d.%d%s", markerJoint, k.version, k.pinAt, k.skip, spell(k.after))
}

// marker is the form for the first kind of listing, which expects a key.
func (k cursor) marker() string { return k.after + k.suffix() }

// parseMarker takes anything that marker did not make as a key, and begins a listing after it.
func parseMarker(marker string) cursor {
	if i := strings.LastIndex(marker, markerJoint); i >= 0 {
		var k cursor
		var numbers string
		numbers, k.after = unspell(marker[i:], marker[:i])
		if _, err := fmt.Sscanf(numbers, markerJoint+"%d.%d.%d", &k.version, &k.pinAt, &k.skip); err == nil && k.suffix() == marker[i:] {
			return k
		}
	}
	return cursor{after: marker}
}

// spell returns an ending for a marker that holds a key, or nothing if XML can carry the key itself.
func spell(key string) string {
	if !strings.ContainsFunc(key, lostInXML) {
		return ""
	}
	return spellJoint + base64.RawURLEncoding.EncodeToString([]byte(key))
}

func lostInXML(r rune) bool { return r < ' ' || r == utf8.RuneError || r == 0xfffe || r == 0xffff }

func replaceLost(s string, with rune) string {
	return strings.Map(func(r rune) rune {
		if lostInXML(r) {
			return with
		}
		return r
	}, s)
}

// unspell takes that ending off a marker, and returns its key. With no such ending, the key is the one that was sent.
func unspell(marker, sent string) (rest, key string) {
	rest, ending, found := strings.Cut(marker, spellJoint)
	spelt, err := base64.RawURLEncoding.DecodeString(ending)
	if !found || err != nil {
		return marker, sent
	}
	return rest, string(spelt)
}

// token is the form for the second kind.
func (k cursor) token() string { return base64.RawURLEncoding.EncodeToString([]byte(k.marker())) }

func parseToken(token string) (cursor, error) {
	marker, err := base64.RawURLEncoding.DecodeString(token)
	if k := parseMarker(string(marker)); err == nil && k.version != 0 {
		return k, nil
	}
	return cursor{}, errBadCursor
}

// fits reports whether a request has room for either form of the cursor, beside a prefix.
func (k cursor) fits(prefix string) bool {
	received := replaceLost(k.marker(), utf8.RuneError)
	return urlLength(prefix)+max(urlLength(received), len(k.token())) <= maxSentBack
}

func urlLength(s string) int { return len(strings.ReplaceAll(url.QueryEscape(s), "+", "%20")) }

// beyond returns the cursor for the page after this one.
func (k cursor) beyond(p page, prefix string) cursor {
	next := k
	next.after, next.skip = p.last, 0
	if next.fits(prefix) {
		return next
	}
	k.skip += uint64(p.count())
	return k
}

// hold keeps a listing at its version, and that version from expiring.
func (k cursor) hold(ctx context.Context, c *client.Client, version uint64) cursor {
	now := time.Now()
	switch {
	case k.version == 0:
		k.pinAt = now.Add(pinAfter).Unix()
	case now.Unix() >= k.pinAt:
		k.pinAt = now.Add(pinEvery).Unix()
		_ = c.PinFor(ctx, version, pinDuration) // without it the listing may fail, but not mislead
	}
	k.version = version
	return k
}
