package s3api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func owned(mode uint32, uid, gid string) client.Metadata {
	return client.Metadata{Mode: &mode, Attrs: map[string][]byte{api.UIDAttr: []byte(uid), api.GIDAttr: []byte(gid)}}
}

func (r *rig) ownership(key string) string {
	info, err := r.tree.Stat(r.ctx(), "/runs/"+key)
	if err != nil {
		return "gone"
	}
	return fmt.Sprintf("%o %s:%s", info.Mode, info.Attrs[api.UIDAttr], info.Attrs[api.GIDAttr])
}

func TestACopyInPartsIsAsPrivateAsItsSource(t *testing.T) {
	r := newRig(t)
	tx := r.tree.Begin().Mkdir("/runs/group", client.MkdirOptions{Metadata: owned(0o2775, "7", "8")})
	for name, m := range map[string]client.Metadata{
		"private": owned(0o600, "1", "2"), "ours": owned(0o640, "1", "2"), "theirs": owned(0o640, "3", "4"),
		"public": owned(0o644, "5", "6"), "scattered": owned(0o600, "1", "2"),
	} {
		patch := &api.Patch{Path: "/runs/" + name, Create: true, Edits: []*api.Edit{{Content: &api.Edit_Size{Size: minPartSize}}}}
		if name == "scattered" { // Two copies have more extents than one write may have, and so need a draft.
			for i := range uint64(api.MaxEdits / 3) {
				patch.Edits = append(patch.Edits, &api.Edit{Offset: i << 16, Content: &api.Edit_Data{Data: []byte("secret")}})
			}
		}
		tx.Patch(patch).Update(patch.Path, m)
	}
	must(tx.Commit(r.ctx()))
	for _, c := range []struct {
		sources, to, want string
		checksum          types.ChecksumAlgorithm
	}{
		{sources: "private private", to: "new", want: "600 1:2"},
		{sources: "private", to: "summed", want: "600 1:2", checksum: types.ChecksumAlgorithmCrc32},
		{sources: "scattered scattered", to: "drafted", want: "600 1:2"},
		{sources: "private", to: "group/new", want: "600 1:8"},
		{sources: "private", to: "public", want: "600 1:6"},
		{sources: "ours theirs", to: "joined", want: "600 0:2"},
	} {
		begin := &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &c.to, ChecksumAlgorithm: c.checksum}
		id, list := must(r.CreateMultipartUpload(r.ctx(), begin)).UploadId, new(types.CompletedMultipartUpload)
		for i, source := range strings.Fields(c.sources) {
			number := new(int32(i + 1))
			copied := must(r.UploadPartCopy(r.ctx(), &s3.UploadPartCopyInput{
				Bucket: bucket, Key: &c.to, UploadId: id, PartNumber: number, CopySource: new("runs/" + source),
			}))
			list.Parts = append(list.Parts, types.CompletedPart{PartNumber: number, ETag: copied.CopyPartResult.ETag})
		}
		must(r.CompleteMultipartUpload(r.ctx(), &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: &c.to, UploadId: id, MultipartUpload: list}))
		r.expect(c.to, r.ownership(c.to), c.want)
	}
}

func TestADirectoryThatWasGivenOwnersOutlastsItsLastKey(t *testing.T) {
	r := newRig(t)
	for want, m := range map[string]client.Metadata{
		"2770 1:2": owned(0o2770, "1", "2"),
		"700 :":    owned(0o700, "", ""),
		"755 1:2":  owned(0o755, "1", "2"),
		"755 :":    {Attrs: map[string][]byte{api.XattrPrefix + "user.study": []byte("liver")}},
		"gone":     {},
	} {
		must(r.put(want+"/calls.vcf", "private"))
		must(r.tree.Update(r.ctx(), "/runs/"+want, m))
		must(r.put(want+"/implied/calls.vcf", "private"))
		must(r.delete(want + "/calls.vcf"))
		must(r.delete(want + "/implied/calls.vcf"))
		r.expect("the directory", r.ownership(want), want)
		r.expect("one that only inherited "+want, r.ownership(want+"/implied"), "gone")
	}
}
