package fakestore

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"io"
	"net/http"
	"strings"
	"sync"
)

// maxPayload is the largest object, since a PUT is held in memory while it is checked.
const maxPayload = 256 << 20

// checksums are the headers, besides the SHA-256s, that a body must agree with.
var checksums = map[string]func() hash.Hash{
	"Content-Md5":              md5.New,
	"X-Amz-Checksum-Sha1":      sha1.New,
	"X-Amz-Checksum-Crc32":     func() hash.Hash { return crc32.NewIEEE() },
	"X-Amz-Checksum-Crc32c":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	"X-Amz-Checksum-Crc64nvme": func() hash.Hash { return crc64.New(crc64.MakeTable(0x9a6c9329ac4bc9b5)) },
}

var payloadBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// withPayload reads a request's body, checks it, and lends it to use.
func (x *exchange) withPayload(use func(data []byte, sum [sha256.Size]byte) error) error {
	switch {
	case strings.HasPrefix(x.r.Header.Get("X-Amz-Content-Sha256"), "STREAMING-"):
		return notImplemented("chunked signing")
	case x.r.ContentLength < 0:
		return refusal{http.StatusLengthRequired, "MissingContentLength", "the body has no stated length"}
	case x.r.ContentLength > maxPayload:
		return refusal{http.StatusBadRequest, "EntityTooLarge", "the body is over 256 MiB"}
	}
	buffer := payloadBuffers.Get().(*bytes.Buffer)
	defer payloadBuffers.Put(buffer)
	buffer.Grow(int(x.r.ContentLength))
	data := buffer.AvailableBuffer()[:x.r.ContentLength]
	if _, err := io.ReadFull(x.r.Body, data); err != nil {
		return refusal{http.StatusBadRequest, "IncompleteBody", err.Error()}
	}
	sum := sha256.Sum256(data)
	if err := x.checkPayload(data, sum); err != nil {
		return err
	}
	return use(data, sum)
}

func (x *exchange) checkPayload(data []byte, sum [sha256.Size]byte) error {
	signed := cmp.Or(x.r.Header.Get("X-Amz-Content-Sha256"), unsignedPayload)
	if signed != unsignedPayload && signed != hex.EncodeToString(sum[:]) {
		return refusal{http.StatusBadRequest, "XAmzContentSHA256Mismatch", "the body is not the one that was signed"}
	}
	if err := x.checkHeader("X-Amz-Checksum-Sha256", func() []byte { return sum[:] }); err != nil {
		return err
	}
	for name, newHash := range checksums {
		err := x.checkHeader(name, func() []byte {
			h := newHash()
			h.Write(data)
			return h.Sum(nil)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkHeader also looks in the query, where presigning may have moved the header.
func (x *exchange) checkHeader(name string, compute func() []byte) error {
	stated := cmp.Or(x.r.Header.Get(name), x.query.Get(name), x.query.Get(strings.ToLower(name)))
	if stated != "" && stated != base64.StdEncoding.EncodeToString(compute()) {
		return refusal{http.StatusBadRequest, "BadDigest", "the body does not match " + name}
	}
	return nil
}
