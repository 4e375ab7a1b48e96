package commit_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// A save's version must show the file that was saved, since the writer guards its next save with that.
// This holds beside the replacement of any directory above the file, and so it must for the root.
func TestASaveAndAReplacementOfTheRootDoNotShareAVersion(t *testing.T) {
	known.Bug(t)
	for _, replace := range []string{"cp /old/d /d -replace -force", "cp /old / -replace -force"} {
		simulate(t, func(t *testing.T, c *Cluster) {
			a := c.Lead("a", commit.Options{})
			opened := a.Do("mkdir -p /old/d; put /old/d/f restored; mkdir /d; put /d/f mine")
			save := a.Send(Write("guard /d/f seen=%d; patch /d/f 1 -append", opened))
			replacement := a.Send(Write("%s", replace))
			wantCode(t, replacement, api.Code_OK)
			if save.Code() == api.Code_OK {
				a.Send(Write("guard /d/f seen=%d; patch /d/f 2 -append", save.Outcome().GetVersion())).Outcome()
			}

			file, err := a.Reader().Lookup(a.Latest().Root, "/d/f")
			if err != nil {
				t.Fatal(err)
			}
			if data, _ := a.Reader().Data(file.Entry); data != "restored" {
				t.Errorf("after %q, the guarded save of another file has made the restored one %q", replace, data)
			}
		})
	}
}
