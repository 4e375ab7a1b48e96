package s3api

import (
	"crypto/md5"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func TestAnObjectIsAFile(t *testing.T) {
	r := newRig(t)
	for _, size := range []int{0, 1, api.MaxInline, api.MaxInline + 1, usualChunk, usualChunk + 100} {
		key, body := fmt.Sprint("a/b/", size), noise(size)
		r.expect("ETag", *must(r.put(key, body)).ETag, fmt.Sprintf(`"%x"`, md5.Sum([]byte(body))))
		r.expect("through S3", r.get(key), body)
		data, _, err := r.tree.ReadFile(r.ctx(), "/runs/"+key)
		r.expect("in the tree", string(must(data, err)), body)
	}
	body, key := noise(usualChunk+100), new(fmt.Sprint("a/b/", usualChunk+100))
	for spec, want := range map[string]string{
		"0-0": body[:1], "-7": body[len(body)-7:], "8388600-8388620": body[8388600:8388621], "99999999-": "InvalidRange",
	} {
		r.expect(spec, r.fetch(&s3.GetObjectInput{Bucket: bucket, Key: key, Range: new("bytes=" + spec)}), want)
	}
	must(r.tree.Symlink(r.ctx(), "a/b/1", "/runs/link", client.PutOptions{}))
	r.expect("a symlink", r.get("link"), "a/b/1")
	r.expect("a directory", r.get("a/b"), "NoSuchKey")
	r.expect("no bucket", r.fetch(&s3.GetObjectInput{Bucket: new("none"), Key: key}), "NoSuchBucket")
}

func TestAKeyThatCannotBeAPathIsRefused(t *testing.T) {
	r := newRig(t)
	must(r.put("dir/file", ""))
	for key, want := range map[string]string{
		"a//b": "InvalidArgument", "a/./b": "InvalidArgument", "a/../b": "InvalidArgument", "a\x00b": "InvalidArgument",
		strings.Repeat("n", 256): "InvalidArgument", strings.Repeat("n/", 512) + "n": "KeyTooLongError",
		uploadPrefix + "x/00001": "InvalidArgument", "dir": "ExistingObjectIsDirectory",
		"dir/file/below": "ObjectParentIsFile", "dir/file/": "ObjectParentIsFile", "folder/": "DirectoryObjectContainsData",
	} {
		r.expect(key, code(r.put(key, "body")), want)
	}
	r.expect("the tree", r.paths(), "dir dir/file")
}

func TestWhatIsDeletedOrReplacedGoesToTheTrash(t *testing.T) {
	r := newRig(t)
	must(r.tree.Mkdir(r.ctx(), "/runs/task", client.MkdirOptions{}))
	for _, key := range []string{"task/a/b/c", "task/a/d/e", "task/a/b/c", "folder/", "folder/f"} {
		must(r.put(key, ""))
	}
	must(r.delete("folder/"))
	r.expect("beneath a deleted folder", r.get("folder/f"), "")
	batch := []types.ObjectIdentifier{{Key: new("task/a/b/c")}, {Key: new("task/a/d/e")}, {Key: new("none")}, {Key: new("a//b")}}
	out := must(r.DeleteObjects(r.ctx(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: batch}}))
	if len(out.Deleted) != 3 || len(out.Errors) != 1 {
		t.Errorf("%d deleted and %d refused, want 3 and 1", len(out.Deleted), len(out.Errors))
	}
	r.expect("with an object", code(r.DeleteBucket(r.ctx(), &s3.DeleteBucketInput{Bucket: bucket})), "BucketNotEmpty")
	must(r.delete("folder/f"))
	r.expect("only the directory that no key implied stays", r.paths(), "task")
	if trash := r.trash(); strings.Count(trash, "a/b/c") != 2 || !strings.Contains(trash, "a/d/e") {
		t.Errorf("the trash has %s", trash)
	}
	must(r.DeleteBucket(r.ctx(), &s3.DeleteBucketInput{Bucket: bucket}))
	r.expect("a put into a deleted bucket", code(r.put("a/b", "")), "NoSuchBucket")
}

func TestConditionalWritesLoseNoUpdate(t *testing.T) {
	const workers, each = 6, 3
	r := newRig(t)
	ends, key := []*rig{r, r.another()}, new("a/counter")
	var created atomic.Int32
	together(workers, func(i int) {
		r := ends[i%2]
		if _, err := r.PutObject(r.ctx(), &s3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader("0"), IfNoneMatch: new("*")}); err == nil {
			created.Add(1)
		}
		for done := 0; done < each; {
			old := r.get(*key)
			next := strings.NewReader(strconv.Itoa(must(strconv.Atoi(old)) + 1))
			etag := fmt.Sprintf(`"%x"`, md5.Sum([]byte(old)))
			switch refusal := code(r.PutObject(r.ctx(), &s3.PutObjectInput{Bucket: bucket, Key: key, Body: next, IfMatch: &etag})); refusal {
			case "":
				done++
			case "PreconditionFailed":
			default:
				panic(refusal)
			}
		}
	})
	r.expect("creators", fmt.Sprint(created.Load()), "1")
	r.expect("the count", r.get(*key), strconv.Itoa(workers*each))
}

func TestAnETagChangesWithWhatTheKeyLeadsTo(t *testing.T) {
	r := newRig(t)
	// Twins: the same name, size, time and stamps, but not the same bytes.
	parents := client.PutOptions{Parents: true}
	must(r.tree.Begin().Put("/runs/a/out", []byte("a"), parents).Put("/runs/b/out", []byte("b"), parents).Commit(r.ctx()))
	before := must(r.head("a/out")).ETag
	r.expect("in a listing", *must(r.ListObjectsV2(r.ctx(), &s3.ListObjectsV2Input{Bucket: bucket})).Contents[0].ETag, *before)
	must(r.tree.Begin().Move("/runs/a", "/runs/old", client.MoveOptions{}).Move("/runs/b", "/runs/a", client.MoveOptions{}).Commit(r.ctx()))
	r.expect("after a swap", r.fetch(&s3.GetObjectInput{Bucket: bucket, Key: new("a/out"), IfMatch: before}), "PreconditionFailed")

	before = must(r.put("file", "one")).ETag
	keep := client.PutOptions{Replace: true, Metadata: client.Metadata{Attrs: must(r.tree.Stat(r.ctx(), "/runs/file")).Attrs}}
	must(r.tree.Put(r.ctx(), "/runs/file", []byte("two"), keep))
	r.expect("after an edit that keeps attributes", r.fetch(&s3.GetObjectInput{Bucket: bucket, Key: new("file"), IfMatch: before}), "PreconditionFailed")
}

func TestCopyIsAClone(t *testing.T) {
	r := newRig(t)
	body := noise(1 << 20)
	in := &s3.PutObjectInput{Bucket: bucket, Key: new("from"), Body: strings.NewReader(body), Metadata: map[string]string{"lab": "4"}}
	etag := *must(r.PutObject(r.ctx(), in)).ETag
	stored := must(r.cluster.Store.Usage(r.ctx(), dataPrefix(r)))
	copied := must(r.CopyObject(r.ctx(), &s3.CopyObjectInput{Bucket: bucket, Key: new("a/to"), CopySource: new("runs/from")}))
	r.expect("ETag", *copied.CopyObjectResult.ETag, etag)
	r.expect("metadata", must(r.head("a/to")).Metadata["lab"], "4")
	r.expect("bytes", r.get("a/to"), body)
	if now := must(r.cluster.Store.Usage(r.ctx(), dataPrefix(r))); stored.Bytes != int64(len(body))+int64(api.IndexSize(1<<20)) || now != stored {
		t.Errorf("the store had %v, and has %v", stored, now)
	}
	onto := &s3.CopyObjectInput{Bucket: bucket, Key: new("a/to"), CopySource: new("runs/from"), IfNoneMatch: new("*")}
	r.expect("only if new", code(r.CopyObject(r.ctx(), onto)), "PreconditionFailed")

	must(r.CopyObject(r.ctx(), &s3.CopyObjectInput{
		Bucket: bucket, Key: new("from"), CopySource: new("runs/from"), MetadataDirective: types.MetadataDirectiveReplace, ContentType: new("a/b"),
	}))
	head := must(r.head("from"))
	r.expect("new metadata", fmt.Sprint(*head.ETag, *head.ContentType, len(head.Metadata)), etag+"a/b0")
}

func dataPrefix(r *rig) string {
	return strings.TrimPrefix(r.cluster.Store.Config.Prefix+"/data/", "/")
}

func TestANamedVersionCanBeRead(t *testing.T) {
	r := newRig(t)
	must(r.put("a/file", "then"))
	must(r.tree.NameVersion(r.ctx(), "paper", 0))
	must(r.delete("a/file"))
	then, key := new("runs--at--paper"), new("a/file")
	r.expect("as a bucket", r.fetch(&s3.GetObjectInput{Bucket: then, Key: key}), "then")
	r.expect("as a version id", r.fetch(&s3.GetObjectInput{Bucket: bucket, Key: key, VersionId: new("paper")}), "then")
	r.expect("no such name", r.fetch(&s3.GetObjectInput{Bucket: bucket, Key: key, VersionId: new("draft")}), "NoSuchVersion")
	r.expect("a listing", *must(r.ListObjectsV2(r.ctx(), &s3.ListObjectsV2Input{Bucket: then})).Contents[0].Key, *key)
	r.expect("a write", code(r.PutObject(r.ctx(), &s3.PutObjectInput{Bucket: then, Key: key})), "AccessDenied")
	must(r.CopyObject(r.ctx(), &s3.CopyObjectInput{Bucket: bucket, Key: key, CopySource: new("runs/a/file?versionId=paper")}))
	r.expect("restored", r.get(*key), "then")
	r.expect("a delete of the version", code(r.DeleteObject(r.ctx(), &s3.DeleteObjectInput{Bucket: bucket, Key: key, VersionId: new("paper")})), "AccessDenied")
}
