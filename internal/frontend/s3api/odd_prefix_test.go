package s3api

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/client"
)

// A file whose path is not UTF-8, or is too long for a key, is listed but cannot be fetched. A tool that
// walks by directory, as rclone does, must meet it or an error. If not, it reports a whole copy without it.
func TestADirectoryThatCannotBeAKeyIsNotListedAsEmpty(t *testing.T) {
	r := newRig(t)
	for _, prefix := range []string{"m\xfcller/", strings.Repeat(strings.Repeat("d", 250)+"/", 5)} {
		must(r.tree.Put(r.ctx(), "/runs/"+prefix+"reads.bam", nil, client.PutOptions{Parents: true}))
		page, err := r.ListObjectsV2(r.ctx(), &s3.ListObjectsV2Input{Bucket: bucket, Prefix: &prefix, Delimiter: new("/")})
		if err != nil || len(page.Contents) == 0 {
			t.Errorf("%.20q holds a file, and is listed as empty: %v", prefix, err)
		}
	}
	shown := must(r.ListObjectsV2(r.ctx(), &s3.ListObjectsV2Input{Bucket: bucket, Prefix: new("m"), Delimiter: new("/")})).CommonPrefixes[0].Prefix
	r.expect("the name as XML has it", code(r.ListObjectsV2(r.ctx(), &s3.ListObjectsV2Input{Bucket: bucket, Prefix: shown})), "InvalidArgument")
}
