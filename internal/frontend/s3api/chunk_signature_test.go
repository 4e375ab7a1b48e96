package s3api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// In a streamed upload, the headers' signature does not cover the body: each chunk has its own. Somebody
// who has seen the headers sends them again with a chunk of his own, and hangs up before the empty last one.
func TestAChunkWithAFalseSignatureIsNeverSaved(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	for _, size := range []int{20_000, 100_000} {
		signature := ";chunk-signature=" + strings.Repeat("0", 64) + "\r\n"
		forged, rest := fmt.Sprintf("%x%s%s", size, signature, noise(size)), "\r\n0"+signature+"\r\n"
		answer := r.sendRaw(http.Header{
			"X-Amz-Content-Sha256": {"STREAMING-AWS4-HMAC-SHA256-PAYLOAD"}, "Content-Encoding": {"aws-chunked"},
			"X-Amz-Decoded-Content-Length": {fmt.Sprint(size)},
		}, len(forged)+len(rest), forged)
		r.expect(fmt.Sprintf("the tree, after %d bytes were answered with %.20q", size, answer), r.paths(), "")
	}
}
