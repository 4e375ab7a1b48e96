package routestest

import (
	"os/exec"
	"strings"
	"testing"
)

func TestCommandsTakePathsInAMount(t *testing.T) {
	t.Parallel()
	s, other := openWaysIn(t).scene(t, "/scene"), openWaysIn(t)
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
		{other, "rm f", "not a live mount of the tree"},
		{s.waysIn, `rm f && coppice trash restore "$0/f" "$0/g" && coppice mv g f && cat f`, formerBytes},
		{s.waysIn, `cp f g && rm g && coppice trash empty --json "$0/g"`, `"discarded":1`},
		// The working directory follows a move that is made elsewhere, though the kernel's name for it does not.
		{s.waysIn, "mv /scene/d /scene/e && coppice mkdir /scene/d && coppice find . --type f", "/scene/e/f\n"},
		{s.waysIn, "rm /scene/d && coppice mv /scene/e /scene/d && coppice rm f", "no longer in the tree"},
	} {
		// A child that changed its directory before its exec would wait for this process, which serves the mount.
		cmd := exec.CommandContext(s.ctx, "sh", "-c", `cd "$0" && coppice `+c.line, s.mounted("d"))
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+c.cluster.Addresses[0])
		if out, _ := cmd.CombinedOutput(); !strings.Contains(string(out), c.want) {
			t.Errorf("%s: got %q, want %q", c.line, out, c.want)
		}
	}
}
