package access_test

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// neighbours returns a lab, and the holder of all but the admin right on /p/mine.
func neighbours(t *testing.T) (lab, holder) {
	l := newLab(t)
	l.prepare("mkdir /p/mine/dir -p; mkdir /p/mine2; mkdir /p/secret; put /p/secret/file hidden; put /p/mine/file own")
	return l, l.holder("rwd:/p/mine")
}

func TestNoWayOutByPath(t *testing.T) {
	l, h := neighbours(t)
	ctx, before := l.Context(), l.version()
	for _, text := range []string{
		"put /p/mine2/f x", "mkdir /p -p", "touch /p mtime=1", "rm /p -r -force", "mv /p /p/mine/all", "cp /p /p/mine/all", "cp / /p/mine/all",
		"mv /p/mine/file /p/secret/planted", "put /p/mine/f x; rm /p/secret/file", "guard /p/secret/file seen=1", "guard /p seen=1 -unchanged",
	} {
		l.denied(text, l.do(h.Client, "%s", text))
	}
	for _, path := range []string{"/p/mine/../secret/file", "/p/mine//../secret", "/p/mine/./..", "/p/mine/", "p/secret", ""} {
		for what, err := range map[string]error{
			"stat": failure(h.Stat(ctx, path)), "read": failure(h.Open(ctx, path)), "list": first(h.Walk(ctx, path)),
			"diff": first(h.Diff(ctx, h.At(1), h.View, path)), "copy": failure(h.Copy(ctx, path, "/p/mine/x", client.CopyOptions{})),
		} {
			if code := api.CodeOf(err); code != client.ErrInvalid && code != client.ErrDenied {
				l.Errorf("%s %q: %v", what, path, err)
			}
		}
	}
	l.is("cursor", first(h.List(ctx, "/p/mine", client.ListOptions{After: "../mine2", Recursive: true})), client.ErrInvalid)
	l.unchanged(before)
}

func TestNoWayOutBySymlink(t *testing.T) {
	l, h := neighbours(t)
	ctx := l.Context()
	l.ok(failure(h.Symlink(ctx, "../secret", "/p/mine/link", client.PutOptions{})))
	l.is("read", failure(h.Open(ctx, "/p/mine/link/file")), client.ErrNotDirectory)
	l.is("write", l.do(h.Client, "put /p/mine/link/planted x"), client.ErrNotDirectory)
	l.is("copy", l.do(h.Client, "cp /p/mine/link/file /p/mine/copy"), client.ErrNotDirectory)
	l.ok(failure(fs.ReadFile(l.admin.FS(ctx), "p/mine/link/file")))
	l.is("followed by the SDK", failure(fs.ReadFile(h.FS(ctx), "p/mine/link/file")), fs.ErrPermission)
}

func TestRefusalsTellNothing(t *testing.T) {
	l, h := neighbours(t)
	ctx := l.Context()
	for what, try := range map[string]func(path string) error{
		"stat": func(path string) error { return failure(h.Stat(ctx, path)) },
		"read": func(path string) error { return failure(h.Open(ctx, path)) },
		"list": func(path string) error { return first(h.Walk(ctx, path)) },
		"put":  func(path string) error { return l.do(h.Client, "put %s x", path) },
		"move": func(path string) error { return l.do(h.Client, "mv %s /p/mine/x", path) },
	} {
		present, absent := try("/p/secret/file"), try("/p/secret/none")
		if l.denied(what, present); strings.Replace(fmt.Sprint(absent), "none", "file", 1) != fmt.Sprint(present) {
			l.Errorf("%s tells a file from none: %v; %v", what, present, absent)
		}
	}

	l.prepare("quota /p bytes=1000")
	owners := map[string][]byte{api.UIDAttr: []byte("1001"), api.GIDAttr: []byte("5000")}
	l.ok(failure(l.admin.Update(ctx, "/p", client.Metadata{Attrs: owners})))
	l.ok(failure(l.admin.Update(ctx, "/p", client.Metadata{Attrs: map[string][]byte{"user.study": []byte("secret")}})))
	above, err := h.Stat(ctx, "/p")
	l.ok(err)
	bare := &api.Entry{Name: "p", Kind: api.Kind_DIRECTORY, Mode: 0o755, Attached: above.Attached, Changed: above.Attached}
	bare.Id, bare.Born, bare.Attrs = l.refOf("/p").GetId(), above.Attached, owners
	if !proto.Equal(above.Entry, bare) {
		l.Errorf("the directory above shows %v", above.Entry)
	}
	l.denied("list above", first(h.List(ctx, "/p", client.ListOptions{})))
}

func TestTrashShowsOnlyOwn(t *testing.T) {
	l, h := neighbours(t)
	l.prepare("rm /p/secret -r -force")
	l.ok(l.do(h.Client, "rm /p/mine/file -trash"))
	var items []string
	for item, err := range h.Trash(l.Context()) {
		l.ok(err)
		items = append(items, item.GetPath()+" by "+item.GetWho())
	}
	if want := []string{"/p/mine/file by " + h.name()}; !slices.Equal(items, want) {
		l.Errorf("the trash shows %q, want %q", items, want)
	}
	present := failure(h.RestoreTrash(l.Context(), l.trashID("/p/secret"), "/p/mine/loot"))
	absent := failure(h.RestoreTrash(l.Context(), "0000000000000001-00000000", "/p/mine/loot"))
	if l.denied("restore", present); fmt.Sprint(present) != fmt.Sprint(absent) {
		l.Errorf("a guess tells an item from none: %v; %v", present, absent)
	}
	for _, part := range []string{"/file", "/none"} {
		if err := failure(h.RestoreTrash(l.Context(), l.trashID("/p/secret")+part, "/p/mine/loot")); fmt.Sprint(err) != fmt.Sprint(absent) {
			l.Errorf("the restore of the part %s gave %v", part, err)
		}
	}
	l.denied("discard its own", failure(h.EmptyTrash(l.Context(), l.trashID("/p/mine/file"))))
}

func TestASavedItemStaysPrivateThoughItsRemovalIsHidden(t *testing.T) {
	l, h := neighbours(t)
	l.ok(failure(h.Update(l.Context(), "/p/mine/dir", client.Metadata{Mode: new(uint32(0o700))})))
	l.prepare("put /p/mine/dir/out x; rm /p -r -force")
	l.prepare("mkdir /p; mkdir /p/mine; mkdir /p/mine/dir")
	save := &api.Patch{Path: "/p/mine/dir/out", ToTrash: true, Edits: []*api.Edit{{Content: &api.Edit_Data{Data: []byte("secret")}}}}
	l.ok(failure(h.Begin().Patch(save).Commit(l.Context())))
	if _, err := h.RestorePath(l.Context(), save.Path, client.RestoreOptions{}); api.CodeOf(err) != client.ErrExists {
		l.Errorf("the restore gave %v", err)
	}
}

func TestWatchHidesTheFarEnd(t *testing.T) {
	l, h := neighbours(t)
	start := l.version()
	l.ok(l.do(h.Client, "mv /p/mine/file /p/mine/renamed"))
	l.prepare("put /p/secret/unseen x; cp /p/secret/file /p/mine/copied; mv /p/secret/file /p/mine/moved; cp /p/mine/dir /p/secret/copy; " +
		"mv /p/mine/dir /p/secret/taken; mv /p /secret; mv /secret /p; put /p/mine/last x")
	want := []string{
		"MOVE /p/mine/renamed /p/mine/file " + h.name(), "PUT /p/mine/copied  admin", "PUT /p/mine/moved  admin",
		"REMOVE /p/mine/dir  admin", "REMOVE /p  admin", "PUT /p  admin", "PUT /p/mine/last  admin",
	}
	var got []string
	for e, err := range h.Watch(l.Context(), "/p/mine", start) {
		l.ok(err)
		if got = append(got, fmt.Sprintf("%v %s %s %s", e.GetType(), e.GetPath(), e.GetFrom(), e.GetWho())); e.GetPath() == "/p/mine/last" {
			break
		}
	}
	if !slices.Equal(got, want) {
		l.Errorf("events:\n%q, want\n%q", got, want)
	}
}

func TestReferences(t *testing.T) {
	l := newLab(t)
	own, narrow, wide := l.cluster.Store.Config.Bucket, l.holder("w:/ s3://archive/liver/"), l.holder("w:/ s3://")
	for i, c := range []struct {
		who         holder
		bucket, key string
		want        api.Code
	}{
		{narrow, "archive", "liver/1.bam", api.Code_OK},
		{narrow, "archive", "liver2/1.bam", client.ErrDenied},
		{narrow, "archive", "liver/../brain/1.bam", client.ErrDenied},
		{narrow, "archive", `liver/..\brain/1.bam`, client.ErrDenied},
		{narrow, "archive/liver", "1.bam", client.ErrDenied},
		{narrow, "other", "liver/1.bam", client.ErrDenied},
		{l.holder("a:/"), "archive", "liver/1.bam", client.ErrDenied},
		{wide, "other", "anything", api.Code_OK},
		{wide, own, "packs/x", client.ErrInvalid},
		{wide, ".", own + "/packs/x", client.ErrDenied},
		{wide, "archive", "../" + own + "/packs/x", client.ErrDenied},
	} {
		object := &api.Reference{Bucket: c.bucket, Key: c.key, Size: 1}
		if _, err := c.who.PutReference(l.Context(), fmt.Sprint("/", i), object, client.PutOptions{}); api.CodeOf(err) != c.want {
			l.Errorf("%v, with %v: got %v, want %v", object, c.who.GetToken().GetReferences(), err, c.want)
		}
	}
}

func TestImportNeedsTheRightToRefer(t *testing.T) {
	l := newLab(t)
	for _, c := range []struct {
		rights, prefix string
		denied         bool
	}{
		{"a:/ s3://archive/liver", "liver/", false},
		{"a:/ s3://archive/liver", "liver", true},
		{"a:/ s3://archive/liver", "", true},
		{"a:/", "liver/", true},
		{"rwd:/ s3://", "liver/", true},
	} {
		importer := api.NewImporterClient(l.connect(l.credential(c.rights, 0).Bearer()))
		stream, err := importer.Import(l.Context(), &api.ImportRequest{Bucket: "archive", Prefix: c.prefix, Path: "/in"})
		l.ok(err)
		if _, err := stream.Recv(); (api.CodeOf(err) == client.ErrDenied) != c.denied {
			l.Errorf("%+v: %v", c, err)
		}
	}
}

// send makes one attempt at a write whose client and sequence are given.
func (l lab) send(h holder, sequence uint64, text string) *api.Outcome {
	w := &api.Write{Client: []byte("a client's name."), Sequence: sequence, Awaited: sequence, Since: l.version(), Ops: optest.Ops("%s", text)}
	return l.ask(h, &api.Request{Request: &api.Request_Write{Write: w}}).GetOutcome()
}

func TestOutcomesAreATokensOwn(t *testing.T) {
	l, thief := neighbours(t)
	victim := l.holder("rw:/p/secret")
	refusal := l.send(victim, 1, "put /p/secret/file x")
	if seen := l.send(thief, 1, "put /p/mine/a x"); seen.GetError() != nil {
		l.Errorf("another token was given the outcome %v", seen)
	}
	l.send(thief, 2, "put /p/mine/b x")
	l.send(thief, 1000, "put /p/mine/c x")
	if again := l.send(victim, 1, "put /p/secret/file x"); refusal.GetVersion() == 0 || !proto.Equal(again, refusal) {
		l.Errorf("the outcome was %v, and is now %v", refusal, again)
	}
	l.send(victim, 2, "put /p/secret/new x")
	l.ok(failure(l.admin.Stat(l.Context(), "/p/secret/new")))
}
