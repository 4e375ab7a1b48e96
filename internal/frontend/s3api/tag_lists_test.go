package s3api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestAReadHeedsEachTagOfAList(t *testing.T) {
	r := newRig(t)
	own := *must(r.put("file", "results")).ETag
	for headers, want := range map[string]string{
		`If-Match: "a", OWN`:                        "200",
		`If-Match: OWN,"a"`:                         "200",
		`If-Match: "a"|If-Match: OWN`:               "200",
		`If-Match: *`:                               "200",
		`If-Match: "a", "b"`:                        "412",
		`If-Match: "a,*,b"`:                         "412",
		`If-Match: W/OWN`:                           "412",
		`If-None-Match: "a", OWN`:                   "304",
		`If-None-Match: W/OWN`:                      "304",
		`If-None-Match: *`:                          "304",
		`If-None-Match: "a", "b"`:                   "200",
		`If-Match: "a", OWN|If-None-Match: "a","b"`: "200",
	} {
		for _, line := range []string{"GET /runs/file", "HEAD /runs/file"} {
			r.expect(line+" "+headers, r.request(line, strings.Split(strings.ReplaceAll(headers, "OWN", own), "|")...)[:3], want)
		}
	}
}

// Two lines of one header are a list too, of which only the first tag would be checked.
func TestAChangeWithAListOfTagsIsRefused(t *testing.T) {
	r := newRig(t)
	own := *must(r.put("file", "results")).ETag
	const source = "X-Amz-Copy-Source"
	for _, c := range [][]string{
		{"PUT /runs/file", `If-None-Match: "a"`, "If-None-Match: *"},
		{"PUT /runs/copy", source + ": runs/file", source + `-If-None-Match: "a"`, source + "-If-None-Match: " + own},
		{"PUT /runs/copy", source + ": runs/file", source + `-If-None-Match: "a", ` + own},
		{"PUT /runs/copy", source + ": runs/file", source + `-If-Match: "a", ` + own},
	} {
		r.expectIn(strings.Join(c, ", "), r.request(c[0], c[1:]...), "NotImplemented")
	}
	r.expect("the tree", r.paths()+": "+r.get("file"), "file: results")
}

func TestTheRefusalOfAWrongSizeSaysWhichWasSent(t *testing.T) {
	r := newRig(t)
	id := r.begin()
	parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{must(r.part(id, 1, "small"))}}
	_, err := r.CompleteMultipartUpload(r.ctx(), &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: largeKey, UploadId: id, MultipartUpload: parts, MpuObjectSize: new(int64(9)),
	})
	r.expectIn("the refusal", fmt.Sprint(err), "header value 9 does not match what was computed: 5")
}
