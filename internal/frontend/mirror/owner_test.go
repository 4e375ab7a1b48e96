package mirror

import (
	"fmt"
	"io/fs"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/coppicefs/coppice/api"
)

func TestACopyKeepsTheOwnersThatItsUserMayGive(t *testing.T) {
	root, member := user{}, user{uid: 7, gid: 70, groups: []int{100}}
	for _, c := range []struct {
		by       user
		uid, gid uint32
		want     string
		mode     uint32
	}{
		{root, 7, 100, "7:100, or else 0:100", 0o2770},
		{root, 7, 0, "7:0, or else 0:0", 0o2770},
		{root, 0, 100, ":100, or else 0:100", 0o2770},
		{root, 0, 0, ":, or else 0:0", 0o2770},
		{member, 7, 70, ":, or else 7:70", 0o2770},
		{member, 8, 100, ":100, or else 7:100", 0o2770},
		{member, 8, 80, ":, or else 7:70", 0o2700}, // Group 70 does not get the rights of group 80.
	} {
		local := fstest.MapFS{
			"d": {Mode: fs.ModeDir | fs.ModeSetgid | 0o770, Sys: &syscall.Stat_t{Uid: c.uid, Gid: c.gid}},
		}
		info, err := local.Stat("d")
		if err != nil {
			t.Fatal(err)
		}
		m := c.by.preserved(info)
		got := fmt.Sprintf(
			"%s:%s, or else %d:%d",
			m.Attrs[api.UIDAttr],
			m.Attrs[api.GIDAttr],
			m.Defaults.GetUid(),
			m.Defaults.GetGid(),
		)
		if got != c.want || m.Mode != nil || m.Defaults.GetMode() != c.mode {
			t.Errorf(
				"user %d's copy of %d:%d is %s, with %v; want %s",
				c.by.uid,
				c.uid,
				c.gid,
				got,
				m.Defaults,
				c.want,
			)
		}
	}
}

func TestAUsersOwnGroupGivesWayToASetgidDirectoryUnlessItWasChosen(t *testing.T) {
	for mode, want := range map[fs.FileMode]string{0: "", fs.ModeSetgid: "70"} {
		local := fstest.MapFS{
			"d":   {Mode: fs.ModeDir | mode | 0o770, Sys: &syscall.Stat_t{Uid: 7, Gid: 100}},
			"d/f": {Mode: 0o660, Sys: &syscall.Stat_t{Uid: 7, Gid: 70}},
		}
		dir, _ := local.Stat("d")
		file, _ := local.Stat("d/f")
		if got := (user{uid: 7, gid: 70}).preservedIn(dir, file).Attrs[api.GIDAttr]; string(got) != want {
			t.Errorf("in a local directory of mode %v, a file sets the group %q", dir.Mode(), got)
		}
	}
}
