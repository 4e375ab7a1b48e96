package namespace_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// replayed applies operations, each in a version of its own that is made at that many seconds. They are in the
// notation of optest, or in protobuf's. It returns the entry at a path, after checking that a replay gives the same.
func replayed(t *testing.T, path string, ops ...string) *api.Entry {
	t.Helper()
	r := namespace.NewReader(nil)
	committer, follower := namespace.NewEditor(r, namespace.NewRoot()), namespace.NewEditor(r, namespace.NewRoot())
	for i, text := range ops {
		committer.Begin(uint64(i+2), int64(i+2)*1000)
		follower.Begin(uint64(i+2), int64(i+2)*1000)
		effect, err := doText(t, committer, text)
		must(t, err)
		var change namespace.Change
		in := codec.NewReader(string(effect.Append(nil)))
		change.Decode(in)
		must(t, in.Close())
		_, err = follower.Replay(&change)
		must(t, err)
	}
	made, err := r.Identify(committer.Freeze(), path)
	must(t, err)
	again, err := r.Identify(follower.Freeze(), path)
	must(t, err)
	if made.Describe("").String() != again.Describe("").String() {
		t.Fatalf("%s is %v, but after a replay %v", path, made.Describe(""), again.Describe(""))
	}
	return made.Describe("")
}

func doText(t *testing.T, e *namespace.Editor, text string) (namespace.Effect, error) {
	if !strings.Contains(text, "{") {
		return e.Do(optest.Parse(text))
	}
	op := new(api.Op)
	must(t, prototext.Unmarshal([]byte(text), op))
	dead := func(block.WriteLease) (bool, error) { return false, nil }
	switch {
	case op.GetPatch().GetSave() != nil:
		return e.Save(op.GetPatch(), nil, dead)
	case op.GetFinish() != nil:
		return e.Finish(op.GetFinish(), dead)
	}
	return e.Do(op)
}

func chown(path string, uid, gid, mode int) string {
	const attr = `attrs{key:"posix.%s" value:"%d"} `
	return fmt.Sprintf(`update{path:%q metadata{mode:%d `+attr+attr+`}}`, path, mode, "uid", uid, "gid", gid)
}

func TestOwnersGroupsAndModes(t *testing.T) {
	tree := []string{
		"mkdir /home", chown("/home", 1, 10, 0o700), "put /home/secret s", chown("/home/secret", 1, 11, 0o4600),
		"mkdir /shared", chown("/shared", 2, 20, 0o2770), "put /shared/f x", chown("/shared/f", 3, 20, 0o664),
		"put /plain p", "mkdir /shared/run", chown("/shared/run", 3, 30, 0o2770), "mkdir /shared/run/sub", "put /shared/run/f x",
		"put /banned b", chown("/banned", 4, 40, 0o604),
	}
	const caller = `defaults{uid:5 gid:50 mode:0640}`
	for _, c := range []struct{ op, path, want string }{
		{`put /new`, "/new", ": 644"},
		{`put /home/new`, "/home/new", "1:10 644"},
		{`put /shared/new`, "/shared/new", "2:20 660"},
		{`patch /shared/new x -create`, "/shared/new", "2:20 660"},
		{`put{path:"/shared/l" target:"f"}`, "/shared/l", "2:20 777"},
		{`put{path:"/home/new" metadata{` + caller + `}}`, "/home/new", "5:50 640"},
		{`put{path:"/shared/new" metadata{` + caller + `}}`, "/shared/new", "5:20 640"},
		{`put{path:"/shared/new" metadata{attrs{key:"posix.gid" value:"7"}}}`, "/shared/new", "2:7 660"},
		{`mkdir{path:"/shared/a/b/c" parents:true metadata{` + caller + `}}`, "/shared/a/b/c", "5:20 2640"},
		{`mkdir{path:"/shared/a/b/c" parents:true metadata{` + caller + `}}`, "/shared/a/b", "5:20 2770"},
		{`mkdir{path:"/home/a/b" parents:true metadata{` + caller + `}}`, "/home/a", "5:50 755"},

		{`put /home/secret new -replace`, "/home/secret", "1:11 600"},
		{`put{path:"/home/secret" replace:true metadata{` + caller + `}}`, "/home/secret", "1:11 600"},
		{`put{path:"/home/secret" replace:true metadata{mode:0644}}`, "/home/secret", "1:11 644"},
		{`patch{path:"/shared/f" create:true metadata{mode:0} save{writer:1 number:1 rewrite:true}}`,
			"/shared/f", "3:20 664"},

		{`cp /home/secret /copy`, "/copy", "1:11 4600"},
		{`cp /home /shared/copy`, "/shared/copy", "1:20 2700"},
		{`cp /home /shared/copy`, "/shared/copy/secret", "1:11 4600"},
		{`copy{from:"/home" to:"/shared/copy" same_owner:true}`, "/shared/copy", "1:10 700"},
		{`cp /shared/run /shared/copy`, "/shared/copy", "3:30 2770"},
		{`cp /shared/run/sub /shared/copy`, "/shared/copy", "3:30 2770"},
		{`cp /shared/run/f /shared/copy`, "/shared/copy", "3:30 660"},
		{`cp /banned /shared/copy`, "/shared/copy", "4:40 604"},
		{`cp /shared/f /shared/run/copy`, "/shared/run/copy", "3:30 664"},
		{`put{path:"/shared/new" metadata{defaults{gid:50 mode:0640 of_source:true}}}`, "/shared/new", ":50 640"},
		{`put{path:"/shared/new" metadata{defaults{gid:50 mode:0640 chosen_group:true}}}`, "/shared/new", "2:50 640"},
		{`put{path:"/shared/new" metadata{defaults{gid:50 mode:0664 chosen_group:true}}}`, "/shared/new", "2:20 664"},
		{`put{path:"/shared/f" replace:true metadata{defaults{gid:50 mode:0640 chosen_group:true}}}`, "/shared/f", "3:20 664"},
		{`cp /plain /home/secret -replace`, "/home/secret", "1:11 600"},
		{`cp /plain /shared/f -replace`, "/shared/f", "3:20 664"},
		{`cp /home/secret /shared/f -replace`, "/shared/f", "1:20 600"},
		{`mv /home/secret /shared/f -replace`, "/shared/f", "1:11 4600"},
	} {
		e := replayed(t, c.path, append(tree[:len(tree):len(tree)], c.op)...)
		got := fmt.Sprintf("%s:%s %o", e.GetAttrs()[api.UIDAttr], e.GetAttrs()[api.GIDAttr], e.GetMode())
		if got != c.want {
			t.Errorf("after %s, %s is %q, not %q", c.op, c.path, got, c.want)
		}
	}
}

func TestTimes(t *testing.T) {
	// These come at seconds 2 to 6, and each case at 7.
	tree := []string{
		"mkdir /d", "put /d/f x", "put /g y", "touch /d/f mtime=1000000000",
		`patch{path:"/d/f" save{writer:1 number:1}}`,
	}
	const finish = `patch{path:"/d/f" save{writer:1 number:2 stage:FINISHED}}`
	const rewrite = `patch{path:"/d/f" save{writer:1 number:2 rewrite:true}}`
	for _, c := range []struct {
		op, path     string
		mtime, ctime int64
	}{
		{"put /d/new", "/d", 7, 7},
		{"rm /d/f", "/d", 7, 7},
		{"mv /g /d/f -replace", "/d", 7, 7},
		{"put /d/f z -replace", "/d", 3, 3},
		{"cp /g /d/f -replace", "/d", 3, 3},
		{"patch /d/f z", "/d", 3, 3},
		{rewrite, "/d", 3, 3},
		{finish, "/d", 3, 3},

		{"patch /d/f z", "/d/f", 7, 7},
		{rewrite, "/d/f", 7, 7},
		{finish, "/d/f", 1, 5},
		{`patch{path:"/d/f" metadata{mode:0600} save{writer:1 number:2}}`, "/d/f", 1, 7},
		{`patch{path:"/d/f" edits{data:"z"} metadata{mtime_ns:1000000000} save{writer:1 number:2}}`, "/d/f", 1, 7},
		{`put{path:"/old" metadata{mtime_ns:1000000000}}`, "/old", 1, 7},
		{"touch /d/f mtime=1000000000", "/d/f", 1, 7},
		{"mv /d/f /moved", "/moved", 1, 7},
		{"cp /d/f /copy", "/copy", 1, 7},
		{"cp /d /copy", "/copy", 3, 7},
	} {
		e := replayed(t, c.path, append(tree[:len(tree):len(tree)], c.op)...)
		if e.GetMtimeNs() != c.mtime*1e9 || e.GetCtimeNs() != c.ctime*1e9 {
			t.Errorf("after %s, %s has the times %d and %d", c.op, c.path, e.GetMtimeNs(), e.GetCtimeNs())
		}
	}
}
