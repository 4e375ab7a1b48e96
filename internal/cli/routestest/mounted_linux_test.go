package routestest

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/client"
)

func TestCommandsTakePathsInAMount(t *testing.T) {
	t.Parallel()
	s, other := openWaysIn(t).scene(t, "/scene"), openWaysIn(t)
	links := t.TempDir()
	s.must(errors.Join(os.Symlink(s.mountPoint, links+"/lab"), os.Symlink("lab/scene/d", links+"/here")))
	for _, c := range []struct {
		*waysIn
		line, want string
	}{
		{s.waysIn, "du .", "\t/scene/d\n"},
		{s.waysIn, "cat f ../other", formerBytes + "new"},
		{s.waysIn, `find "$0" --type f`, "/scene/d/f\n"},
		{s.waysIn, "ls ../../..", "does not start with /"},
		{s.waysIn, "cat ./f", formerBytes},
		{s.waysIn, "rm link/../f", "by a plain path"},
		{s.waysIn, "rm -r ../$unset/d", "by a plain path"},
		{s.waysIn, "rm -r .", "by its name"},
		{s.waysIn, "rm -r ''", "does not start with /"},
		{s.waysIn, `find "$LINKS/lab/scene/d" --type f`, "/scene/d/f\n"},
		{s.waysIn, `cat "$LINKS/here/f"`, formerBytes},
		{s.waysIn, `mkdir -p "$LINKS/here/a/b" && ls -F a && coppice rm -r a`, "b/\n"},
		{s.waysIn, `rm -r "$LINKS/here"`, "is a link into a mount"},
		{s.waysIn, `mkdir -p "$LINKS/late" && ln -s here "$LINKS/late" && coppice du "$LINKS/late/"`, links + "/late\n"},
		{s.waysIn, "ls && ln -s d ../latest && coppice du ../latest/", "\t/scene/d\n"},
		{s.waysIn, "cp /scene/latest/ /scene/backup", "it is a symlink"},
		{s.waysIn, "du /scene/latest /scene/d/", "\t/scene/d\n"},
		{other, "rm f", "not a live mount of the tree"},
		{s.waysIn, `rm f && coppice trash restore "$0/f" "$0/g" && coppice mv g f && cat f`, formerBytes},
		{s.waysIn, `cp f g && rm g && coppice trash empty --json "$0/g"`, `"discarded":1`},
		{s.waysIn, `cp f g && rm g && coppice trash empty g`, "give a PATH in full"},
		{s.waysIn, `trash restore ../$unset/d`, "by a plain path"},
		{s.waysIn, `trash restore g && cat g && rm g`, formerBytes},
		{s.waysIn, `cp f g && rm g && coppice trash restore "$(coppice trash list --newest-first --limit 1 g | cut -f1)" && cat g && rm g`, formerBytes},
		// The working directory follows a move that is made elsewhere, though the kernel's name for it does not.
		{s.waysIn, "mv /scene/d /scene/e && coppice mkdir /scene/d && coppice find . --type f", "/scene/e/f\n"},
		{s.waysIn, "rm /scene/d && coppice mv /scene/e /scene/d && coppice rm f", "no longer in the tree"},
	} {
		// A child that changed its directory before its exec would wait for this process, which serves the mount.
		cmd := exec.CommandContext(s.ctx, "sh", "-c", `cd "$0" && coppice `+c.line, s.mounted("d"))
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+c.cluster.Addresses[0], "LINKS="+links)
		if out, _ := cmd.CombinedOutput(); !strings.Contains(string(out), c.want) {
			t.Errorf("%s: got %q, want %q", c.line, out, c.want)
		}
	}
}

func TestAnUnfinishedFileOfAMountIsNotCopiedAsWhole(t *testing.T) {
	t.Parallel()
	s := openWaysIn(t).scene(t, "/scene")
	lines := []string{"sync d /scene/synced", "put -r --replace d /scene/put", "put d/f /scene/f"}
	run := func(line string) ([]byte, error) {
		cmd := exec.CommandContext(s.ctx, "sh", "-c", `cd "$0" && coppice `+line, s.mounted(""))
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+s.cluster.Addresses[0], "XDG_CACHE_HOME="+t.TempDir())
		return cmd.CombinedOutput()
	}
	mark, _, err := s.rival.Mark(s.ctx, s.file(), client.MarkOptions{})
	s.must(err)
	for _, line := range lines {
		if out, err := run(line); err == nil || !strings.Contains(string(out), "still being written") {
			t.Errorf("%s: got %q, %v", line, out, err)
		}
	}
	copies := []string{"/scene/synced/f", "/scene/put/f", "/scene/f"}
	for _, path := range copies {
		if _, err := s.tree.Stat(s.ctx, path); !client.Absent(err) {
			t.Errorf("%s is there: %v", path, err)
		}
	}
	s.must(errorOf(mark.Finish(s.ctx, nil)))
	for i, line := range lines {
		out, err := run(line)
		if data, _, _ := s.tree.ReadFile(s.ctx, copies[i]); err != nil || string(data) != formerBytes {
			t.Errorf("%s, of the finished file: got %q, %v", line, out, err)
		}
	}
}
