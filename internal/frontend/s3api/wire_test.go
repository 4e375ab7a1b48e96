package s3api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/valyala/fasthttp"
)

// overTLS starts an endpoint with a certificate, and returns its URL and the settings that trust it.
func (r *rig) overTLS() (string, *tls.Config) {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	certificate, dir := lender.TLS.Certificates[0], r.t.TempDir()
	config := Config{Keys: OneKey{"id", "secret", r.tree}, CertFile: filepath.Join(dir, "cert"), KeyFile: filepath.Join(dir, "key")}
	key := must(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey))
	must(0, os.WriteFile(config.CertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600))
	must(0, os.WriteFile(config.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	roots := x509.NewCertPool()
	roots.AddCert(lender.Certificate())
	return strings.Replace(startWith(r.t, config), "http:", "https:", 1), &tls.Config{RootCAs: roots}
}

// Over HTTPS a current client sends aws-chunked with a trailing checksum. It does not retry here, so every failure shows.
func TestACurrentClientPutsAndGetsOverHTTPSOnReusedConnections(t *testing.T) {
	const workers, rounds = 25, 40
	r := newRig(t)
	url, trust := r.overTLS()
	var dialled, chunked, closed atomic.Int64
	var group sync.WaitGroup
	for worker := range workers {
		transport := &http.Transport{TLSClientConfig: trust, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialled.Add(1)
			return new(net.Dialer).DialContext(ctx, network, address)
		}, MaxConnsPerHost: 1}
		defer transport.CloseIdleConnections()
		own := *r
		own.Client = s3.New(dial(url, "id", "secret").Options(), func(o *s3.Options) {
			o.HTTPClient = doer(func(request *http.Request) (*http.Response, error) {
				if request.Header.Get("X-Amz-Trailer") != "" && request.ContentLength <= 0 {
					chunked.Add(1)
				}
				response, err := transport.RoundTrip(request)
				if err == nil && response.Close {
					closed.Add(1)
				}
				return response, err
			})
		})
		group.Go(func() {
			for round := range rounds {
				key, text := fmt.Sprint(worker, "/", round), noise(1+worker*round*round*2)
				in := &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(text), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32}
				var options []func(*s3.Options)
				if round%2 == 0 {
					options = append(options, inHTTPChunks)
				}
				own.expect("the put of "+key, code(own.PutObject(t.Context(), in, options...)), "")
				own.expect("the get of "+key, own.fetch(&s3.GetObjectInput{Bucket: bucket, Key: &key, ChecksumMode: types.ChecksumModeEnabled}), text)
			}
		})
	}
	group.Wait()
	r.expect("the puts in HTTP's chunks", fmt.Sprint(chunked.Load()), fmt.Sprint(workers*rounds/2))
	r.expect("the connections that the endpoint closed", fmt.Sprint(closed.Load()), "0")
	if dialled.Load() > workers*rounds/2 { // On a busy machine the client itself gives some up.
		t.Errorf("%d connections were dialled, so few were used again", dialled.Load())
	}
}

type doer func(*http.Request) (*http.Response, error)

func (d doer) Do(request *http.Request) (*http.Response, error) { return d(request) }

// inHTTPChunks leaves the length of the encoded body unstated, as boto3 and the aws command do.
func inHTTPChunks(o *s3.Options) {
	o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
		return stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("unstated length",
			func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
				in.Request.(*smithyhttp.Request).ContentLength = -1
				return next.HandleFinalize(ctx, in)
			}), "Signing", middleware.Before)
	})
}

// putSigned sends texts as chunks that each have a signature, after spoil has changed the encoded body.
func (r *rig) putSigned(texts []string, spoil func(string) string) string {
	const payload = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	request, now := must(http.NewRequest(http.MethodPut, *r.Options().BaseEndpoint+"/runs/file", nil)), time.Now()
	request.Header.Set(contentSHA256, payload)
	request.Header.Set("X-Amz-Decoded-Content-Length", fmt.Sprint(len(strings.Join(texts, ""))))
	must(0, signer.NewSigner().SignHTTP(r.ctx(), rigKeys, request, payload, "s3", DefaultRegion, now))
	_, seed, _ := strings.Cut(request.Header.Get("Authorization"), "Signature=")
	chunks := signer.NewStreamSigner(rigKeys, "s3", DefaultRegion, must(hex.DecodeString(seed)))
	var body strings.Builder
	for _, text := range append(texts, "") {
		signature := must(chunks.GetSignature(r.ctx(), nil, []byte(text), now))
		fmt.Fprintf(&body, "%x;chunk-signature=%x\r\n%s\r\n", len(text), signature, text)
	}
	sent := spoil(body.String())
	request.Body, request.ContentLength = io.NopCloser(strings.NewReader(sent)), int64(len(sent))
	return answerTo(request)
}

// The length that HTTP announces need not be signed, so a forger can end the body anywhere without hanging up.
func TestASignedStreamCountsOnlyWithItsLastChunk(t *testing.T) {
	r := newRig(t)
	const lastChunk = len("\r\n0;chunk-signature=\r\n\r\n") + 64
	for step, texts := range map[int][]string{1: {"ACGT"}, lastChunk - 1: {noise(65_536), noise(65_537), "ACGT"}} {
		for cut := 1; cut <= lastChunk; cut += step {
			r.expectIn("a forged stream", r.putSigned(texts, func(body string) string {
				return strings.Replace(body[:len(body)-cut], "ACGT", "TTTT", 1)
			}), "<Error>")
		}
		r.expectIn("a negative size", r.putSigned(texts, func(body string) string { return strings.Replace(body, "4;chunk-", "-4;chunk-", 1) }), "IncompleteBody")
	}
	r.expect("the tree", r.paths(), "")
	texts := []string{noise(65_536), noise(65_537), "ACGT"}
	r.expectIn("a whole stream", r.putSigned(texts, func(body string) string { return body }), "200 OK")
	r.expect("its object", r.get("file"), strings.Join(texts, ""))
}

func TestATrailerIsBounded(t *testing.T) {
	for _, piece := range []string{"t", "t\r\n", "\n"} {
		source := strings.NewReader("1\r\nx\r\n0\r\n" + strings.Repeat(piece, 1<<20))
		_, err := io.Copy(io.Discard, newFrames(source))
		if read := source.Size() - int64(source.Len()); err == nil || read > 3*maxFraming {
			t.Errorf("%d bytes of %q are read, and then %v", read, piece, err)
		}
	}
}

func TestALineFeedIsNoPartOfATrailingChecksum(t *testing.T) {
	const start, end = "2\r\nx\n\r\n0\r\nx-amz-checksum-crc32c:4DLBjQ==", "\r\nx-amz-trailer-signature:0\r\n\r\n"
	if got, _ := io.ReadAll(newFrames(strings.NewReader(start + "\n" + end))); string(got) != start+end {
		t.Errorf("the decoder is given %q", got)
	}
}

// The field is not exported, so only this tells plainly that a new release of the HTTP server has changed it.
func TestARequestsStreamCanBeReplaced(t *testing.T) {
	if field, ok := reflect.TypeFor[fasthttp.Request]().FieldByName("bodyStream"); !ok || field.Type != reflect.TypeFor[io.Reader]() {
		t.Fatal("fasthttp.Request no longer has the field that setBodyStream sets")
	}
	var request fasthttp.Request
	setBodyStream(&request, strings.NewReader("results"))
	if got := string(request.Body()); got != "results" {
		t.Errorf("the body is %q", got)
	}
}
