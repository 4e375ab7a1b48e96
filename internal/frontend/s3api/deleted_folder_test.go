package s3api

import (
	"testing"

	"github.com/coppicefs/coppice/client"
)

func TestAnEmptyFolderComesBackFromTheTrash(t *testing.T) {
	r := newRig(t)
	must(r.put("42/logs/", ""))
	must(r.delete("42/logs/"))
	must(r.tree.RestorePath(r.ctx(), "/runs/42", client.RestoreOptions{}))
	r.expect("the folder", r.get("42/logs/"), "")
}
