package s3api

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/api"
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
