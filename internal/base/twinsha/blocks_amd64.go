//go:build !purego

package twinsha

import (
	"crypto/fips140"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"math"
	"math/big"

	"github.com/klauspost/cpuid/v2"
)

var usable = cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3) && !fips140.Enabled()

// constants are the first 32 bits of the fractions of the cube roots of the first 64 primes, as FIPS 180-4 says.
var constants = func() (k [64]uint32) {
	for i, n := 0, int64(2); i < len(k); n++ {
		if big.NewInt(n).ProbablyPrime(0) {
			k[i] = uint32(uint64(math.Cbrt(float64(n)) * (1 << 32)))
			i++
		}
	}
	return k
}()

// state is a hash as crypto/sha256 marshals it. Go promises that all its later releases can read this.
type state struct {
	Magic   [4]byte
	Words   [8]uint32
	Pending [sha256.BlockSize]byte
	Length  uint64
}

// load reports false unless h is in the known form, and between two blocks.
func (s *state) load(h hash.Hash) bool {
	encoded, err := h.(encoding.BinaryMarshaler).MarshalBinary()
	if err != nil {
		return false
	}
	_, err = binary.Decode(encoded, binary.BigEndian, s)
	return err == nil && string(s.Magic[:]) == "sha\x03" && s.Length%sha256.BlockSize == 0
}

func (s *state) store(h hash.Hash, written int) {
	s.Length += uint64(written)
	encoded, _ := binary.Append(nil, binary.BigEndian, s) // Neither can fail for what load has accepted.
	_ = h.(encoding.BinaryUnmarshaler).UnmarshalBinary(encoded)
}

// writeBlocks writes whole blocks of data to both hashes, if it can, and returns what is left.
func writeBlocks(a, b hash.Hash, data []byte) (rest []byte) {
	var first, second state
	n := len(data) - len(data)%sha256.BlockSize
	if !usable || n == 0 || !first.load(a) || !second.load(b) {
		return data
	}
	blocks(&first.Words, &second.Words, &constants, data[:n])
	first.store(a, n)
	second.store(b, n)
	return data[n:]
}

// blocks takes one or more whole blocks.
//
//go:noescape
func blocks(a, b *[8]uint32, k *[64]uint32, data []byte)
