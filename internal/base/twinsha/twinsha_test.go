package twinsha

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBothHashesAreThoseOfTheStandardLibrary(t *testing.T) {
	noise := make([]byte, 200_001)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for _, size := range []int{1, 63, 64, 65, 96, 128, 1000, 4096, 64 << 10} {
		for skip := range 17 { // The bytes need not be aligned.
			data, whole := noise[skip:min(len(noise), 70*size)], sha256.New()
			for piece := range slices.Chunk(data, size) {
				if WriteAndSum(whole, piece) != sha256.Sum256(piece) {
					t.Fatalf("the hash of a piece of %d bytes is wrong", len(piece))
				}
			}
			if [sha256.Size]byte(whole.Sum(nil)) != sha256.Sum256(data) {
				t.Fatalf("the hash of %d bytes in pieces of %d is wrong", len(data), size)
			}
		}
	}
}

func BenchmarkTwoHashes(b *testing.B) {
	piece, whole := make([]byte, 64<<10), sha256.New()
	for name, hash := range map[string]func(){
		"together": func() { WriteAndSum(whole, piece) },
		"apart":    func() { whole.Write(piece); whole.Write(piece) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(piece)))
			for b.Loop() {
				hash()
			}
		})
	}
}
