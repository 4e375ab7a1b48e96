package s3api

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// usualChunk is the size of the chunks that the SDK makes.
const usualChunk = 8 << 20

// sendRaw signs a PUT that announces length bytes, sends body, hangs up, and returns the answer.
func (r *rig) sendRaw(header http.Header, length int, body string) string {
	request := must(http.NewRequest(http.MethodPut, *r.Options().BaseEndpoint+"/runs/raw", nil))
	request.Header, request.ContentLength = header, int64(length)
	keys := aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}
	must(0, signer.NewSigner().SignHTTP(r.ctx(), keys, request, header.Get("X-Amz-Content-Sha256"), "s3", DefaultRegion, time.Now()))

	conn := must(net.Dial("tcp", request.Host)).(*net.TCPConn)
	defer conn.Close()
	must(fmt.Fprintf(conn, "PUT /runs/raw HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", request.Host, length))
	must(0, header.Write(conn))
	must(io.WriteString(conn, "\r\n"+body))
	must(0, conn.CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	if err != nil {
		return "no answer"
	}
	defer response.Body.Close()
	return response.Status + string(must(io.ReadAll(response.Body)))
}

func TestADamagedBodyIsNeverSaved(t *testing.T) {
	r := newRig(t)
	const payload, unsigned = "X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD"
	// A body that ends with a chunk makes the SDK read past its last byte.
	for _, size := range []int{20_000, 100_000, usualChunk} {
		body := noise(size)
		for _, c := range []struct {
			header     http.Header
			sent, want string
		}{
			{http.Header{payload: {fmt.Sprintf("%x", sha256.Sum256([]byte(body)))}}, body[1:] + "!", "XAmzContentSHA256Mismatch"},
			{http.Header{payload: {unsigned}, "Content-Md5": {"1B2M2Y8AsgTpgAmY7PhCfg=="}}, body, "BadDigest"},
			{http.Header{payload: {unsigned}, "X-Amz-Checksum-Crc32": {"AAAAAA=="}}, body, "BadDigest"},
			{http.Header{payload: {unsigned}}, body[:size-1], "IncompleteBody"},
			{http.Header{payload: {unsigned}, "X-Amz-Checksum-Crc32": {"AAAAAA=="}}, body[:size-1], "40"},
		} {
			if answer := r.sendRaw(c.header, size, c.sent); !strings.Contains(answer, c.want) {
				t.Errorf("%d bytes with %v: got %s, want %s", size, c.header, answer, c.want)
			}
		}
	}
	r.expect("the tree", r.paths(), "")
	r.expect("a whole body", r.sendRaw(http.Header{payload: {unsigned}}, 2, "ok"), "200 OK")
}

func TestOnlySignedRequestsAreServed(t *testing.T) {
	r := newRig(t)
	must(r.put("file", "results"))
	url, list := *r.Options().BaseEndpoint, &s3.ListObjectsV2Input{Bucket: bucket}
	r.expect("a wrong secret", code(dial(url, "id", "guess").ListObjectsV2(r.ctx(), list)), "SignatureDoesNotMatch")
	r.expect("an unknown key", code(dial(url, "other", "secret").ListObjectsV2(r.ctx(), list)), "InvalidAccessKeyId")

	signed := must(s3.NewPresignClient(r.Client).PresignGetObject(r.ctx(), &s3.GetObjectInput{Bucket: bucket, Key: new("file")})).URL
	for url, want := range map[string]string{
		signed: "200 OK", strings.Replace(signed, "/file", "/other", 1): "403 Forbidden", url + "/runs/file": "403 Forbidden",
	} {
		response := must(http.Get(url))
		r.expect(url, response.Status, want)
		must(0, response.Body.Close())
	}
}

func TestAPromiseThatIsNotMadeIsRefused(t *testing.T) {
	r := newRig(t)
	for _, in := range []s3.PutObjectInput{{ServerSideEncryption: types.ServerSideEncryptionAes256}, {ACL: types.ObjectCannedACLPublicRead}} {
		in.Bucket, in.Key = bucket, new("file")
		r.expect("put", code(r.PutObject(r.ctx(), &in)), "NotImplemented")
	}
}

func TestAClientThatAsksIsToldToContinue(t *testing.T) {
	r := newRig(t)
	for _, expect := range []string{"100-continue", "100-Continue"} {
		header := http.Header{"X-Amz-Content-Sha256": {"UNSIGNED-PAYLOAD"}, "Expect": {expect}}
		r.expect(expect, r.sendRaw(header, 4, "ACGT"), "100 Continue")
	}
}
