package mirror

import (
	"cmp"
	"fmt"
	"io/fs"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

// User 7, whose own group is 70, syncs with entries of group 100 in a setgid directory.
func TestASyncShutsOnlyWhatIsItsCallers(t *testing.T) {
	defer func(was uint32) { umask = was }(umask)
	for _, c := range []struct {
		story, what        string
		umask, local, tree uint32
		owner, want        string
	}{
		{"her directory is made private", "up", 0o022, 0o700, 0o2770, "7", "2700, shielding 0"},
		{"another's stays shared", "up", 0o022, 0o700, 0o2770, "8", "2770, shielding 77"},
		{"so does a shared top", "top", 0o022, 0o700, 0o2775, "7", "2775, shielding 77"},
		{"beneath the top her umask is no excuse", "up", 0o077, 0o700, 0o2770, "7", "2700, shielding 0"},
		{"the top obeys her umask", "top", 0o077, 0o700, 0o755, "7", "755, shielding 77"},
		{"her top is made private", "top", 0o022, 0o700, 0o755, "7", "700, shielding 0"},
		{"her own group keeps its rights", "down", 0o007, 0o770, 0o2770, "7", "770, shielding 7"},
		{"her private bytes replace another's", "rewrite", 0o022, 0o600, 0o660, "8", "600 of 7"},
		{"they do so under any umask", "rewrite", 0o077, 0o600, 0o660, "8", "600 of 7"},
		{"she edits what she has fetched", "rewrite", 0o077, 0o660, 0o660, "8", "as it was"},
		{"she fills her own file", "rewrite", 0o077, 0o600, 0o660, "7", "600 of "},
	} {
		umask = c.umask
		entry := func(kind api.Kind, mode uint32) client.Info {
			ids := map[string][]byte{api.UIDAttr: []byte(c.owner), api.GIDAttr: []byte("100")}
			return client.Info{Entry: &api.Entry{Kind: kind, Mode: mode, Attrs: ids}}
		}
		stat := &syscall.Stat_t{Uid: 7, Gid: 70, Mode: 0o770}
		local, _ := fstest.MapFS{"e": {Mode: fs.FileMode(c.local), Sys: stat}}.Stat("e")
		s := &syncing{local: t.TempDir(), tree: "/lab", up: c.what != "down", user: user{uid: 7, gid: 70}}
		p := pair{name: "e", local: local, tree: entry(api.Kind_DIRECTORY, c.tree)}
		if c.what == "top" {
			p.name = ""
		}
		m, err := s.modesOf(p)
		got := fmt.Sprintf("%o, shielding %o", m.next, shieldWithin(localmode.Shield{}, m).Shuts)
		if c.what == "rewrite" {
			p.tree, p.parent = entry(api.Kind_FILE, c.tree), &pair{tree: entry(api.Kind_DIRECTORY, 0o2770)}
			metadata := s.user.preserved(local)
			s.ruleFor(p)(local, &metadata)
			got = "as it was"
			if metadata.Mode != nil {
				got = fmt.Sprintf("%o of %s", *metadata.Mode, metadata.Attrs[api.UIDAttr])
			}
		}
		if got != c.want || err != nil {
			t.Errorf("%s: got %q, %v; want %q", c.story, got, err, c.want)
		}
	}
}

// User 7, of the groups 70, 100 and 200, syncs a file over one of user 8 and group 100.
func TestAnothersFileStaysTheirsIfTheyMayReadItsNewBytes(t *testing.T) {
	defer func(was uint32) { umask = was }(umask)
	for _, c := range []struct {
		umask, local, gid, tree uint32
		want                    string
	}{
		{0o022, 0o640, 100, 0o644, ""},
		{0o022, 0o640, 200, 0o644, "7"},
		{0o077, 0o600, 70, 0o664, "7"},
		{0o077, 0o600, 70, 0o644, "7"},
	} {
		umask = c.umask
		ids := map[string][]byte{api.UIDAttr: []byte("8"), api.GIDAttr: []byte("100")}
		local, _ := fstest.MapFS{"f": {Mode: fs.FileMode(c.local), Sys: &syscall.Stat_t{Uid: 7, Gid: c.gid}}}.Stat("f")
		p := pair{name: "f", local: local, tree: client.Info{Entry: &api.Entry{Kind: api.Kind_FILE, Mode: c.tree, Attrs: ids}}}
		p.parent = &pair{tree: client.Info{Entry: &api.Entry{Kind: api.Kind_DIRECTORY, Mode: 0o777}}}
		s := &syncing{up: true, user: user{uid: 7, gid: 70, groups: []int{100, 200}}}
		metadata := s.user.preserved(local)
		s.ruleFor(p)(local, &metadata)
		if got := string(metadata.Attrs[api.UIDAttr]); got != c.want {
			t.Errorf("%o of group %d over %o, with umask %o, sets the owner %q", c.local, c.gid, c.tree, c.umask, got)
		}
	}
}

// The file has one mode on both sides. In the tree it is of group 100, in a directory that is not setgid.
func TestAnEditThatIsSyncedBackLocksNobodyOut(t *testing.T) {
	member := user{uid: 7, gid: 70, groups: []int{100}}
	defer func(was uint32) { umask = was }(umask)
	umask = 0o022
	for _, c := range []struct {
		story          string
		by             user
		uid, gid, mode uint32 // These are the local file's.
		owner          string
		stays          bool
	}{
		{"her file, which she gave to the group", member, 7, 100, 0o640, "7", true},
		{"a colleague's", member, 7, 100, 0o660, "8", true},
		{"the rights of her own group are not the lab's", member, 7, 70, 0o640, "7", false},
		{"root edits a user's file", user{}, 8, 100, 0o600, "8", true},
		{"root's secret replaces a user's file", user{}, 0, 0, 0o600, "8", false},
	} {
		entry := func(kind api.Kind, mode uint32, owner string) client.Info {
			ids := map[string][]byte{api.UIDAttr: []byte(owner), api.GIDAttr: []byte("100")}
			return client.Info{Entry: &api.Entry{Kind: kind, Mode: mode, Attrs: ids}}
		}
		stat := &syscall.Stat_t{Uid: c.uid, Gid: c.gid}
		disk := fstest.MapFS{"d": {Mode: fs.ModeDir | 0o755, Sys: stat}, "d/f": {Mode: fs.FileMode(c.mode), Sys: stat}}
		dir, _ := disk.Stat("d")
		local, _ := disk.Stat("d/f")
		p := pair{name: "f", local: local, tree: entry(api.Kind_FILE, c.mode, c.owner)}
		p.parent = &pair{local: dir, tree: entry(api.Kind_DIRECTORY, 0o770, c.owner)}
		p.shields.all = localmode.ShieldOf(0o770, c.by.gid)
		m := c.by.preserved(local)
		(&syncing{up: true, user: c.by}).ruleFor(p)(local, &m)
		owner := cmp.Or(string(m.Attrs[api.UIDAttr]), c.owner)
		if stays := m.Mode == nil && owner == c.owner; stays != c.stays {
			t.Errorf("%s: that the owner and mode stay is %t", c.story, stays)
		}
	}
}

// The source is 0640, in the user's own group.
func TestAnEditThatIsShutToTheUsersLabStaysSo(t *testing.T) {
	defer func(was uint32) { umask = was }(umask)
	umask = 0o027
	for group, want := range map[string]uint32{"100": 0o600, "200": 0o600} {
		ids := map[string][]byte{api.UIDAttr: []byte("7"), api.GIDAttr: []byte(group)}
		local, _ := fstest.MapFS{"f": {Mode: 0o640, Sys: &syscall.Stat_t{Uid: 7, Gid: 70}}}.Stat("f")
		p := pair{name: "f", local: local, tree: client.Info{Entry: &api.Entry{Kind: api.Kind_FILE, Mode: 0o644, Attrs: ids}}}
		p.parent = &pair{tree: client.Info{Entry: &api.Entry{Kind: api.Kind_DIRECTORY, Mode: 0o750, Attrs: ids}}}
		s := &syncing{up: true, user: user{uid: 7, gid: 70, groups: []int{100}}}
		metadata := s.user.preserved(local)
		s.ruleFor(p)(local, &metadata)
		if metadata.Mode == nil || *metadata.Mode != want {
			t.Errorf("a file of group %s does not get the mode %o", group, want)
		}
	}
}
