// Package optest lets tests write operations as short lines of text.
package optest

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// Parse reads one operation, and panics if it cannot. The forms are:
//
//	mkdir PATH [-p]
//	put PATH [DATA] [-replace] [-trash] [-force]
//	mv FROM TO [-replace] [-trash] [-force]
//	patch PATH [DATA] [at=N | -append] [size=N] [base=V] [-create] [-trash]
//	cp FROM TO [-replace] [-force] [seen=V]
//	rm PATH [-r] [-force] [-trash] [seen=V] [look=V [depth=N] [entered=V [level=N]]]
//	touch PATH mtime=N
//	quota PATH [bytes=N] [entries=N]
//	guard PATH seen=V [-unchanged]
//	name NAME [at=V]
//	release NAME
//
// Without -trash, a put, mv or rm asks to skip the trash, so that a test says all that it keeps alive.
func Parse(text string) *api.Op {
	l := line(strings.Fields(text))
	switch a, b := l.arg(1), l.arg(2); l.arg(0) {
	case "mkdir":
		return &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: a, Parents: l.has("-p")}}}
	case "put":
		return &api.Op{Op: &api.Op_Put{Put: &api.Put{
			Path: a, Content: &api.Put_Data{Data: []byte(b)}, Replace: l.has("-replace"), SkipTrash: !l.has("-trash"), Force: l.has("-force"),
		}}}
	case "patch":
		return &api.Op{Op: &api.Op_Patch{Patch: l.patch()}}
	case "mv":
		return &api.Op{Op: &api.Op_Move{Move: &api.Move{From: a, To: b, Replace: l.has("-replace"), SkipTrash: !l.has("-trash"), Force: l.has("-force")}}}
	case "cp":
		return &api.Op{Op: &api.Op_Copy{Copy: &api.Copy{
			From: a, To: b, Replace: l.has("-replace"), Force: l.has("-force"), Seen: l.number("seen"),
		}}}
	case "rm":
		return &api.Op{Op: &api.Op_Remove{Remove: &api.Remove{
			Path: a, Recursive: l.has("-r"), Force: l.has("-force"), SkipTrash: !l.has("-trash"), Seen: l.number("seen"), Look: l.look(),
		}}}
	case "touch":
		return &api.Op{Op: &api.Op_Update{Update: &api.Update{Path: a, Metadata: &api.Metadata{MtimeNs: new(int64(l.number("mtime")))}}}}
	case "quota":
		return &api.Op{Op: &api.Op_Update{Update: &api.Update{Path: a, Quota: &api.Quota{Bytes: l.number("bytes"), Entries: l.number("entries")}}}}
	case "guard":
		return &api.Op{Op: &api.Op_Guard{Guard: &api.Guard{Path: a, Seen: l.number("seen"), Unchanged: l.has("-unchanged")}}}
	case "name":
		name := &api.NameVersion{Name: a, Path: l.arg(2), Version: l.number("at")}
		return &api.Op{Op: &api.Op_NameVersion{NameVersion: name}}
	case "release":
		return &api.Op{Op: &api.Op_ReleaseVersion{ReleaseVersion: &api.ReleaseVersion{Name: a}}}
	}
	panic(fmt.Sprintf("optest: %q is not an operation", text))
}

// Ops parses the operations of one transaction, which are separated by semicolons.
func Ops(format string, args ...any) (ops []*api.Op) {
	for text := range strings.SplitSeq(fmt.Sprintf(format, args...), ";") {
		ops = append(ops, Parse(text))
	}
	return ops
}

type line []string

func (l line) has(flag string) bool { return slices.Contains(l, flag) }

func (l line) look() *api.Look {
	if l.number("look") == 0 {
		return nil
	}
	look := &api.Look{Version: l.number("look"), Depth: uint32(l.number("depth"))}
	if l.number("entered") != 0 {
		look.Entered = append(make([]uint64, l.number("level")), l.number("entered"))
	}
	return look
}

// patch writes its data, if there is any, and then sets the size, if that is given.
func (l line) patch() *api.Patch {
	patch := &api.Patch{Path: l.arg(1), Create: l.has("-create"), Trash: l.has("-trash"), Base: l.number("base")}
	if data := l.arg(2); data != "" {
		patch.Edits = append(patch.Edits, &api.Edit{Offset: l.number("at"), Append: l.has("-append"), Content: &api.Edit_Data{Data: []byte(data)}})
	}
	if l.has("size=0") || l.number("size") != 0 {
		patch.Edits = append(patch.Edits, &api.Edit{Content: &api.Edit_Size{Size: l.number("size")}})
	}
	return patch
}

// arg returns the i-th word that is not an option.
func (l line) arg(i int) string {
	words := slices.DeleteFunc(slices.Clone(l), func(w string) bool { return w[0] == '-' || strings.Contains(w, "=") })
	if i < len(words) {
		return words[i]
	}
	return ""
}

func (l line) number(name string) uint64 {
	for _, word := range l {
		if digits, ok := strings.CutPrefix(word, name+"="); ok {
			n, err := strconv.ParseUint(digits, 10, 64)
			if err != nil {
				panic(err)
			}
			return n
		}
	}
	return 0
}
