package s3api

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// rclone keeps a file's time, and a large one's MD5, in its metadata, and trusts them over the object's own.
func TestMetadataGoesWithTheBytesThatItDescribed(t *testing.T) {
	r := newRig(t)
	for _, text := range []string{"sample=AAAA", noise(api.MaxInline + 1)} {
		must(r.PutObject(r.ctx(), &s3.PutObjectInput{
			Bucket: bucket, Key: new("sheet"), Body: strings.NewReader(text), Metadata: map[string]string{"mtime": "7"},
			ContentEncoding: new("br"),
		}))
		must(r.tree.Begin().Update("/runs/sheet", client.Metadata{Mode: new(uint32(0o600)), ModTime: time.Unix(9, 0)}).Commit(r.ctx()))
		r.expect("after chmod and touch", fmt.Sprint(must(r.head("sheet")).Metadata), "map[mtime:7]")

		must(r.tree.Begin().Patch(&api.Patch{Path: "/runs/sheet", Edits: []*api.Edit{{Offset: 7, Content: &api.Edit_Data{Data: []byte("BBBB")}}}}).Commit(r.ctx()))
		must(r.CopyObject(r.ctx(), &s3.CopyObjectInput{Bucket: bucket, Key: new("copy"), CopySource: new("runs/sheet")}))
		for _, key := range []string{"sheet", "copy"} {
			head := must(r.head(key))
			r.expect("the metadata of "+key, fmt.Sprint(head.Metadata), "map[]")
			r.expect("the encoding of "+key, fmt.Sprint(head.ContentEncoding), "<nil>")
			r.expectIn("the ETag of "+key, *head.ETag, "-1")
		}
	}
}

func TestAKeyThatLooksLikeAVersionCanBeCopied(t *testing.T) {
	r := newRig(t)
	must(r.put("a", "another"))
	must(r.put("a?versionId=null", "this one"))
	must(r.CopyObject(r.ctx(), &s3.CopyObjectInput{Bucket: bucket, Key: new("copy"), CopySource: new("runs/a%3FversionId%3Dnull")}))
	r.expect("the copy", r.get("copy"), "this one")
}

// A restore brings back an older time, for which HTTP prescribes 304. The ETag still tells that the bytes differ.
func TestAnETagShowsARestoreThatATimeDoesNot(t *testing.T) {
	r := newRig(t)
	old := must(r.tree.Put(r.ctx(), "/runs/sheet", []byte("monday"), client.PutOptions{Metadata: client.Metadata{ModTime: time.Unix(9, 0)}}))
	must(r.put("sheet", "friday"))
	cached := must(r.head("sheet"))
	must(r.tree.Copy(r.ctx(), "/runs/sheet", "/runs/sheet", client.CopyOptions{From: r.tree.At(old), Replace: true}))
	in := &s3.GetObjectInput{Bucket: bucket, Key: new("sheet"), IfModifiedSince: cached.LastModified}
	r.expect("by its time", r.fetch(in), "NotModified")
	in.IfNoneMatch = cached.ETag
	r.expect("by its ETag too", r.fetch(in), "monday")
}

// s3cmd sends no User-Agent. If the ETag is no MD5 it looks for one in its own metadata, and without that compares only sizes.
func TestAClientThatComparesSumsSeesAChangeOfTheSameSize(t *testing.T) {
	r := newRig(t)
	sumOf := func(text string) string {
		must(r.tree.Put(r.ctx(), "/runs/verdict", []byte(text), client.PutOptions{Replace: true}))
		request := must(http.NewRequest(http.MethodHead, *r.Options().BaseEndpoint+"/runs/verdict", nil))
		request.Header.Set(contentSHA256, "UNSIGNED-PAYLOAD")
		request.Header.Set("User-Agent", "")
		must(0, signer.NewSigner().SignHTTP(r.ctx(), rigKeys, request, "UNSIGNED-PAYLOAD", "s3", DefaultRegion, time.Now()))
		response := must(http.DefaultClient.Do(request))
		defer response.Body.Close()
		return response.Header.Get("X-Amz-Meta-S3cmd-Attrs")
	}
	r.expect("a small file's sum", sumOf("FAIL"), fmt.Sprintf("md5:%x", md5.Sum([]byte("FAIL"))))
	before, after := sumOf(strings.Repeat("a", maxSummed+1)), sumOf(strings.Repeat("b", maxSummed+1))
	if before == after || strings.Contains(after, "-") {
		t.Errorf("a large file's sum has gone from %q to %q", before, after)
	}
	r.expect("what other clients get", fmt.Sprint(must(r.head("verdict")).Metadata), "map[]")

	// To modify a file, or copy it in parts, s3cmd sends back what its HEAD has given.
	must(r.CopyObject(r.ctx(), &s3.CopyObjectInput{
		Bucket: bucket, Key: new("copy"), CopySource: new("runs/verdict"), MetadataDirective: "REPLACE", Metadata: map[string]string{"s3cmd-attrs": after},
	}))
	r.expect("a copy's metadata", fmt.Sprint(must(r.head("copy")).Metadata), "map[]")
}
