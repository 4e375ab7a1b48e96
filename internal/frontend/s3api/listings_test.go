package s3api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/lab/ports"
)

func TestADeleteTakesNoArrivalThatItDoesNotKnowOf(t *testing.T) {
	const swap = "move run aside; move rerun run"
	tell(t, map[string]string{
		"a swapped run":                   "list run/; " + swap + "; refused run/a/1; refused run/a/1; restart; refused run/a/1; read run/a/1; delete run/a/1",
		"a batch":                         "list run/; " + swap + "; batch run/a/1",
		"a replaced file":                 "list run/; move result run/z/1; refused run/z/1; list run/; refused run/z/1; named run/z/1",
		"another's listing":               "list run/; " + swap + "; browse run/; refused run/a/1",
		"a probe of one key":              "list run/; " + swap + "; page run/; refused run/z/1",
		"a look at the head":              "list run/; " + swap + "; head run/a/1; refused run/a/1",
		"directory by directory":          "dir run/; dir run/a/; delete run/a/1; move result run/z/2; dir run/z/; refused run/z/2; delete run/z/1",
		"page by page":                    "page run/; delete run/a/1; move result run/z/2; page run/ run/a/1; page run/ run/z/1; refused run/z/2",
		"a queue":                         "move rerun/a/1 run/a/1; list run/; delete run/a/1; move result run/a/2; list run/; delete run/a/2",
		"a second listing":                "list run/; delete run/a/1; move result run/a/2; list run/; refused run/a/2",
		"two runs that were moved in":     "move rerun/a run/41; list run/41; delete run/41/1; move rerun/z run/42; list run/42; refused run/42/1",
		"a move by copying":               "list run/; read run/a/1; read run/z/1; move result run/z/2; list run/; refused run/z/2",
		"no listing":                      swap + "; delete run/a/1",
		"a key not listed":                "list run/; move result run/z/2; refused run/z/2; list run/; refused run/z/2",
		"a key used again":                "list run/; delete run/a/1; put run/a/tmp; move run/a/tmp run/a/1; delete run/a/1",
		"a key that was read":             "list run/; move result run/z/1; read run/z/1; delete run/z/1",
		"a key put afterwards":            "list run/; " + swap + "; put run/a/1; delete run/a/1",
		"a prefix not listed":             "dir run/; list run/a/; delete run/a/1; put run/n/1; move result run/n/2; list run/n/; refused run/n/2",
		"a look at what was refused":      "list run/; move result run/z/1; refused run/z/1; read run/z/1; delete run/z/1",
		"a save in a second task":         "dir run/; list run/a/; delete run/a/1; move run/z/1 run/z/2; list run/z/; delete run/z/2",
		"a result read by name":           "dir run/; list run/a/; delete run/a/1; move result run/z/2; read run/z/2; list run/z/; delete run/z/2",
		"a deep arrival":                  "dir run/; list run/a/; delete run/a/1; move rerun run/z/in; list run/z/; refused run/z/in/a/1",
		"a swapped prefix":                "move rerun/z run/y; dir run/; list run/a/; delete run/a/1; move run/z aside; move run/y run/z; list run/z/; refused run/z/1",
		"a second round of queues":        "dir run/; list run/a/; delete run/a/1; list run/z/; delete run/z/1; move result run/z/2; list run/z/; read run/z/2; delete run/z/2",
		"a second look at the top":        "dir run/; list run/a/; delete run/a/1; move result run/z/2; dir run/; list run/z/; refused run/z/2",
		"a read in an idle queue":         "dir run/; list run/a/; delete run/a/1; move result run/z/2; dir run/; list run/z/; read run/z/2; delete run/z/2",
		"prefixes without a slash":        "dir run/; list run/a; delete run/a/1; move result run/z/2; list run/z; refused run/z/2",
		"the first page, again":           "put run/z/3; page run/z/; delete run/z/1; move result run/z/2; page run/z/; refused run/z/2",
		"a key that arrived unlisted":     "move result run/z/2; refused run/z/2; head run/z/2; refused run/z/2; read run/z/2; delete run/z/2",
		"a run that arrived unlisted":     "move rerun run/z/in; refused run/z/in/a/1; named run/z/in/a/1",
		"a swap under an unlisted delete": "delete run/a/1; " + swap + "; refused run/z/1",
		"a key that is no folder":         "move result run/z/2; dir run/z/2/; refused run/z/2",
		"two prefixes":                    "list run/a/; delete run/a/1; move result run/z/2; list run/z/; refused run/z/2",
		"another program's listing":       "browse run/; " + swap + "; refused run/a/1",
		"a job that was read in part":     "dir run/; list run/a/; delete run/a/1; move rerun run/z/in; read run/z/in/a/1; list run/z/; delete run/z/in/a/1; refused run/z/in/z/1",
		"a new endpoint":                  "list run/; delete run/a/1; move result run/z/1; reboot; reboot; refused run/z/1",
		"a swap under a new endpoint":     "list run/; reboot; list rerun/; reboot; " + swap + "; refused run/a/1",
		"a sweep across endpoints":        "dir run/; dir run/a/; delete run/a/1; move result run/z/2; reboot; dir run/z/; reboot; refused run/z/2",
		"pages across endpoints":          "page run/; delete run/a/1; move result run/z/2; page run/ run/a/1; reboot; page run/ run/z/1; refused run/z/2",
		"a retry across endpoints":        "list run/; move result run/z/1; refused run/z/1; reboot; list run/; refused run/z/1",
		"a queue across endpoints":        "move rerun/z/1 run/z/2; list run/; delete run/z/2; move result run/z/1; list run/; reboot; delete run/z/1",
		"a read across endpoints":         "list run/; move result run/z/1; refused run/z/1; read run/z/1; reboot; list rerun/; reboot; delete run/z/1",
		"a name across endpoints":         "list run/; delete run/a/1; put run/a/tmp; move run/a/tmp run/a/1; reboot; delete run/a/1",
		"the first delete at a second":    "list run/a/; delete run/a/1; move result run/z/2; via 2; list run/z/; refused run/z/2; delete run/z/1",
		"a swap before a second":          "list run/a/; delete run/a/1; " + swap + "; via 2; list run/z/; refused run/z/1",
		"a retry at a second":             "list run/; move result run/z/1; refused run/z/1; via 2; list run/; refused run/z/1",
		"a rename, retried at a second":   "put run/z/tmp; list run/; move run/z/tmp run/z/1; refused run/z/1; via 2; list run/; refused run/z/1",
		"a read at a second":              "list run/; delete run/a/1; move result run/z/2; via 2; read run/z/2; via 3; delete run/z/2",
		"a refusal read at a second":      "list run/; move result run/z/1; refused run/z/1; via 2; read run/z/1; via 1; delete run/z/1",
		"a queue at a second":             "move rerun/a/1 run/a/2; list run/; delete run/a/2; move result run/a/3; via 2; list run/; delete run/a/3",
		"a later page at a second":        "move rerun/z/1 run/z/1; page run/z/; delete run/z/1; move result run/z/2; via 2; page run/z/ run/z/1; refused run/z/2",
		"copies at a second":              "list run/; via 2; copy run/a/1 aside/1; move result run/a/2; via 3; list run/; refused run/a/2",
		"a move before a second":          "move result run/z/2; list run/a/; delete run/a/1; via 2; list run/z/; delete run/z/2",
		"a look long before":              "dir run/; move result run/z/2; dir run/z/; delete run/z/2",
	})
}

// No endpoint sees enough of the reads to tell that the run is being moved.
func TestAMoveByDownloadsThroughSeveralEndpointsLeavesWhatCameBehindThem(t *testing.T) {
	known.Bug(t)
	tell(t, map[string]string{
		"downloads in turn": "list run/; via 2; read run/a/1; via 3; read run/z/1; move result run/z/2; via 1; list run/; refused run/z/2",
	})
}

// tell plays each story of one program's requests and of other clients' moves, in a directory of its own.
func tell(t *testing.T, stories map[string]string) {
	r := newRig(t)
	var reserved ports.Set
	t.Cleanup(reserved.Release)
	config := Config{Listen: must(reserved.Any()), Keys: OneKey{"id", "secret", r.tree}, ListingsDir: t.TempDir()}
	url, stop := serveUntilStopped(t, config)
	second, _ := serveUntilStopped(t, Config{Listen: "127.0.0.1:0", Keys: config.Keys})
	third, _ := serveUntilStopped(t, Config{Listen: "127.0.0.1:0", Keys: config.Keys})
	endpoints := map[string]string{"1": url, "2": second, "3": third}
	for name, story := range stories {
		program := func(o *s3.Options) { o.AppID = name } // Each story is of a program of its own.
		r.Client = s3.New(dial(url, "id", "secret").Options(), program)
		top, tx := name+"/", r.tree.Begin()
		for _, key := range strings.Fields("run/a/1 run/z/1 rerun/a/1 rerun/z/1 result") {
			tx.Put("/runs/"+top+key, nil, client.PutOptions{Parents: true})
		}
		must(tx.Commit(r.ctx()))
		for step := range strings.SplitSeq(story, ";") {
			words := append(strings.Fields(step), "")
			key, what := top+words[1], name+": "+step
			list := &s3.ListObjectsV2Input{Bucket: bucket, Prefix: &key}
			switch words[0] {
			case "restart": // A new process has new connections.
				r.Client = s3.New(dial(url, "id", "secret").Options(), program)
			case "via":
				r.Client = s3.New(dial(endpoints[words[1]], "id", "secret").Options(), program)
			case "copy":
				must(r.CopyObject(r.ctx(), &s3.CopyObjectInput{Bucket: bucket, Key: new(top + words[2]), CopySource: new(*bucket + "/" + key)}))
			case "reboot":
				stop()
				_, stop = serveUntilStopped(t, config)
				r.Client = s3.New(dial(url, "id", "secret").Options(), program)
			case "list":
				must(r.ListObjectsV2(r.ctx(), list))
			case "browse":
				must(r.ListObjectsV2(r.ctx(), list, func(o *s3.Options) { o.AppID = "browser" }))
			case "dir":
				list.Delimiter = new("/")
				must(r.ListObjectsV2(r.ctx(), list))
			case "page":
				list.MaxKeys, list.StartAfter = new(int32(1)), new(top+words[2])
				must(r.ListObjectsV2(r.ctx(), list))
			case "move":
				must(r.tree.Move(r.ctx(), "/runs/"+key, "/runs/"+top+words[2], client.MoveOptions{Replace: true}))
			case "head":
				must(r.head(key))
			case "read":
				r.get(key)
			case "put":
				must(r.put(key, ""))
			case "delete":
				if _, err := r.delete(key); err != nil {
					t.Errorf("%s: %v", what, err)
				}
			case "named":
				must(r.DeleteObject(r.ctx(), &s3.DeleteObjectInput{Bucket: bucket, Key: &key, IfMatch: must(r.head(key)).ETag}))
			case "refused":
				r.expect(what, code(r.delete(key)), "OperationAborted")
			case "batch":
				keys := &types.Delete{Objects: []types.ObjectIdentifier{{Key: &key}}}
				out := must(r.DeleteObjects(r.ctx(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: keys}))
				r.expect(what, fmt.Sprint(len(out.Errors), len(out.Deleted)), "1 0")
			}
		}
	}
}

// Otherwise a delete that has gone through the endpoints of two machines would be undone only in part.
func TestADeleteIsRecordedAsThatOfTheClientsMachine(t *testing.T) {
	r := newRig(t)
	must(r.put("run/1", ""))
	must(r.delete("run/1"))
	r.expect("the machine", must(r.tree.FindTrash(r.ctx(), "/runs/run/1")).GetOrigin().GetMachine(), "127.0.0.1")
}
