package s3api

import (
	"context"
	"encoding/base64"
	"fmt"
	"strings"
	"time"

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
)

// cursor is where a listing goes on. A forged one shows nothing that its bearer could not read anyway.
type cursor struct {
	after   string
	version uint64 // 0 on the first page
	pinAt   int64  // in Unix seconds
}

// suffix is a cursor less its key.
func (k cursor) suffix() string { return fmt.Sprintf("%s%d.%d", markerJoint, k.version, k.pinAt) }

// marker is the form for the first kind of listing, which expects a key.
func (k cursor) marker() string { return k.after + k.suffix() }

// parseMarker takes anything that marker did not make as a key, and begins a listing after it.
func parseMarker(marker string) cursor {
	if i := strings.LastIndex(marker, markerJoint); i >= 0 {
		k := cursor{after: marker[:i]}
		if _, err := fmt.Sscanf(marker[i:], markerJoint+"%d.%d", &k.version, &k.pinAt); err == nil && k.marker() == marker {
			return k
		}
	}
	return cursor{after: marker}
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

// advance returns the cursor for the next page, and keeps its version from expiring.
func (k cursor) advance(ctx context.Context, c *client.Client, version uint64, after string) cursor {
	now := time.Now()
	switch {
	case k.version == 0:
		k.pinAt = now.Add(pinAfter).Unix()
	case now.Unix() >= k.pinAt:
		k.pinAt = now.Add(pinEvery).Unix()
		_ = c.PinFor(ctx, version, pinDuration) // without it the listing may fail, but not mislead
	}
	k.version, k.after = version, after
	return k
}
