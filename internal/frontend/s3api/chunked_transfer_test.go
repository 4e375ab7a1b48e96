package s3api

import (
	"bufio"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// Over HTTPS, boto3 and the aws command send every body as aws-chunked inside HTTP's own chunks, and then
// use the connection again. The end of HTTP's chunks must not be taken for the start of the next request.
func TestAConnectionCanBeUsedAgainAfterAChunkedPut(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	sign := func(method, payload string, header http.Header) *http.Request {
		request := must(http.NewRequest(method, *r.Options().BaseEndpoint+"/runs/file", nil))
		request.Header = header
		header.Set("X-Amz-Content-Sha256", payload)
		keys := aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}
		must(0, signer.NewSigner().SignHTTP(r.ctx(), keys, request, payload, "s3", DefaultRegion, time.Now()))
		return request
	}
	const text = "results"
	sum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(text))))
	body := fmt.Sprintf("%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n", len(text), text, sum)
	put := sign(http.MethodPut, "STREAMING-UNSIGNED-PAYLOAD-TRAILER", http.Header{
		"Content-Encoding": {"aws-chunked"}, "X-Amz-Trailer": {"x-amz-checksum-crc32"}, "X-Amz-Decoded-Content-Length": {fmt.Sprint(len(text))},
	})

	conn := must(net.Dial("tcp", put.Host))
	defer conn.Close()
	answers := bufio.NewReader(conn)
	must(fmt.Fprintf(conn, "PUT /runs/file HTTP/1.1\r\nHost: %s\r\nTransfer-Encoding: chunked\r\n", put.Host))
	must(0, put.Header.Write(conn))
	must(fmt.Fprintf(conn, "\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body))
	first := must(http.ReadResponse(answers, put))
	must(io.Copy(io.Discard, first.Body))
	r.expect("the put", first.Status, "200 OK")
	if first.Close {
		return // The client has been told to use another connection.
	}

	get := sign(http.MethodGet, "UNSIGNED-PAYLOAD", http.Header{})
	_ = get.Write(conn) // If that fails, the answer says more.
	second, err := http.ReadResponse(answers, get)
	if err != nil {
		t.Fatalf("the connection was closed unannounced: %v", err)
	}
	defer second.Body.Close()
	r.expect("the next request", second.Status+" "+string(must(io.ReadAll(second.Body))), "200 OK "+text)
}
