// Package textfile reads the small files that people save by hand: tokens, keys and certificates.
package textfile

import (
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxSize is far more than a bundle of every public authority. It bounds the read of a file that was named by mistake.
const maxSize = 4 << 20

// Read returns a file's text in UTF-8. A byte order mark, as Windows programs write, is obeyed and dropped.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(transform.NewReader(io.LimitReader(file, maxSize), unicode.BOMOverride(transform.Nop)))
}
