// Package codec is the canonical binary form of everything that is hashed:
// varints, fixed words and length-prefixed strings, in a fixed order.
//
// Protobuf would do for the rest, but it promises no canonical form, and
// decoding here need copy nothing: strings share the memory of their block.
package codec

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"strings"
	"unsafe"
)

// ErrMalformed means that bytes were not what their reader expected.
var ErrMalformed = errors.New("malformed encoding")

// ErrTooNew means that bytes are whole, but in a format that only a later release reads.
var ErrTooNew = errors.New("too new for this binary")

// AppendUint appends a varint.
func AppendUint(b []byte, v uint64) []byte { return binary.AppendUvarint(b, v) }

// AppendFixed appends eight bytes, which suits random and very large values.
func AppendFixed(b []byte, v uint64) []byte { return binary.BigEndian.AppendUint64(b, v) }

// AppendHex appends v as 16 hexadecimal digits.
func AppendHex(b []byte, v uint64) []byte {
	return hex.AppendEncode(b, AppendFixed(make([]byte, 0, 8), v))
}

// AppendString appends s after its length.
func AppendString(b []byte, s string) []byte { return append(AppendUint(b, uint64(len(s))), s...) }

// Freeze returns b as a string without copying. Nobody may change b afterwards.
func Freeze(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// View returns the bytes of s without copying. Nobody may change them.
func View(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// Reader decodes values in order. After a failure every read returns zero, so
// callers check once, with Close.
type Reader struct {
	rest   string
	failed bool
	copies bool
}

// NewReader reads from s.
func NewReader(s string) *Reader { return &Reader{rest: s} }

// NewCopyingReader is NewReader for input whose parts outlive one another. What it returns does not keep s in memory.
func NewCopyingReader(s string) *Reader { return &Reader{rest: s, copies: true} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.failed = "", true }

// Close reports whether all of the input was read, and without a failure.
func (r *Reader) Close() error {
	if r.failed || r.rest != "" {
		return ErrMalformed
	}
	return nil
}

// Rest returns what has not been read yet.
func (r *Reader) Rest() string { return r.rest }

// More reports whether any input is left.
func (r *Reader) More() bool { return r.rest != "" }

// Skip reads the next byte only if it is b, and reports whether it was.
func (r *Reader) Skip(b byte) bool {
	if r.rest == "" || r.rest[0] != b {
		return false
	}
	r.rest = r.rest[1:]
	return true
}

// Take reads the next n bytes.
func (r *Reader) Take(n uint64) string {
	if r.copies {
		return strings.Clone(r.next(n))
	}
	return r.next(n)
}

func (r *Reader) next(n uint64) string {
	if n > uint64(len(r.rest)) {
		r.Fail()
		return ""
	}
	s := r.rest[:n]
	r.rest = r.rest[n:]
	return s
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if s := r.next(1); s != "" {
		return s[0]
	}
	return 0
}

// Uint reads a varint.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(View(r.rest))
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Uint32 reads a varint that must fit in 32 bits.
func (r *Reader) Uint32() uint32 {
	v := r.Uint()
	if v>>32 != 0 {
		r.Fail()
	}
	return uint32(v)
}

// Fixed reads eight bytes.
func (r *Reader) Fixed() uint64 {
	if s := r.next(8); s != "" {
		return binary.BigEndian.Uint64(View(s))
	}
	return 0
}

// Text reads what AppendString wrote.
func (r *Reader) Text() string { return r.Take(r.Uint()) }

// Count reads the length of a list whose items take at least size bytes each,
// so that a forged length cannot cause a huge allocation.
func (r *Reader) Count(size int) int {
	n := r.Uint()
	if n > uint64(len(r.rest)/size) {
		r.Fail()
		return 0
	}
	return int(n)
}
