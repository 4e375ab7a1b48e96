package s3api

import (
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// The SDK for JavaScript moves the x-amz- headers of a presigned request into its query, as here.
func TestWhatAPresignedURLAsksForIsDoneOrRefused(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	send := func(key, parameter, value, body string) (status string, ok bool) {
		query := url.Values{"X-Amz-Expires": {"900"}, parameter: {value}}
		request := must(http.NewRequest(http.MethodPut, *r.Options().BaseEndpoint+"/runs/"+key+"?"+query.Encode(), nil))
		keys := aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}
		link, _, err := signer.NewSigner().PresignHTTP(r.ctx(), keys, request, "UNSIGNED-PAYLOAD", "s3", DefaultRegion, time.Now())
		must(0, err)
		response := must(http.DefaultClient.Do(must(http.NewRequest(http.MethodPut, link, strings.NewReader(body)))))
		must(0, response.Body.Close())
		return response.Status, response.StatusCode == http.StatusOK
	}

	must(r.put("source", "new"))
	must(r.put("target", "old"))
	want := "old"
	status, ok := send("target", "x-amz-copy-source", "runs/source", "")
	if ok {
		want = "new"
	}
	r.expect("the target of a copy, after "+status, r.get("target"), want)

	sum := sha256.Sum256([]byte("the right bytes"))
	status, _ = send("checked", "x-amz-checksum-sha256", base64.StdEncoding.EncodeToString(sum[:]), "the wrong bytes")
	r.expect("a body with another checksum, after "+status, r.get("checked"), "NoSuchKey")
}
