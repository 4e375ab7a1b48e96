package cli

import (
	"cmp"
	"errors"
	"regexp"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

var kindsByWord = map[string]api.Kind{
	"f": api.Kind_FILE, "file": api.Kind_FILE,
	"d": api.Kind_DIRECTORY, "dir": api.Kind_DIRECTORY, "directory": api.Kind_DIRECTORY,
	"l": api.Kind_SYMLINK, "link": api.Kind_SYMLINK, "symlink": api.Kind_SYMLINK,
}

func findCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "find PATH... [--name GLOB]",
		Short: "Find entries by name, size, time or kind, all from one version",
		Long: `Print the paths at or beneath PATH that meet all the conditions, from one version.

Times are those at which the servers saw an entry's content, metadata or name change, and not its mtime.
They are given as an age, such as 10m or 30d, or as a time, such as 2027-01-04 or '2027-01-04 09:00'.
--larger and --newer skip the directories that cannot have a match, so they are quick in any tree.
A change is dated a moment before it can be seen, so to meet each one exactly once, use 'coppice watch'.`,
		Example: "  coppice find /runs --name '*.bam' --larger 10GB\n  coppice find -l / --newer 10m --type f",
		Args:    cobra.MinimumNArgs(1),
	}
	var o client.FindOptions
	var larger, smaller sizeValue
	flags := cmd.Flags()
	name := flags.String("name", "", "only names that match this `GLOB`; quote it, or the shell expands it")
	kind := flags.String("type", "", "only this `KIND`: f for files, d for directories, l for symlinks")
	flags.Var(&larger, "larger", "only files of over this size, such as 10GB")
	flags.Var(&smaller, "smaller", "only files of under this size")
	flags.Var((*momentValue)(&o.Newer), "newer", "only what has changed since then")
	flags.Var((*momentValue)(&o.Older), "older", "only what has not changed since then")
	flags.BoolVar(&o.Unfinished, "unfinished", false, "only files that are being written, or whose writer died")
	refuseRepeats(cmd, "name", "type", "larger", "smaller", "newer", "older")
	depth := depthFlag(cmd)
	long := flags.BoolP("long", "l", false, "show mode, size, mtime and owner too")
	withHuman(cmd, humanRows)
	followSlashedLinks(cmd)
	return withAt(clientCommand(cmd, func(in *invocation) error {
		defer runtime.KeepAlive(ballast())
		o.Name, o.Kind, o.Depth = fromShellPattern(*name), kindsByWord[strings.ToLower(*kind)], *depth
		if *kind != "" && o.Kind == 0 {
			return usagef("--type is f, d or l, for files, directories or symlinks")
		}
		if flags.Changed("larger") {
			o.MinSize = min(uint64(larger), api.MaxFile) + 1
		}
		if flags.Changed("smaller") && smaller == 0 {
			return usagef("no file is smaller than 0; --smaller 1 finds the empty ones")
		} else if smaller > 0 {
			o.MaxSize = new(uint64(smaller) - 1)
		}
		return in.readEach(func(path string) error {
			for info, err := range in.view.Find(in.ctx, path, o) {
				if err != nil {
					return err
				}
				in.printRow(info.Name, info, *long)
			}
			return nil
		})
	}, treePath))
}

// momentValue is a flag that takes a time, or how long ago that was.
type momentValue time.Time

func (m *momentValue) Type() string { return "WHEN" }

func (m *momentValue) String() string {
	if time.Time(*m).IsZero() {
		return ""
	}
	return clock(time.Time(*m))
}

func (m *momentValue) Set(text string) error {
	t, err := api.ParseTime(strings.TrimPrefix(text, "@"), api.LocalZone())
	if age, _ := parseDuration(strings.TrimSuffix(text, " ago")); age > 0 {
		t, err = time.Now().Add(-age), nil
	}
	if err != nil {
		return errors.New("give an age with its unit, such as 10m or 30d, or a time: " + api.TimeForms)
	}
	*m = momentValue(t)
	return nil
}

var (
	// A bracket has its negation and its members as groups. An escaped character matches too, and has neither.
	shellBracket = regexp.MustCompile(`\\.|\[([!^]?)(\]?(?:\[:\w+:\]|\\.|[^]])*)\]`)
	shellMember  = regexp.MustCompile(`\[:\w+:\]|\\?.-\\?.|\\?.`)
	shellMembers = map[string]string{
		"-": `\-`, "]": `\]`, "[:digit:]": "0-9", "[:lower:]": "a-z", "[:upper:]": "A-Z", "[:alpha:]": "a-zA-Z",
		"[:alnum:]": "a-zA-Z0-9", "[:xdigit:]": "a-fA-F0-9", "[:space:]": " \t-\r", "[:blank:]": " \t",
		"[:punct:]": "!-.:-@[-`{-~", "[:graph:]": "!-~", "[:print:]": " -~", "[:cntrl:]": "\x01-\x1f\x7f",
	}
)

// fromShellPattern rewrites a pattern's brackets for path.Match, which lacks "!" and classes, and wants more escapes.
func fromShellPattern(pattern string) string {
	return shellBracket.ReplaceAllStringFunc(pattern, func(bracket string) string {
		parts := shellBracket.FindStringSubmatch(bracket)
		if parts[2] == "" {
			return bracket
		}
		members := shellMember.ReplaceAllStringFunc(parts[2], func(m string) string { return cmp.Or(shellMembers[m], m) })
		return "[" + strings.ReplaceAll(parts[1], "!", "^") + members + "]"
	})
}
