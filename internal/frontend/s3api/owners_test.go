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

// uploadInParts begins an upload, and returns what completes it. Its one part is a copy of source.
func (r *rig) uploadInParts(source, key string) (complete func() string) {
	id := must(r.CreateMultipartUpload(r.ctx(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})).UploadId
	part := &s3.UploadPartCopyInput{Bucket: bucket, Key: &key, UploadId: id, PartNumber: new(int32(1)), CopySource: new("runs/" + source)}
	list := &types.CompletedMultipartUpload{
		Parts: []types.CompletedPart{{PartNumber: part.PartNumber, ETag: must(r.UploadPartCopy(r.ctx(), part)).CopyPartResult.ETag}},
	}
	return func() string {
		return code(r.CompleteMultipartUpload(r.ctx(), &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: id, MultipartUpload: list}))
	}
}

func (r *rig) mkdirOwned(key string, m client.Metadata) {
	must(r.tree.Mkdir(r.ctx(), "/runs/"+key, client.MkdirOptions{Parents: true, Metadata: m}))
}

func TestADirectoryThatACopyImpliesIsAsPrivateAsItsSource(t *testing.T) {
	r := newRig(t)
	r.mkdirOwned("own", owned(0o700, "1", "2"))
	r.mkdirOwned("unlisted", owned(0o711, "1", "2"))
	r.mkdirOwned("lab", owned(0o2770, "1", "8"))
	r.mkdirOwned("lab/patients", owned(0o2750, "1", "9"))
	r.mkdirOwned("other", owned(0o2770, "3", "4"))
	for _, c := range []struct{ from, to, below, want string }{
		{"own", "moved", "/f", "700 1:2"},
		{"unlisted", "unlisted-copy", "/f", "711 1:2"},
		{"own", "deep", "/sub/f", "700 1:2"},
		{"own/sub", "published", "/f", "755 :"},
		{"lab/patients", "lab/done", "/f", "2750 1:9"},
		{"lab/run", "other/run", "/f", "2770 1:8"},
		{"own", "folder", "/", "700 1:2"},
	} {
		must(r.put(c.from+c.below, ""))
		must(r.CopyObject(r.ctx(), &s3.CopyObjectInput{Bucket: bucket, Key: new(c.to + c.below), CopySource: new("runs/" + c.from + c.below)}))
		r.expect(c.to, r.ownership(c.to), c.want)
		if c.below != "/" {
			r.expect("the completion", r.uploadInParts(c.from+c.below, c.to+"2"+c.below)(), "")
			r.expect(c.to+" in parts", r.ownership(c.to+"2"), c.want)
		}
	}
}

func TestACopyKeepsAGroupThatDecidesWhoMayRead(t *testing.T) {
	r := newRig(t)
	r.mkdirOwned("lab", owned(0o2770, "1", "8"))
	r.mkdirOwned("other", owned(0o2770, "3", "4"))
	for _, c := range []struct {
		from, to string
		source   client.Metadata
		want     string
	}{
		{"lab/patients", "lab/done/patients", owned(0o640, "1", "9"), "640 1:9"},
		{"lab/patients", "other/patients", owned(0o640, "1", "9"), "640 1:9"},
		{"lab/result", "other/result", owned(0o660, "1", "8"), "660 1:8"},
		{"lab/public", "other/public", owned(0o664, "1", "9"), "664 1:4"},
		{"home/result", "lab/shared", owned(0o640, "1", "2"), "640 1:2"},
	} {
		must(r.put(c.from, "secret"))
		must(r.tree.Update(r.ctx(), "/runs/"+c.from, c.source))
		must(r.CopyObject(r.ctx(), &s3.CopyObjectInput{Bucket: bucket, Key: &c.to, CopySource: new("runs/" + c.from)}))
		r.expect(c.to, r.ownership(c.to), c.want)
		r.expect("the completion", r.uploadInParts(c.from, c.to+"2")(), "")
		r.expect(c.to+" in parts", r.ownership(c.to+"2"), c.want)
	}
}

func TestAnUploadDoesNotOpenAPrivateDirectoryThatHasMoved(t *testing.T) {
	r := newRig(t)
	must(r.put("source", "secret"))
	private, open := owned(0o700, "1", "2"), owned(0o755, "1", "2")
	move := func(dir string) { must(r.tree.Move(r.ctx(), "/runs/"+dir, "/runs/"+dir+".done", client.MoveOptions{})) }
	for dir, c := range map[string]struct {
		was       client.Metadata
		meanwhile func(dir string)
		want      string
	}{
		"moved":          {private, move, "OperationAborted"},
		"made-open":      {private, func(dir string) { move(dir); r.mkdirOwned(dir, open) }, "OperationAborted"},
		"made-as-it-was": {private, func(dir string) { move(dir); r.mkdirOwned(dir, private) }, ""},
		"opened":         {private, func(dir string) { must(r.tree.Update(r.ctx(), "/runs/"+dir, open)) }, ""},
		"never-private":  {open, move, ""},
		"pruned-within":  {owned(0o2770, "1", "2"), func(dir string) { must(r.delete(dir + "/sub/old")) }, ""},
	} {
		r.mkdirOwned(dir, c.was)
		must(r.put(dir+"/sub/old", ""))
		complete := r.uploadInParts("source", dir+"/sub/calls")
		c.meanwhile(dir)
		r.expect(dir, complete(), c.want)
	}
}
