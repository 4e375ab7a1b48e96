package objstore

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"sync"
)

// A payload is the body of one Put. It rides in the context so that all
// attempts at that Put share one hashing of its megabytes.
type payload struct {
	data   []byte
	digest func() string
}

type payloadKey struct{}

func withPayload(ctx context.Context, data []byte) context.Context {
	return context.WithValue(ctx, payloadKey{}, payloadOf(ctx, data))
}

// digestOf returns the SHA-256 of data in hex.
func digestOf(ctx context.Context, data []byte) string { return payloadOf(ctx, data).digest() }

func payloadOf(ctx context.Context, data []byte) payload {
	// A wrapper in between may have put other bytes in their place.
	p, ok := ctx.Value(payloadKey{}).(payload)
	if ok && len(data) > 0 && len(p.data) == len(data) && &p.data[0] == &data[0] {
		return p
	}
	return payload{data, sync.OnceValue(func() string {
		sum := sha256.Sum256(data)
		return hex.EncodeToString(sum[:])
	})}
}
