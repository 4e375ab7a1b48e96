package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/cluster"
)

// endpoint is a workload.Frontend that makes signed S3 requests. The whole of an S3 SDK would cost the load
// more than the endpoint spends on answering. A workload's names need no escaping, and its root is a bucket.
type endpoint struct {
	url         string
	http        *http.Client
	signer      *v4.Signer
	credentials aws.Credentials
}

// statusCodes gives the meaning of each refusal that a correct endpoint may answer with.
var statusCodes = map[int]api.Code{
	http.StatusNotFound:            api.Code_NOT_FOUND,
	http.StatusServiceUnavailable:  api.Code_UNKNOWN,
	http.StatusInternalServerError: api.Code_UNKNOWN,
}

// openKey is the access key and the secret of an endpoint whose servers have no tokens, and so no secrets either.
const openKey = "bench"

// startEndpoint returns the endpoint's URL.
func startEndpoint(ctx context.Context, p *cluster.Process, beside string) (string, error) {
	program, err := cluster.FindEndpointProgram(beside)
	if err != nil {
		return "", err
	}
	p.Argv = []string{program, "--listen", "127.0.0.1:0"}
	p.Env = append(p.Env, "AWS_ACCESS_KEY_ID="+openKey, "AWS_SECRET_ACCESS_KEY="+openKey)
	if err := p.Start(); err != nil {
		return "", err
	}
	return p.AwaitLog(ctx, cluster.EndpointReady)
}

func newEndpoint(url, token string, workers int) *endpoint {
	e := &endpoint{
		url:         url,
		http:        &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: workers}},
		signer:      v4.NewSigner(),
		credentials: aws.Credentials{AccessKeyID: openKey, SecretAccessKey: openKey},
	}
	if token != "" {
		e.credentials.AccessKeyID, e.credentials.SecretAccessKey = api.SplitBearer(token)
	}
	return e
}

// do returns the body of the answer, and the length that its header gives.
func (e *endpoint) do(ctx context.Context, method, path string, body []byte) (io.ReadCloser, int64, error) {
	request, err := http.NewRequestWithContext(ctx, method, e.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, 0, err
	}
	sum := sha256.Sum256(body)
	hash := hex.EncodeToString(sum[:])
	request.Header.Set("X-Amz-Content-Sha256", hash)
	if err := e.signer.SignHTTP(ctx, e.credentials, request, hash, "s3", "us-east-1", time.Now()); err != nil {
		return nil, 0, err
	}
	response, err := e.http.Do(request)
	if err != nil {
		return nil, 0, api.Errorf(api.Code_UNKNOWN, path, "%v", err)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		reason, _ := io.ReadAll(response.Body)
		return nil, 0, api.Errorf(cmp.Or(statusCodes[response.StatusCode], api.Code_INTERNAL), path, "%s: %s", response.Status, reason)
	}
	return response.Body, response.ContentLength, nil
}

func (e *endpoint) address() string { return e.url }

func (e *endpoint) Mkdir(ctx context.Context, path string) error { return e.Create(ctx, path+"/", nil) }

func (e *endpoint) Create(ctx context.Context, path string, body []byte) error {
	answer, _, err := e.do(ctx, http.MethodPut, path, body)
	if err != nil {
		return err
	}
	return answer.Close()
}

// put needs the whole body first, to sign it.
func (e *endpoint) put(ctx context.Context, path string, body io.Reader, size int64) error {
	data := make([]byte, size)
	if _, err := io.ReadFull(body, data); err != nil {
		return err
	}
	return e.Create(ctx, path, data)
}

func (e *endpoint) Rename(_ context.Context, from, _ string) error {
	return api.Errorf(api.Code_INVALID, from, "S3 has no rename")
}

func (e *endpoint) Stat(ctx context.Context, path string) (*api.Entry, error) {
	answer, size, err := e.do(ctx, http.MethodHead, path, nil)
	if err != nil {
		return nil, err
	}
	return &api.Entry{Kind: api.Kind_FILE, Size: uint64(size)}, answer.Close()
}

func (e *endpoint) open(ctx context.Context, path string) (io.ReadCloser, int64, error) {
	return e.do(ctx, http.MethodGet, path, nil)
}

func (e *endpoint) Read(ctx context.Context, path string) ([]byte, error) {
	answer, _, err := e.open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	data, err := io.ReadAll(answer)
	if err != nil {
		return nil, api.Errorf(api.Code_UNKNOWN, path, "%v", err)
	}
	return data, nil
}
