package access_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	saves "github.com/coppicefs/coppice/internal/sdk/write"
)

func (l lab) refOf(path string) *api.Ref {
	l.Helper()
	stats, err := l.admin.Internal().Conn.Stat(l.Context(), &api.Stat{Paths: []string{path}})
	l.ok(err)
	return &api.Ref{Id: stats.GetFound()[0].GetEntry().GetId(), Path: path, Version: stats.GetVersion()}
}

func (l lab) writeFrom(h holder, base *api.Ref, text string) (*api.Outcome, error) {
	op := optest.Parse(text)
	op.Base = base
	return h.Internal().Conn.Describe(l.Context(), op)
}

// askEveryWay names the file "f" of a directory in each kind of request, and wants one answer: its path, or a code.
func (l lab) askEveryWay(h holder, dir *api.Ref, id []byte, path string, code api.Code) {
	l.Helper()
	ctx, conn := l.Context(), h.Internal().Conn
	check := func(what, got string, entry *api.Entry, err error) {
		l.Helper()
		switch {
		case api.CodeOf(err) != code, err != nil && strings.Contains(err.Error(), "secret"):
			l.Errorf("%s gave %v, want %v", what, err, code)
		case err == nil && (got != path || !bytes.Equal(entry.GetId(), id)):
			l.Errorf("%s found {%v} at %s, want %s", what, entry, got, path)
		}
	}
	stats, err := conn.Stat(ctx, &api.Stat{Base: dir, Paths: []string{"/f"}})
	found := append(stats.GetFound(), nil)[0]
	check("stat", found.GetPath(), found.GetEntry(), err)
	content, err := conn.Read(ctx, &api.Read{Base: dir, Path: "/f"})
	check("read", content.GetPath(), content.GetEntry(), err)
	for page, err := range conn.Pages(ctx, &api.ListRequest{Base: dir, Path: "/"}) {
		check("list", page.GetPath()+"/f", append(page.GetEntries(), nil)[0], err)
	}
	test := &api.TestLock{Base: dir, Lock: &api.Lock{Path: "/f", Ranges: []*api.LockRange{{}}}}
	_, err = conn.Ask(ctx, &api.Request{Request: &api.Request_TestLock{TestLock: test}})
	check("test lock", path, &api.Entry{Id: id}, err)
	outcome, err := l.writeFrom(h, dir, "patch /f x -append")
	check("write", outcome.GetPath(), outcome.GetEntry(), err)
}

func TestARefNeedsRightsWhereItsEntryIsNow(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir -p /a/d; put /a/d/f x; mkdir /secret")
	owner, stranger := l.holder("rwd:/a"), l.holder("rwd:/b")
	dir, id := l.refOf("/a/d"), l.refOf("/a/d/f").GetId()
	for _, step := range []struct {
		ops, path string
		code      api.Code
	}{
		{"put /a/other", "/a/d/f", api.Code_OK},
		{"mv /a/d /a/e; cp /a/e /a/d", "/a/e/f", api.Code_OK},
		{"mv /a/e /secret/e", "", api.Code_DENIED},
		{"mv /secret/e /a/back", "/a/back/f", api.Code_OK},
		{"mv /a/back /secret/e; rm /secret -r -force", "", api.Code_STALE},
	} {
		l.prepare("%s", step.ops)
		l.askEveryWay(owner, dir, id, step.path, step.code)
		l.askEveryWay(stranger, dir, id, "", api.Code_DENIED)
	}
}

func TestAWriteByRefIsRestrictedLikeAnyOther(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /inbox; put /inbox/f theirs")
	h, dir := l.holder("w:/inbox"), l.refOf("/inbox")
	for _, op := range []string{"put /f mine -replace", "rm /f", "quota / bytes=1"} {
		_, err := l.writeFrom(h, dir, op)
		l.denied(op, err)
	}
	outcome, err := l.writeFrom(h, dir, "patch /f x -append")
	l.ok(err)
	if outcome.GetEntry().GetId() == nil || outcome.GetEntry().GetMtimeNs() != 0 || outcome.GetPatched().GetBaseContent() != 0 {
		l.Errorf("a token that may not read was told {%v}", outcome)
	}

	// A guard needs only the right to pass, which a token has on the way to its own paths.
	l.prepare("mkdir /inbox/own")
	for _, base := range []*api.Ref{nil, dir} {
		outcome, err := l.writeFrom(l.holder("rwd:/inbox/own"), base, fmt.Sprint("guard / seen=", dir.GetVersion()))
		l.ok(err)
		if e := outcome.GetEntry(); e.GetId() == nil || e.GetFiles() != 0 || e.GetMtimeNs() != 0 {
			l.Errorf("a token that may only pass was told {%v}", outcome)
		}
	}
}

func TestAWriterIsNotToldANameThatItMayNotRead(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir -p /inbox/d; put /inbox/d/f")
	h, dir, file := l.holder("w:/inbox"), l.refOf("/inbox/d"), l.refOf("/inbox/d/f")
	open := l.create(h, dir, "open")
	l.prepare("mv /inbox/d/f /inbox/d/secret; mv /inbox/d /inbox/secret")
	for _, c := range []struct {
		base *api.Ref
		op   string
		code api.Code
	}{
		{file, "patch / x -append", api.Code_OK},
		{file, "put / -replace", api.Code_DENIED},
		{file, "mkdir /", api.Code_EXISTS},
		{file, "mkdir /beneath", api.Code_NOT_DIRECTORY},
		{dir, "put /new", api.Code_OK},
		{dir, "put /absent/new", api.Code_NOT_FOUND},
	} {
		outcome, err := l.writeFrom(h, c.base, c.op)
		if told := fmt.Sprint(outcome, err); api.CodeOf(err) != c.code || strings.Contains(told, "secret") {
			t.Errorf("%s was told %s", c.op, told)
		}
	}

	_, err := l.writeFrom(l.holder("wd:/inbox"), dir, "rm /open")
	if api.CodeOf(err) != api.Code_BUSY || strings.Contains(err.Error(), "secret") {
		t.Errorf("the removal of an open file was told %v", err)
	}

	l.save(open, "a", 0, saves.SaveOptions{})
	l.prepare("mv /inbox/secret /inbox/last")
	l.save(open, "b", 1, saves.SaveOptions{Stage: api.Save_FINISHED})
	l.holds("/inbox/last/open", "ab")
}

// create opens a file as a mount does.
func (l lab) create(h holder, dir *api.Ref, name string) *saves.Handle {
	l.Helper()
	options := saves.Options{Settle: true, Spool: l.TempDir()}
	file, _, err := h.Internal().Files.Create(l.Context(), dir, name, saves.CreateOptions{}, options)
	l.ok(err)
	l.Cleanup(file.Close)
	return file
}

func (l lab) save(file *saves.Handle, data string, offset int64, o saves.SaveOptions) {
	l.Helper()
	l.ok(file.WriteAt(l.Context(), []byte(data), offset))
	l.ok(failure(file.Save(l.Context(), o)))
}

func (l lab) holds(path, want string) {
	l.Helper()
	data, _, err := l.admin.ReadFile(l.Context(), path)
	if err != nil || string(data) != want {
		l.Errorf("%s has %q, not %q: %v", path, data, want, err)
	}
}

func TestWritersWhoMayNotReadTruncateAnEmptyFile(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /inbox")
	h, dir := l.holder("w:/inbox"), l.refOf("/inbox")
	for name, c := range map[string]struct {
		offset int64 // The first writer's bytes go here, and the second's at the start.
		isPart bool  // The second's file lacks a rank's bytes.
	}{
		"ranks": {2, true},
		"jobs":  {0, false},
	} {
		a, b := l.create(h, dir, name), l.create(h, dir, name)
		l.save(a, "", 0, saves.SaveOptions{Rewrite: true})
		l.save(b, "", 0, saves.SaveOptions{Rewrite: true})
		l.save(a, "aaaa", c.offset, saves.SaveOptions{Stage: api.Save_FINISHED})
		l.save(b, "bb", 0, saves.SaveOptions{Stage: api.Save_FINISHED})
		data, info, err := l.admin.WithUnfinished().ReadFile(l.Context(), "/inbox/"+name)
		l.ok(err)
		if string(data) != "bb" || info.GetUnfinished() != c.isPart {
			t.Errorf("%s has %q, and unfinished is %t", name, data, info.GetUnfinished())
		}
	}
}
