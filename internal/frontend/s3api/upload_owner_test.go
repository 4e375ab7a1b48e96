package s3api

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// Neither of these parts has chunks of its own, so the write lease does not refuse them.
func TestAnotherTokenCannotReplaceAPart(t *testing.T) {
	g := newGuarded(t)
	must(g.put("source", noise(2*api.MaxInline)))
	grant := &admin.Grant{Path: "/runs", Read: true, Write: true}
	owner, other := g.as("owner", grant), g.as("other", grant)
	id := owner.begin()
	one := must(owner.part(id, 1, "results"))
	g.expect("an empty part", code(other.part(id, 1, "")), "AccessDenied")
	g.expect("a copied part", code(other.UploadPartCopy(g.ctx(), &s3.UploadPartCopyInput{
		Bucket: bucket, Key: largeKey, UploadId: id, PartNumber: one.PartNumber, CopySource: new("runs/source"),
	})), "AccessDenied")
	g.expect("the completion", code(owner.complete(id, one)), "")
	g.expect("the object", g.get(*largeKey), "results")
}

// A token that may not delete leaves its upload's directory behind.
func TestTheRemainsOfAnUploadAreNoCommonPrefix(t *testing.T) {
	g := newGuarded(t)
	must(g.tree.Mkdir(g.ctx(), "/runs/a", client.MkdirOptions{}))
	worker := g.as("worker", &admin.Grant{Path: "/runs/a", Read: true, Write: true})
	id := worker.begin()
	must(worker.complete(id, must(worker.part(id, 1, "results"))))
	must(g.tree.Remove(g.ctx(), "/runs/"+*largeKey, client.RemoveOptions{}))
	must(g.put("b/deep/empty", ""))
	var prefixes []string
	for _, common := range must(g.ListObjectsV2(g.ctx(), &s3.ListObjectsV2Input{Bucket: bucket, Delimiter: new("/")})).CommonPrefixes {
		prefixes = append(prefixes, *common.Prefix)
	}
	g.expect("the prefixes", fmt.Sprint(prefixes), "[b/]")
}

// An upload's directory is in the bucket, where every user of a mount can look.
func TestAnUploadIntoAPrivateDirectoryShowsItsBytesToNobodyElse(t *testing.T) {
	g := newGuarded(t)
	ids := map[string][]byte{api.UIDAttr: []byte("1001"), api.GIDAttr: []byte("1002")}
	private := client.Metadata{Mode: new(uint32(0o2770)), Attrs: ids}
	must(g.tree.Mkdir(g.ctx(), "/runs/group", client.MkdirOptions{Metadata: private}))
	// Two copies of this file have more extents than one write may have, and so need a draft.
	source := &api.Patch{Path: "/runs/group/source", Create: true}
	for i := range uint64(api.MaxEdits / 3) {
		at := (i + 1) * (2 * minPartSize / (api.MaxEdits / 3))
		source.Edits = append(source.Edits, &api.Edit{Offset: at * 16, Content: &api.Edit_Data{Data: []byte("secret")}})
	}
	first := must(g.tree.Begin().Patch(source).Commit(g.ctx()))
	worker := g.as("worker", &admin.Grant{Path: "/runs", Read: true, Write: true})
	key := new("group/copy")
	id := must(worker.CreateMultipartUpload(g.ctx(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})).UploadId
	list := new(types.CompletedMultipartUpload)
	for _, number := range []int32{1, 2} {
		copied := must(worker.UploadPartCopy(g.ctx(), &s3.UploadPartCopyInput{
			Bucket: bucket, Key: key, UploadId: id, PartNumber: &number, CopySource: new("runs/group/source"),
		}))
		list.Parts = append(list.Parts, types.CompletedPart{PartNumber: &number, ETag: copied.CopyPartResult.ETag})
	}
	must(worker.CompleteMultipartUpload(g.ctx(), &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: id, MultipartUpload: list,
	}))

	ownership := func(info client.Info) string {
		return fmt.Sprintf("%o %s:%s", info.Mode, info.Attrs[api.UIDAttr], info.Attrs[api.GIDAttr])
	}
	object := must(g.tree.Stat(g.ctx(), "/runs/group/copy"))
	g.expect("the object", ownership(object), "660 1001:1002")
	seen := map[string]bool{}
	for version := first; version <= object.Version; version++ {
		for file, err := range g.tree.At(version).List(g.ctx(), "/runs/"+uploadPrefix+*id, client.ListOptions{}) {
			if !client.Absent(err) {
				g.expect(file.Name, ownership(must(file, err)), "600 0:")
				seen[file.Name] = true
			}
		}
	}
	g.expect("the parts and drafts", fmt.Sprint(len(seen)), "3")
}
