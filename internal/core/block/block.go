// Package block defines the unit of storage: immutable bytes named by their
// SHA-256, and the packs that carry many of them as one object of the store.
package block

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// Hash is the SHA-256 of a block's canonical, uncompressed form.
type Hash [sha256.Size]byte

// Sum hashes data.
func Sum(data []byte) Hash { return sha256.Sum256(data) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Ref is a block's hash and the place where it was first written. Compaction
// may move the bytes; the catalog then says where, and the Ref stays as it is.
type Ref struct {
	Hash   Hash
	Pack   PackID
	Offset uint32
	Length uint32
}

// MinRefSize is the length of the shortest encoded Ref.
const MinRefSize = sha256.Size + 13

func (r *Ref) String() string {
	return fmt.Sprintf("block %.16s in pack %s at %d+%d", r.Hash, r.Pack, r.Offset, r.Length)
}

// Append encodes r.
func (r *Ref) Append(b []byte) []byte {
	b = r.Pack.Append(append(b, r.Hash[:]...))
	return codec.AppendUint(codec.AppendUint(b, uint64(r.Offset)), uint64(r.Length))
}

// Decode reads what Append wrote.
func (r *Ref) Decode(in *codec.Reader) {
	copy(r.Hash[:], in.Take(sha256.Size))
	r.Pack = DecodePackID(in)
	r.Offset, r.Length = in.Uint32(), in.Uint32()
}

// Corrupt is the error for a block whose bytes are not what r says.
func (r *Ref) Corrupt(why any) error { return api.Errorf(api.Code_CORRUPT, "", "%s: %v", r, why) }

// Blamed reports whether err came from r.Corrupt, and not from some other block that was needed on the way to r.
func (r *Ref) Blamed(err error) bool {
	return errors.Is(err, api.Code_CORRUPT) && strings.HasPrefix(api.AsError(err).GetDetail(), r.String())
}

// ErrMissing is within the error for a block that the store has not shown for a long time. It may show it yet.
var ErrMissing = errors.New("the store may have lost it")

// Missing is that error for r.
func (r *Ref) Missing() error {
	return fmt.Errorf("%w: %w", api.Errorf(api.Code_UNAVAILABLE, "", "%s is missing from the store", r), ErrMissing)
}

// Unreadable reports whether err says that a block is damaged or has long been missing, so that waiting for it is no use.
func Unreadable(err error) bool {
	return errors.Is(err, api.Code_CORRUPT) || errors.Is(err, ErrMissing)
}

// A Decoder turns a block's bytes into the form that is worth caching, and
// estimates the memory that this takes on top of the bytes.
type Decoder func(data string) (value any, weight int, err error)

// Parse decodes the bytes of r for a Source that keeps no cache. Bytes that do not decode are corrupt.
func (r *Ref) Parse(data string, decode Decoder) (any, error) {
	value, _, err := decode(data)
	if err != nil {
		return nil, r.Corrupt(err)
	}
	return value, nil
}

// ErrCold is how a Source that must not wait says that a block is not in memory.
var ErrCold = errors.New("block is not in memory")

// Source yields blocks, checked against their hashes and decoded.
// Whether it waits for the store, and for how long, is its own affair.
type Source interface {
	Load(ref *Ref, decode Decoder) (any, error)
	// Prefetch hints that these blocks will be loaded soon.
	Prefetch(refs []*Ref, decode Decoder)
}

// Bytes loads a block that needs no decoding.
func Bytes(src Source, ref *Ref) (string, error) {
	v, err := src.Load(ref, func(data string) (any, int, error) { return data, 0, nil })
	if err != nil {
		return "", err
	}
	data, ok := v.(string)
	if !ok {
		return "", ref.Corrupt("not a plain block")
	}
	return data, nil
}
