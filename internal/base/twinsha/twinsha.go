// Package twinsha feeds the same bytes to two SHA-256 hashes, in well under twice the time of one.
//
// A chunk is hashed whole, for the store, and in pieces, for readers. Each round of SHA-256 needs the result of the
// last, so one hash leaves the processor's SHA unit idle much of the time. Two can take turns at it, and since their
// input is the same, they share its schedule too.
package twinsha

import (
	"crypto/sha256"
	"hash"
)

// WriteAndSum writes data to whole, which is from sha256.New, and returns the SHA-256 of data alone.
func WriteAndSum(whole hash.Hash, data []byte) [sha256.Size]byte {
	piece := sha256.New()
	rest := writeBlocks(whole, piece, data)
	whole.Write(rest)
	piece.Write(rest)
	return [sha256.Size]byte(piece.Sum(nil))
}
