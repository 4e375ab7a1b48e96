package s3api

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
)

// A client that has waited too long for a completion asks again, while the first is still writing its draft.
func TestCompletionsSideBySideMakeOneWholeObject(t *testing.T) {
	for _, mayDelete := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			g := newGuarded(t)
			text := noise(48 * api.MaxInline) // Two parts of so much inline data are too many for one write.
			source := &api.Patch{Path: "/runs/source", Create: true}
			for data := range slices.Chunk([]byte(text), api.MaxInline) {
				source.Edits = append(source.Edits, &api.Edit{Append: true, Content: &api.Edit_Data{Data: data}})
			}
			source.Edits = append(source.Edits, &api.Edit{Content: &api.Edit_Size{Size: minPartSize}})
			text += string(make([]byte, minPartSize-len(text)))
			must(g.tree.Begin().Patch(source).Commit(g.ctx()))
			worker := g.as("worker", &admin.Grant{Path: "/runs", Read: true, Write: true, Delete: mayDelete})
			id := worker.begin()
			var parts []types.CompletedPart
			for _, number := range []int32{1, 2, 3} {
				copied := must(worker.UploadPartCopy(g.ctx(), &s3.UploadPartCopyInput{
					Bucket: bucket, Key: largeKey, UploadId: id, PartNumber: &number, CopySource: new("runs/source"),
				}))
				parts = append(parts, types.CompletedPart{PartNumber: &number, ETag: copied.CopyPartResult.ETag})
			}
			var group sync.WaitGroup
			for range 3 {
				group.Go(func() { g.expect("a completion", code(worker.complete(id, parts...)), "") })
			}
			group.Wait()
			g.expect("the object", g.get(*largeKey), text+text+text)
			for path := range strings.FieldsSeq(g.trash()) {
				// A token that may not delete can destroy no bytes, so what it empties of its upload goes there.
				if mayDelete || !strings.HasPrefix(path, "/runs/.s3-upload-") {
					t.Errorf("%s is in the trash", path)
				}
			}
			if size := must(g.tree.Stat(g.ctx(), "/runs")).Size; size != 4*minPartSize {
				t.Errorf("the bucket has %d bytes, so a draft is left", size)
			}
		})
	}
}
