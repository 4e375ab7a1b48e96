package s3api

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/coppicefs/coppice/api"
)

const unknownLength = -1

// body reads an object or a part. It ends in io.EOF only if it is whole and
// every hash that came with it is right, so nothing is committed before that.
type body struct {
	r      io.Reader
	length int64  // as announced
	size   int64  // so far
	head   []byte // what inline has read
	md5    hash.Hash
	// sum is the checksum by this algorithm, once the body has ended.
	algorithm types.ChecksumAlgorithm
	sum       func() string
	err       error
}

func newBody(r io.Reader, length int64) *body {
	return &body{r: r, length: length, md5: md5.New(), sum: func() string { return "" }}
}

// receive returns the body of the request. The gateway checks its signature,
// its Content-MD5 and a checksum in a trailer, but not a checksum in a header.
func (c *call) receive(r io.Reader, length int64, claim checksum) (*body, error) {
	if length < 0 {
		return nil, s3err.GetAPIError(s3err.ErrMissingContentLength)
	}
	b := newBody(r, length)
	if c.form != nil {
		b.length = unknownLength // a form tells its own length, not the file's
	}
	if trailer, ok := r.(middlewares.ChecksumReader); ok && trailer.Algorithm() != "" {
		b.algorithm, b.sum = types.ChecksumAlgorithm(strings.ToUpper(trailer.Algorithm())), trailer.Checksum
	}
	return b, b.expect(claim)
}

// expect takes a checksum of the body, which must have the claim's sum if that is given.
func (b *body) expect(claim checksum) error {
	if claim.algorithm == "" {
		return nil
	}
	checked, err := utils.NewHashReader(b.r, claim.sum, claim.hashType())
	b.r, b.algorithm, b.sum = checked, claim.algorithm, checked.Sum
	return err
}

// Read repeats its error, as the gateway's readers report a bad hash only once.
func (b *body) Read(p []byte) (n int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	n, b.err = b.r.Read(p)
	b.size += int64(n)
	if b.length != unknownLength && (b.size > b.length || errors.Is(b.err, io.EOF) && b.size < b.length) {
		b.err = errIncomplete
	}
	return n, b.err
}

// inline returns the whole of a body that can travel with its commit. Any other is left for whole.
func (b *body) inline() (data []byte, ok bool, err error) {
	b.head, err = io.ReadAll(io.LimitReader(b, api.MaxInline+1))
	if err != nil || len(b.head) > api.MaxInline {
		return nil, false, err
	}
	b.md5.Write(b.head)
	return b.head, true, nil
}

// whole reads the body from its start, also after inline. Whoever uploads it gives the bytes to b.md5, which is slow, on the side.
func (b *body) whole() io.Reader { return io.MultiReader(bytes.NewReader(b.head), b) }

// describe records what is known of a body that has ended.
func (b *body) describe(l label) {
	l[fieldETag] = hex.EncodeToString(b.md5.Sum(nil))
	l.setChecksum(checksum{b.algorithm, b.sum()})
}
