//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/coppicefs/coppice/client"
)

// oddS3 sends signed requests with parameters and headers that the endpoint does not support. They are refused, and change nothing.
type oddS3 struct{ *run }

func (w *oddS3) audit(context.Context, *client.Client) {}

func (w *oddS3) start() {
	w.spawn(func(rng *rand.Rand) {
		id, secret, _ := strings.Cut(w.token, ":")
		c, web := w.client(rng), &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
		for n := 0; w.going(); n++ {
			path, data := fmt.Sprint("/odd/f", n), blob(newBlob(rng, 200))
			version := must(c.Put(w.ctx, path, data, client.PutOptions{Parents: true}))
			for range 20 {
				body, header := oneOf(rng, "", "<Other/>", "other bytes"), ""
				query := oneOf(rng, "annotation", "annotation=&annotationName=x", "renameObject", "encryption", "retention", "legal-hold", "restore", "torrent", "select&select-type=2",
					"partNumber=1", "uploadId=", "Tagging", "attributes", "append&position=0", "acl", "symlink", "x-id=PutObjectAnnotation&annotation", fmt.Sprintf("p%x=1", rng.Uint32()), "", "", "")
				if query == "" {
					header = oneOf(rng, "x-amz-write-offset-bytes", "x-amz-rename-source", "x-amz-object-lock-mode", "x-amz-server-side-encryption-customer-algorithm", "x-amz-invented")
				}
				req := must(http.NewRequestWithContext(w.ctx, oneOf(rng, "PUT", "PUT", "DELETE", "POST"), "http://"+oneOf(rng, w.endpoints...).addr+path+"?"+query, strings.NewReader(body)))
				sum := sha256.Sum256([]byte(body))
				if req.Header.Set("x-amz-content-sha256", hex.EncodeToString(sum[:])); header != "" {
					req.Header.Set(header, "200")
				}
				check(v4.NewSigner().SignHTTP(w.ctx, aws.Credentials{AccessKeyID: id, SecretAccessKey: secret}, req, hex.EncodeToString(sum[:]), "s3", "us-east-1", time.Now()))
				status := 0
				if resp, err := web.Do(req); err == nil {
					_, _ = io.Copy(io.Discard, resp.Body)
					status, _ = resp.StatusCode, resp.Body.Close()
				}
				w.operations.Add(1)
				w.count(fmt.Sprint("odd S3 requests: ", status))
				w.note("odd %s %s?%s %s: %d", req.Method, path, query, header, status)
				got, info, err := c.ReadFile(w.ctx, path)
				if classify(err) != nothing && (!bytes.Equal(got, data) || info.Changed != version) {
					w.violation("P60 an S3 request that is not supported changes the object", "%s %s?%s %s got %d; now %d bytes: %v", req.Method, path, query, header, status, len(got), err)
					break
				} else if status/100 == 2 {
					w.violation("P60 an S3 request that is not supported succeeds", "%s %s?%s %s got %d", req.Method, path, query, header, status)
				}
				sleep(0.05)
			}
		}
	})
}
