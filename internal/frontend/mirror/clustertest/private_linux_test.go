package clustertest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestACopyOutOfTheTreeGivesNoOtherGroupItsRights(t *testing.T) {
	if err := os.Chown(t.TempDir(), 24001, 24100); err != nil {
		t.Skip("it takes root to give files away:", err)
	}
	tree, ctx := servertest.Start(t, 1).Client(), t.Context()
	group := map[string][]byte{api.GIDAttr: []byte("24100")}
	_, err := tree.Begin().
		Mkdir("/d", client.MkdirOptions{Metadata: client.Metadata{Mode: new(uint32(0o750)), Attrs: group}}).
		Put("/d/f", []byte("new"), client.PutOptions{Metadata: client.Metadata{Mode: new(uint32(0o640)), Attrs: group}}).
		Commit(ctx)
	ok(t, err)
	getter := mirror.Getter{View: tree.View, Merge: true, Progress: new(mirror.Progress)}
	var stat syscall.Stat_t
	for gid, want := range map[int]string{24100: "24001:24100 640", 24200: "0:24200 600", os.Getegid(): "0:24100 640"} {
		file := filepath.Join(t.TempDir(), "f")
		ok(t, errors.Join(os.WriteFile(file, nil, 0o600), os.Chmod(file, 0o640), os.Chown(file, 24001, gid)))
		ok(t, getter.Tree(ctx, "/d", filepath.Dir(file)))
		ok(t, syscall.Stat(file, &stat))
		if got := fmt.Sprintf("%d:%d %o", stat.Uid, stat.Gid, stat.Mode&0o777); got != want || stat.Size == 0 {
			t.Errorf("the copy over a file is %s, with %d bytes; want %s", got, stat.Size, want)
		}
	}
	fresh := filepath.Join(t.TempDir(), "d")
	ok(t, getter.Tree(ctx, "/d", fresh))
	for _, name := range []string{fresh, fresh + "/f"} {
		ok(t, syscall.Stat(name, &stat))
		if stat.Gid != 24100 && stat.Mode&0o070 != 0 {
			t.Errorf("%s has mode %o in group %d", name, stat.Mode, stat.Gid)
		}
	}
}

// oneReader returns the ACL that `setfacl -m u:24001:r` gives a file of mode 600. Stat then shows 640, but the group has no right.
func oneReader() []byte {
	acl := binary.LittleEndian.AppendUint32(nil, 2)
	for _, tagAndRights := range [][2]byte{{0x01, 6}, {0x02, 4}, {0x04, 0}, {0x10, 4}, {0x20, 0}} {
		acl = binary.LittleEndian.AppendUint32(append(acl, tagAndRights[0], 0, tagAndRights[1], 0), 24001)
	}
	return acl
}

func TestEachACLThatIsDroppedIsNamed(t *testing.T) {
	local, err := filepath.EvalSymlinks(t.TempDir())
	ok(t, errors.Join(err, os.Mkdir(local+"/d", 0o700), os.WriteFile(local+"/f", nil, 0o600), os.WriteFile(local+"/plain", nil, 0o600)))
	ok(t, os.Symlink("f", local+"/link"))
	if err := syscall.Setxattr(local+"/f", localmode.ACLXattr, oneReader(), 0); err != nil {
		t.Skip("this file system takes no ACL:", err)
	}
	ok(t, syscall.Setxattr(local+"/d", localmode.DefaultACLXattr, oneReader(), 0))
	tree, ctx := servertest.Start(t, 1).Client(), t.Context()
	names := func(route string, want []string, run func(*mirror.Progress) error) {
		var progress mirror.Progress
		ok(t, run(&progress))
		if got, count := progress.DroppedACLs.Get(); !slices.Equal(got, want) || count != len(want) {
			t.Errorf("%s names %q, and counts %d", route, got, count)
		}
	}
	both := []string{local + "/d", local + "/f"}
	for _, dry := range []bool{true, false, true} {
		names("sync", both, func(p *mirror.Progress) error {
			return mirror.Syncer{Client: tree, DryRun: dry, Tell: func(_, _ string) {}, Progress: p}.Put(ctx, local, "/synced")
		})
	}
	names("put -r", both, func(p *mirror.Progress) error {
		return mirror.Putter{Client: tree, Progress: p}.Tree(ctx, local, "/put")
	})
	names("put", both[1:], func(p *mirror.Progress) error {
		return mirror.Putter{Client: tree, Progress: p}.File(ctx, local+"/link", "/f")
	})
	names("get", both[1:], func(p *mirror.Progress) error {
		return mirror.Getter{View: tree.View, Progress: p}.File(ctx, "/f", local+"/f")
	})
}

func TestAFetchCarriesModesBeneathATopThatObeysTheUmask(t *testing.T) {
	former := syscall.Umask(0)
	defer mirror.SetUmask(uint32(former))
	mirror.SetUmask(0o077)
	tree, ctx := servertest.Start(t, 1).Client(), t.Context()
	with := func(mode uint32) client.Metadata { return client.Metadata{Mode: &mode} }
	_, err := tree.Begin().Mkdir("/p", client.MkdirOptions{Metadata: with(0o755)}).Mkdir("/p/d", client.MkdirOptions{Metadata: with(0o775)}).
		Put("/p/d/edited", nil, client.PutOptions{Metadata: with(0o644)}).Put("/p/d/secret", nil, client.PutOptions{Metadata: with(0o644)}).
		Commit(ctx)
	ok(t, err)
	syncer := mirror.Syncer{Client: tree, View: tree.View, Tell: func(_, _ string) {}, Progress: new(mirror.Progress)}
	fresh, open := t.TempDir()+"/copy", t.TempDir()
	ok(t, errors.Join(os.Chmod(open, 0o755), syncer.Get(ctx, "/p", fresh), syncer.Get(ctx, "/p", open)))
	for path, want := range map[string]os.FileMode{fresh: 0o700, fresh + "/d": 0o775, fresh + "/d/edited": 0o644, open + "/d/edited": 0o600} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != want {
			t.Errorf("%s is %v, want the mode %o: %v", path, info, want, err)
		}
	}

	// An editor gives its new file the old one's mode.
	ok(t, errors.Join(os.WriteFile(fresh+"/new", []byte("1"), 0o600), os.Chmod(fresh+"/new", 0o644), os.Rename(fresh+"/new", fresh+"/d/edited")))
	ok(t, errors.Join(os.Chmod(fresh+"/d/secret", 0o600), os.WriteFile(fresh+"/d/secret", []byte("password"), 0o600)))
	ok(t, syncer.Put(ctx, fresh, "/p"))
	for path, want := range map[string]uint32{"/p": 0o755, "/p/d": 0o775, "/p/d/edited": 0o644, "/p/d/secret": 0o600} {
		if info, err := tree.Stat(ctx, path); err != nil || info.Mode != want {
			t.Errorf("%s has the mode %o, want %o: %v", path, info.GetMode(), want, err)
		}
	}
}

func TestAnACLIsNotTakenForTheRightsOfTheGroup(t *testing.T) {
	acl := oneReader()
	file := filepath.Join(t.TempDir(), "f")
	ok(t, os.WriteFile(file, nil, 0o600))
	if err := syscall.Setxattr(file, localmode.ACLXattr, acl, 0); err != nil {
		t.Skip("this file system takes no ACL:", err)
	}
	tree, ctx := servertest.Start(t, 1).Client(), t.Context()
	putter := mirror.Putter{Client: tree, Progress: new(mirror.Progress)}
	ok(t, putter.File(ctx, file, "/f"))
	ok(t, putter.Tree(ctx, filepath.Dir(file), "/d"))
	for _, path := range []string{"/f", "/d/f"} {
		if info, err := tree.Stat(ctx, path); err != nil || info.Mode != 0o600 {
			t.Errorf("%s has mode %o: %v", path, info.GetMode(), err)
		}
	}

	_, err := tree.Put(ctx, "/public", []byte("new"), client.PutOptions{})
	ok(t, err)
	ok(t, mirror.Getter{View: tree.View, Progress: new(mirror.Progress)}.File(ctx, "/public", file))
	info, err := os.Stat(file)
	ok(t, err)
	kept, err := localmode.ReadACL(file)
	ok(t, err)
	if len(kept) != len(acl) || localmode.WithoutACL(uint32(info.Mode()), kept) != 0o600 {
		t.Errorf("the copy over the file has mode %v and the ACL %x", info.Mode(), kept)
	}
}

func TestRootsCopyGivesAUserOnlyWhatWasTheirs(t *testing.T) {
	local := t.TempDir()
	ok(t, errors.Join(os.Mkdir(local+"/audit", 0o750), os.WriteFile(local+"/key", nil, 0o600)))
	if err := os.Chown(local, 24001, 24100); err != nil {
		t.Skip("it takes root to give files away:", err)
	}
	tree := servertest.Start(t, 1).Client()
	ok(t, mirror.Putter{Client: tree, Progress: new(mirror.Progress)}.Tree(t.Context(), local, "/projects/liver"))
	for path, want := range map[string]string{"": ":", "/liver": "24001:24100", "/liver/audit": "0:0", "/liver/key": "0:0"} {
		info, err := tree.Stat(t.Context(), "/projects"+path)
		ok(t, err)
		if got := fmt.Sprintf("%s:%s", info.Attrs[api.UIDAttr], info.Attrs[api.GIDAttr]); got != want {
			t.Errorf("/projects%s belongs to %q; want %q", path, got, want)
		}
	}
}

// Each local top holds d/f, or gets it. The tree's entries are user 24002's, in group 24100.
func TestASyncShutsACopyToThoseWhoCannotReachItsSource(t *testing.T) {
	if err := os.Chown(t.TempDir(), 24001, 24100); err != nil {
		t.Skip("it takes root to give files away:", err)
	}
	tree, ctx := servertest.Start(t, 1).Client(), t.Context()
	theirs := func(mode uint32) client.Metadata {
		return client.Metadata{Mode: &mode, Attrs: map[string][]byte{api.UIDAttr: []byte("24002"), api.GIDAttr: []byte("24100")}}
	}
	for i, c := range []struct {
		story, what       string
		localTop, treeTop uint32
		want              string
	}{
		{"an edit in a top from mktemp", "rewrite", 0o700, 0o2775, "24002:24100 664"},
		{"the directory's group are others to the file", "up", 0o700, 0o770, "24002:24100 600"},
		{"the file gets a group that could not enter", "up", 0o750, 0o755, "24002:24100 600"},
		{"an open top gets the source's group", "down", 0o755, 0o2770, "top 24100 750"},
		{"a shut top keeps its own", "down", 0o750, 0o2770, "file shut"},
	} {
		local, top := t.TempDir(), fmt.Sprint("/", i)
		ok(t, errors.Join(syscall.Chmod(local, c.localTop), os.Mkdir(local+"/d", 0o700), os.Chmod(local+"/d", 0o755)))
		tx := tree.Begin().Mkdir(top, client.MkdirOptions{Metadata: theirs(c.treeTop)})
		tx.Mkdir(top+"/d", client.MkdirOptions{Metadata: theirs(0o775)})
		if c.what != "up" {
			tx.Put(top+"/d/f", []byte("old"), client.PutOptions{Metadata: theirs(0o664)})
		}
		_, err := tx.Commit(ctx)
		ok(t, err)
		syncer := mirror.Syncer{Client: tree, View: tree.View, Tell: func(_, _ string) {}, Progress: new(mirror.Progress)}
		var got string
		if c.what == "down" {
			var dir, file syscall.Stat_t
			ok(t, syncer.Get(ctx, top, local))
			ok(t, errors.Join(syscall.Stat(local, &dir), syscall.Stat(local+"/d/f", &file)))
			got = fmt.Sprintf("top %d %o", dir.Gid, dir.Mode&0o777)
			if dir.Gid != 24100 && file.Mode&0o007 == 0 && (file.Gid == 24100 || file.Mode&0o070 == 0) {
				got = "file shut"
			}
		} else {
			ok(t, errors.Join(os.WriteFile(local+"/d/f", []byte("newer"), 0o600), os.Chmod(local+"/d/f", 0o644)))
			ok(t, syncer.Put(ctx, local, top))
			info, err := tree.Stat(ctx, top+"/d/f")
			ok(t, err)
			got = fmt.Sprintf("%s:%s %o", info.Attrs[api.UIDAttr], info.Attrs[api.GIDAttr], info.Mode)
		}
		if got != c.want {
			t.Errorf("%s: got %q; want %q", c.story, got, c.want)
		}
	}
}
