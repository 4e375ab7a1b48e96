//go:build linux

package workspace

// These tests are about who may use what a task has published.

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/base/localmode"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// oneReader is the ACL that "setfacl -m u:7:r" gives a file of mode 600.
const oneReader = "\x02\x00\x00\x00" +
	"\x01\x00\x06\x00\xff\xff\xff\xff\x02\x00\x04\x00\x07\x00\x00\x00\x04\x00\x00\x00\xff\xff\xff\xff" +
	"\x10\x00\x04\x00\xff\xff\xff\xff\x20\x00\x00\x00\xff\xff\xff\xff"

func TestTheSpoolsACLIsNotInherited(t *testing.T) {
	r := newRig(t)
	if err := unix.Setxattr(r.spool, "system.posix_acl_default", []byte(oneReader), 0); err != nil {
		t.Skip("the spool has no ACLs:", err)
	}
	r.start("umask 002; echo 1 >f", job{}).exits(0)
	r.allows("/run/f=664")
}

func TestAnACLsMaskIsNotGivenToTheGroup(t *testing.T) {
	r := newRig(t)
	r.put("/run/input", "1")
	task := r.start("echo 2 >new; mkdir dir; echo /proc/$$/cwd/; read _", job{})
	dir := task.line()
	for _, name := range []string{"input", "new", "dir"} {
		if err := unix.Setxattr(dir+name, localmode.ACLXattr, []byte(oneReader), 0); err != nil {
			t.Skip("the spool has no ACLs:", err)
		}
	}
	task.exits(0, "ACLs", "count=3", "/new (0600)")
	r.allows("/run/input=600 /run/new=600 /run/dir=600")
}

func TestAUsersTaskKeepsOwners(t *testing.T) {
	r := newRig(t)
	for path := range strings.FieldsSeq("/run/f /run/edited /run/linked /run/copied /run/over /run/remade /run/sed /run/inplace /run/template /run/dir/f /outside") {
		r.put(path, "secret")
		r.give(path, 0o640, 7, 8)
	}
	r.give("/run/dir", 0o2750, 7, 8)
	r.put("/run/shared/old", "1")
	r.put("/run/nobodys", "1")
	r.put("/run/own", "1")
	r.give("/run/own", 0o640, 1000, 1000)
	r.give("/run/shared", 0o2770, 5, 6)
	r.start("ln -s f dir/link; chown -h 7:8 dir/link", job{}).exits(0)

	r.start(`set -e; mv f f2; echo more >>edited; mv edited edited2; ln linked linked2; cp -a copied copied2
		mv over shared/old; mv dir own shared; echo 1 >shared/new; echo more >>nobodys; cp -a ../outside .
		sed -i s/s/S/ sed; chmod ug+x sed; echo 1 >inplace; mkdir shared/out; echo 1 >shared/out/f; chmod 00750 shared/out
		cp -a template mine; chmod 600 mine; echo used >>template
		umask 077; rm remade; echo mine >remade`, job{Unprivileged: true}).exits(0)
	r.allows(`/run/f2=640:7:8 /run/edited2=640:7:8 /run/linked2=640:7:8 /run/shared/old=640:7:8
		/run/shared/dir=2750:7:8 /run/shared/dir/f=640:7:8 /run/shared/dir/link=777:1000:8 /run/shared/own=640:1000:1000
		/run/copied2=600:1000:1000 /run/outside=600:1000:1000 /run/shared/new=644:1000:6 /run/nobodys=644::
		/run/mine=600:1000:1000 /run/sed=700:1000:1000 /run/inplace=640:7:8 /run/shared/out/f=644:1000:6 /run/remade=600:1000:1000`)
	if info, err := r.client.Stat(t.Context(), "/run/f2"); err != nil || len(info.Attrs) != 2 {
		t.Error("it has the view's attribute:", info, err)
	}
}

func TestAUsersTaskTellsCopiesAndEditsFromMoves(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ script, want string }{
		"a copy of what is removed": {"cp -a d/f g; echo mine >>g; rm -r d", "/run/g=640:1000:8"},
		"an unchanged copy":         {"cp -a d/f g; rm -r d", "/run/g=640:1000:8"},
		"a copy of what is moved":   {"cp -a d/f g; mv d e; echo more >>e/f", "/run/g=640:1000:8 /run/e/f=640:7:8"},
		"moved twice":               {"mv d e; mv e/f g", "/run/g=640:7:8"},
		"moved and edited":          {"mv d e; sed -i s/s/S/ e/f", "/run/e/f=640:1000:8"},
		"edited and moved":          {"sed -i s/s/S/ d/f; mv d/f g", "/run/g=600:1000:1000"},
		"edited and carried":        {"sed -i s/s/S/ d/f; mv d e", "/run/e/f=640:1000:8"},
		"new beside an edit":        {"sed -i s/s/S/ d/f; umask 027; echo 1 >g", "/run/g=600:1000:1000"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.put("/run/d/f", "secret")
			r.give("/run/d/f", 0o640, 7, 8)
			r.start("set -e; "+c.script, job{Unprivileged: true}).exits(0)
			r.allows(c.want)
		})
	}
}

// The file d/f is of group 8, and the setgid directory of group 6.
func TestTheGroupOfANewEntry(t *testing.T) {
	t.Parallel()
	const script = `set -e; umask 027; echo 1 >new; mkdir dir; cp -p d/f edited; sed -i s/s/S/ edited; cp -a d/f copied
		echo 1 >shared/new; cp -a d/f shared/copied; cp -a d/f over; umask 002; echo 1 >open; `
	const over = " /run/over=600:7:6"
	const shared = " /run/shared/new=640:1000:6 /run/shared/copied=600:1000:6" + over
	for name, c := range map[string]struct {
		group *uint32
		code  int
		want  string
	}{
		"none is named":   {nil, 0, "/run/new=600 /run/dir=700 /run/edited=600 /run/copied=600 /run/open=644" + shared},
		"its source's":    {new(uint32(8)), 0, "/run/new=640:1000:8 /run/dir=750:1000:8 /run/copied=640:1000:8 /run/open=664 /run/shared/copied=640:1000:8" + over},
		"another":         {new(uint32(9)), 0, "/run/new=640:1000:9 /run/copied=600:1000:9 /run/shared/new=640:1000:9" + over},
		"none, and later": {nil, 42, "/run/new=600 /run/edited=600 /run/shared/new=640"},
		"one, and later":  {new(uint32(8)), 42, "/run/new=640:0:8"}, // Outside its namespace the user has another id.
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.start("umask 027; mkdir d; mkdir -m 2770 shared; echo secret >d/f; : >over; chown -R 7:8 d; chown 7:6 shared over", job{}).exits(0)
			r.start(fmt.Sprint(script, "exit ", c.code), job{Unprivileged: true, Command: Command{Group: c.group}}).exits(c.code)
			if c.code != 0 {
				_, err := r.publish(r.kept(Failed), Again{})
				r.ok(err)
			}
			r.allows(c.want)
		})
	}
}

// The setgid directory lab and the file secret are of group 8. The file over and the directory plain are of group 6.
func TestAUsersCopyBringsNoRightsForAnotherGroup(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		script string
		group  *uint32
		want   string
	}{
		"a copied setgid bit":       {"cp -rp lab copy", nil, "/run/copy/secret=600 /run/copy/sub/f=600"},
		"an unpacked one":           {"tar -c -C lab . | tar -xp -C plain", nil, "/run/plain/secret=600:1000:6"},
		"with its group named":      {"cp -rp lab copy", new(uint32(8)), "/run/copy/secret=640:1000:8 /run/copy/sub/f=640:1000:8"},
		"a moved setgid directory":  {"mv lab moved; mkdir moved/d; echo 1 >moved/d/new", nil, "/run/moved/d/new=640:1000:8"},
		"a copy over a file":        {"cp -p lab/secret over", nil, "/run/over=600:7:6"},
		"a copy over a moved file":  {"mv over moved; cp -p lab/secret moved", nil, "/run/moved=600:7:6"},
		"a chmod":                   {"chmod 640 over", nil, "/run/over=640:7:6"},
		"an edit that all may read": {"echo 1 >over; chmod 644 over", nil, "/run/over=644:7:6"},
		"an edit for a named group": {"echo 1 >over; chmod 660 over", new(uint32(6)), "/run/over=660:7:6"},
		"an edit in the lab":        {"echo 1 >lab/secret; chmod 660 lab/secret", nil, "/run/lab/secret=660:7:8"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.start(`set -e; umask 027; mkdir -m 2775 lab lab/sub; mkdir -m 755 plain; echo secret | tee lab/secret >lab/sub/f
				: >over; chmod 600 over; chown -R 7:8 lab; chown 7:6 over plain`, job{}).exits(0)
			r.start("set -e; umask 027; "+c.script, job{Unprivileged: true, Command: Command{Group: c.group}}).exits(0)
			r.allows(c.want)
		})
	}
}

// startProject makes /run a setgid directory of group 6, in which secret, other and the directory clinic are of narrower groups.
func (r *rig) startProject() {
	r.start(`set -e; chown 0:6 .; chmod 2770 .; umask 007; mkdir clinic; for f in secret other notes clinic/f; do echo a >$f; done
		chmod 644 clinic/f; chgrp -R 8 secret clinic; chgrp 9 other; touch -d @1.5 secret; touch -d @2.5 clinic`, job{}).exits(0)
}

func TestAUsersTaskOpensNoFileToASetgidDirectorysGroup(t *testing.T) {
	t.Parallel()
	for script, want := range map[string]string{
		"sed -i s/a/b/ secret":                       "/run/secret=660:1000:8",
		"sed -i s/a/b/ secret notes":                 "/run/secret=660:1000:8",
		"sed -i s/a/b/ notes":                        "/run/notes=660:1000:6",
		"sed -i s/a/b/ secret other":                 "/run/secret=600 /run/other=600",
		"sed -i s/a/b/ secret; chmod 640 secret":     "/run/secret=600",
		"sed -i s/a/b/ secret; mv secret moved":      "/run/moved=600",
		"mv secret moved; sed -i s/a/b/ moved":       "/run/moved=600",
		"gzip secret":                                "/run/secret.gz=600",
		"cp -p secret copy":                          "/run/copy=600",
		"cp -p secret notes":                         "/run/notes=600:0:6",
		"cp -p secret tmp; mv tmp notes":             "/run/notes=600",
		"cp -p secret tmp; echo >>tmp; mv tmp other": "/run/other=600",
		"cp -p secret copy; echo >>copy; cat copy":   "/run/copy=600",
		"cp -p secret notes; echo >>notes":           "/run/notes=600:0:6",
		"cp -rp clinic copy; echo 1 >copy/new":       "/run/copy=2700",
		"cat secret other >>notes":                   "/run/notes=660:0:6",
		"cp -p notes copy; cat secret >>copy":        "/run/copy=660:1000:6",
		"cp -rp clinic copy":                         "/run/copy=2700",
		"mkdir x; tar -c secret clinic | tar -xC x":  "/run/x=2770:1000:6 /run/x/secret=600 /run/x/clinic=2700",
		"wc secret >report; ls -R >list; mkdir out":  "/run/report=660:1000:6 /run/list=660:1000:6 /run/out=2770:1000:6",
		"cp -p notes copy; cp -p notes clinic":       "/run/copy=660:1000:6 /run/clinic/notes=660:1000:8",
	} {
		t.Run(script, func(t *testing.T) {
			r := newRig(t)
			r.startProject()
			r.start("set -e; umask 007; "+script, job{Unprivileged: true}).exits(0)
			r.allows(want)
		})
	}
}

func TestKeptWorkKnowsWhatItsTaskHasRead(t *testing.T) {
	r := newRig(t)
	r.startProject()
	r.start("umask 007; cp -p secret copy; cp -rp clinic dir; echo 1 | tee new >dir/new; "+pause, job{Unprivileged: true}).paused().kill()
	_, err := r.publish(r.kept(Killed), Again{})
	r.ok(err)
	r.allows("/run/copy=600 /run/new=660 /run/dir=2700")
}

func TestAnEditedCopyInAUsersTaskIsNotOpenedToASetgidDirectorysGroup(t *testing.T) {
	r := newRig(t)
	r.startProject()
	r.start("cp -p secret copy; echo more >>copy", job{Unprivileged: true}).exits(0)
	r.allows("/run/copy=600")
}

// It leaves the files of a program that reads the secret, and writes a report.
func TestARewrittenCopyInAUsersTaskIsNotOpenedToASetgidDirectorysGroup(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	r.startProject()
	r.start("cp -p secret copy; sed -i s/a/b/ copy", job{Unprivileged: true}).exits(0)
	r.allows("/run/copy=600")
}

func TestTheNamedGroupOverrulesASetgidDirectory(t *testing.T) {
	t.Parallel()
	for name, j := range map[string]job{"root": {}, "user": {Unprivileged: true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.startProject()
			j.Group = new(uint32(8))
			r.start("set -e; umask 007; mkdir out; echo 1 | tee new out/f >>notes", j).exits(0)
			uid := map[bool]int{true: 1000}[j.Unprivileged]
			r.allows(fmt.Sprintf("/run/new=660:%[1]d:8 /run/out=2770:%[1]d:8 /run/out/f=660:%[1]d:8 /run/notes=660:0:6", uid))
		})
	}
}

func TestRootsTaskNarrowsNoMode(t *testing.T) {
	r := newRig(t)
	r.start("umask 027; echo 1 >own", job{}).exits(0)
	r.start("umask 027; echo 1 >labs", job{Command: Command{Group: new(uint32(8))}}).exits(0)
	r.allows("/run/own=640 /run/labs=640:0:8")
}

func TestDirectoriesAreJoinedOnlyIfTheyAdmitTheSameUsers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		script   string
		mode     uint32
		uid, gid int
		code     int
	}{
		"the same":          {"mkdir -m 750 out; chown 7:8 out", 0o750, 7, 8, 0},
		"another group":     {"mkdir -m 750 out; chown 7:8 out", 0o750, 7, 9, 5},
		"another owner":     {"mkdir -m 700 out", 0o700, 7, os.Getgid(), 5},
		"another's, shared": {"mkdir -m 770 out", 0o770, 7, os.Getgid(), 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			task := r.start(c.script+"; echo 1 >out/ours; "+pause, job{}).paused()
			r.put("/run/out/theirs", "2")
			r.give("/run/out", c.mode, c.uid, c.gid)
			task.exits(c.code)
		})
	}
}
