package s3api

import (
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// A directory that a key implied goes with its last key. Nobody who deletes a key means to take a quota away.
func TestAQuotaOutlastsTheLastKeyBeneathIt(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	must(r.put("liver/first", "x"))
	must(r.tree.SetQuota(r.ctx(), "/runs/liver", client.Quota{Bytes: 100}))
	must(r.delete("liver/first"))
	r.expect("a put beyond the quota", code(r.put("liver/second", noise(1000))), "QuotaExceeded")
}
