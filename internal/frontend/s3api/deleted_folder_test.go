package s3api

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/client"
)

func TestAnEmptyFolderComesBackFromTheTrash(t *testing.T) {
	r := newRig(t)
	must(r.put("42/logs/", ""))
	must(r.delete("42/logs/"))
	must(r.tree.RestorePath(r.ctx(), "/runs/42", client.RestoreOptions{}))
	r.expect("the folder", r.get("42/logs/"), "")
}

func TestAKeyTakesThePlaceOfADirectoryThatNoListingShows(t *testing.T) {
	r := newRig(t)
	must(r.put("source", "copied"))
	must(r.put("folder/", ""))
	for _, dir := range []string{"put", "copy"} {
		must(r.tree.Mkdir(r.ctx(), "/runs/"+dir, client.MkdirOptions{}))
	}
	must(r.put("put", "put"))
	must(r.CopyObject(r.ctx(), &s3.CopyObjectInput{Bucket: bucket, Key: new("copy"), CopySource: new("runs/source")}))
	r.expect("the keys", r.get("put")+" "+r.get("copy"), "put copied")
	must(r.tree.FindTrash(r.ctx(), "/runs/put"))
	r.expect("a put over a folder", code(r.put("folder", "")), "ExistingObjectIsDirectory")
}
