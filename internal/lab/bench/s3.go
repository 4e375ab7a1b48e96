package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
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

func startEndpoint(ctx context.Context, p *cluster.Process, beside, token string, workers int) (*endpoint, error) {
	program, err := cluster.FindEndpointProgram(beside)
	if err != nil {
		return nil, err
	}
	e := &endpoint{
		http:        &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: workers}},
		signer:      v4.NewSigner(),
		credentials: aws.Credentials{AccessKeyID: "bench", SecretAccessKey: rand.Text()},
	}
	if token != "" {
		e.credentials.AccessKeyID, e.credentials.SecretAccessKey = api.SplitBearer(token)
	}
	p.Argv = []string{program, "--listen", "127.0.0.1:0"}
	p.Env = append(p.Env, "AWS_ACCESS_KEY_ID="+e.credentials.AccessKeyID, "AWS_SECRET_ACCESS_KEY="+e.credentials.SecretAccessKey)
	if err := p.Start(); err != nil {
		return nil, err
	}
	e.url, err = p.AwaitLog(ctx, cluster.EndpointReady)
	return e, err
}

// do returns the body of the answer, and the length that its header gives.
func (e *endpoint) do(ctx context.Context, method, path string, body []byte) ([]byte, int64, error) {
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
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, 0, api.Errorf(api.Code_UNKNOWN, path, "%v", err)
	}
	if response.StatusCode != http.StatusOK {
		return nil, 0, api.Errorf(cmp.Or(statusCodes[response.StatusCode], api.Code_INTERNAL), path, "%s: %s", response.Status, data)
	}
	return data, response.ContentLength, nil
}

func (e *endpoint) Mkdir(ctx context.Context, path string) error { return e.Create(ctx, path+"/", nil) }

func (e *endpoint) Create(ctx context.Context, path string, body []byte) error {
	_, _, err := e.do(ctx, http.MethodPut, path, body)
	return err
}

func (e *endpoint) Rename(_ context.Context, from, _ string) error {
	return api.Errorf(api.Code_INVALID, from, "S3 has no rename")
}

func (e *endpoint) Stat(ctx context.Context, path string) (*api.Entry, error) {
	_, size, err := e.do(ctx, http.MethodHead, path, nil)
	if err != nil {
		return nil, err
	}
	return &api.Entry{Kind: api.Kind_FILE, Size: uint64(size)}, nil
}

func (e *endpoint) Read(ctx context.Context, path string) ([]byte, error) {
	data, _, err := e.do(ctx, http.MethodGet, path, nil)
	return data, err
}
