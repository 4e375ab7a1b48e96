//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// Each story is steps on one file, by programs that each have a mount of their own. A step that ends in "!" must fail
// with EIO, and one that ends in "~" with ESTALE. A "." is a zero, and "?" follows a result that is unfinished.
var ownerStories = map[string]struct{ steps, tree, inTrash string }{
	"two jobs":                                    {"a trunc; b trunc; a 0 AAAA; a close~; b 0 B; b close", "B", "AAAA"},
	"a rerun after the first has saved":           {"a trunc; a 0 A; a sync; b trunc; b 0 BBB; b close; a 1 A; a close~", "BBB", "AA"},
	"a rerun after all was saved":                 {"a trunc; a 0 AA; a sync; b trunc; b 0 B; b close; a close~", "B", "AA"},
	"a rerun beside a silent job":                 {"a trunc; a dies; b trunc; b 0 BBB; b close; a 0 A; a close~", "BBB", "A"},
	"a rewrite by ftruncate":                      {"a trunc; a 0 AA; a sync; b open; b size 0; b 0 B; b close; a 2 AA; a close~", "B", "AAAA"},
	"a put over a job":                            {"a trunc; a 0 A; a sync; c put C; a 1 A; a close~", "C", "AA"},
	"a rewrite beside an edit":                    {"c put old; a open; a 0 A; b trunc; b 0 B; b close; a close~", "B", "Ald"},
	"a rewrite beside an edit of an empty file":   {"a open; a close; a open; a 1 A; b trunc; b 0 BB; b close; a close~", "BB", ".A"},
	"a rewrite of a restored output":              {"a trunc; a 0 AA; a sync; b rm; b restore; b open; b size 0; b 0 B; b close; a 2 A; a close~", "B", "AAA"},
	"a job that writes only over another's zeros": {"a trunc; b trunc; a 0 H.A; a close~; b 1 B; b sync; b 0 H; b close", "HB", "H.A"},
	"a displaced job that empties the file again": {"a trunc; b trunc; a 0 A; a sync~; b 0 BB; a size 0; a 0 C; a close; b close~", "C", "BB"},
	"an opener that has written nothing":          {"a trunc; b trunc; b 0 B; b close; a close", "B", ""},
	"descriptors on one mount":                    {"a trunc; a 0 A; a waits; a 1 A; a append a; a close", "aA", ""},

	"ranks of which one makes the file":                 {"a trunc; b open; c open; b 1 B; b close; c 2 C; a 0 A; a close; c close", "ABC", ""},
	"ranks that all empty the file":                     {"a trunc; b trunc; a 0 A; b 1 B; a close~; b close!", ".B?", "A"},
	"ranks that all empty it and set its size":          {"a trunc; a size 2; b trunc; b size 2; a 1 A; b 0 B; a close~; b close!", "B.?", ".A"},
	"a rank that empties the file in a step of its own": {"a trunc; a 0 A; a sync; b trunc; b close; b open; b 1 B; a close~; b close!", ".B?", "A"},
	"a rank that empties the file in two steps":         {"a trunc; a 0 A; a sync; b trunc; b close; b trunc; b 1 B; a close~; b close!", ".B?", "A"},
	"the first rank survives":                           {"a trunc; b trunc; a 1 A; b 0 B; a close~; b close!", "B?", ".A"},
	"the first rank survives, and closes first":         {"a trunc; b trunc; b 0 B; b close; a 1 A; a close~", "B?", ".A"},
	"the first rank survives a third":                   {"a trunc; c trunc; a 1 A; a close~; b trunc; b 0 B; c close; b close!", "B?", ".A"},
	"a rerun that outgrows a sparse job":                {"a trunc; b trunc; a 1 A; b 0 B; a close~; b 1 B; b close", "BB", ".A"},
	"a put over a sparse job":                           {"a trunc; c put C; a 1 A; a close~", "C", ".A"},
	"two ranks on the surviving mount":                  {"a trunc; b trunc; b waits; a 0 A; b 1 B; a close~; b close!", ".B?", "A"},
	"ranks that empty the file twice":                   {"a trunc; b trunc; b size 0; a 0 A; b 1 B; a close~; b close!", ".B?", "A"},
	"a sparse rerun of a dead survivor":                 {"a trunc; b trunc; b dies; c trunc; c 1 C; c close", ".C", ""},
	"a survivor that fills its holes":                   {"a trunc; b trunc; b 1 B; b sync; b 0 .; b close; a close", ".B", ""},
	"holes that another fills":                          {"a trunc; b trunc; b 1 B; b close!; c open; c 0 C; c close; a close", "CB", ""},
	"ranks that displace a job":                         {"c trunc; a trunc; b open; b 1 B; b close; a 0 A; a close; c close", "AB", ""},
	"a sparse rerun of a closed job":                    {"a trunc; a 0 AA; a close; b trunc; b 1 B; b close", ".B", "AA"},
	"a sparse rerun of a dead job":                      {"a trunc; a dies; b trunc; b 1 B; b close", ".B", ""},
	"a survivor with holes that is removed":             {"a trunc; b trunc; c rm; b 1 B; b close~; a close; c restore", ".B?", ""},
	"a removed file that two jobs empty":                {"a open; b open; b 0 B; b sync; c rm; a size 0; a 1 A; b 2 B; b close~; a close~; c put C", "C", ".A"},

	"copytruncate of a log":                         {"a newlog; a writes aa; a sync; b empty; a writes b; a close", "b", "aa?"},
	"copytruncate of a logger that does not append": {"a trunc; a 0 AA; a sync; b empty; a 2 A; a close~", "", "AAA"},
	"a logger that syncs after copytruncate":        {"a trunc; a 0 A; a sync; b empty; a 1 A; a sync~; a 2 A; a close~", "", "AAA?"},
	"an append after copytruncate":                  {"a trunc; a 0 A; a sync; b empty; b newlog; b writes b; b close; a 1 A; a close~", "b", "AA"},
	"a job that also appends":                       {"a trunc; a 0 A; a sync; a log; b trunc; b 0 B; b close; a append a; a sync~; a 2 A; a close~", "Ba", "AaA?"},
	"appends beside an emptier":                     {"a trunc; a log; c put CC; a append a; a sync; a append b; a sync; a 0 A; a close~", "CCab", "Ab"},

	"a lock file":                               {"a trunc; b trunc; a lock; b busy; a 0 A; a close; b lock; b size 0; b 0 B; b close", "B", ""},
	"a holder whose file is emptied":            {"a trunc; a lock; b trunc; b busy; a 0 A; a unlock; b lock; b close; a close~", "", "A"},
	"a counter that is rewritten under a lock":  {"a open; b open; a lock; a 0 1; a unlock; b lock; b size 0; b 0 2; b unlock; a lock; a size 0; a 0 3; a unlock; b close; a close", "3", ""},
	"a lock after its own output was displaced": {"a trunc; a 0 A; b trunc; b 0 BB; b close; a lock; a 1 A; a close~", "BA?", "A?"},
	"a reader's lock after a rewrite":           {"a trunc; a 0 A; a sync; b trunc; b 0 BBB; b close; a lockedcat; a 1 A; a close~", "BBB", "AA"},
	"a reader's lock before the first byte":     {"a trunc; b trunc; b 0 BBB; b close; a lockedcat; a 0 A; a close~", "BBB", "A"},
	"an emptier beside a lock":                  {"a open; a waits; c put CCC; a lock; a append A~; a close", "CCC", ""},

	"ranks that are removed":                                {"a trunc; b open; a 0 A; a sync; a rm; b 1 B; b sync; a 0 C; a sync; b 2 B; b sync; a close; c restore; b close", "CBB", ""},
	"an old write is not made again in the trash":           {"c put old; a open; b open; a 0 A; a rm; a sync; b 0 B; b sync; a 1 A; a close; c restore; b close", "BAd", ""},
	"a removed log that is cut":                             {"a trunc; a log; a append aa; a sync; a rm; a append bb; a sync; a size 3; a append c; a close; c restore", "aabc", ""},
	"a job that is restored, and read":                      {"a trunc; a 0 A; a sync; b rm; a 1 B; a sync; b restore; a 2 C; a sync; a read; a cat; a 0 D; a close", "DBC", ""},
	"a lock's holder leaves a restored file alone":          {"c put old; a open; a lock; a rm; c restore; b open; b lock; b 0 B; b close; a 3 A; a sync; a 0 A; a close", "Bld", "AldA"},
	"a restore of the first item":                           {"a trunc; b open; a 0 A; a sync; a rm; a 1 A; a sync; b 3 B; b sync; c item 0; a 2 A; a close; b close", "AAAB", ""},
	"a restore of a superseded item":                        {"a trunc; a log; a rm; a append a; a sync; a append b; a sync; c item 1; a close", "ab", ""},
	"copytruncate of a restored log":                        {"c put old; a open; a log; a append a; a sync; b rm; b restore; b empty; a append b; a close", "b", ""},
	"a locker's append leaves a restored file alone":        {"c put old; a open; a lock; a log; a rm; c restore; b open; b lock; a append a; a close; b close", "old", "olda"},
	"a lock follows its restored file":                      {"c put old; a open; a lock; a log; b rm; c restore; a append a; a sync; b open; b busy; a close; b lock; b close", "olda", ""},
	"a lock from after the removal follows":                 {"c put old; a open; b rm; a lock; a 0 A; a sync; c restore; a 1 A; a sync; b open; b busy; a unlock; b lock; a busy; b close; a close", "AAd", ""},
	"a released lock is not taken again on the old file":    {"c put old; a open; a lock; a 0 A; a unlock; b rm; c restore; a 1 A; a sync; b open; b lock; a busy; b close; a close", "AAd", ""},
	"a lock after a restore shows the newest bytes":         {"c put old; a open; b open; b 0 B; b close; b rm; c restore; a lock; a 1 A; b open; b busy; a close; b close", "BAd", ""},
	"a lock that has missed a change stays in the trash":    {"c put old; a open; b open; b 0 B; b close; b rm; a lock; c restore; a 0 A; a sync; a unlock; b open; b lock; b close", "Bld", "Ald?"},
	"a write that has outlived its lock stays in the trash": {"c put old; a open; a rm; a lock; a 0 A; a unlock; c restore; a close", "old", "Ald"},
	"a log that was locked is restored":                     {"c put old; a open; a log; a lock; a append a; a unlock; b rm; a append b; a sync; c restore; a close", "oldab", ""},
	"a maker that locks through a second descriptor":        {"a open; a twin; c put CCC; a lock; a append A; a close", "ACC", ""},
	"a rotated log that its maker cuts":                     {"a newlog; c put C; a writes aa; a sync; a size 2; a close", "Ca", ""},
	"a maker that locks through a later descriptor":         {"a open; c put CCC; a twin; a lock; a append A; a close", "ACC", ""},
	"a second restore of the first item":                    {"a trunc; a 0 A; a sync; a rm; a 1 A; a sync; c item 0; b rm; c item 1; a 2 A; a close", "AAA", ""},
	"an unlock's save follows a restore":                    {"c put old; a open; a lock; b rm; a 0 A; a sync; c restore; a 1 A; a unlock; b open; b lock; b 2 B; b close; a close", "AAB", ""},
	"an unlock's save leaves another holder alone":          {"c put old; a open; a lock; b rm; a 0 A; a sync; c restore; b open; b lock; a 1 A; a unlock; b 2 B; b close", "AlB?", "AAd?"},
	"ranks beside a lock file are removed twice":            {"c put ..; a holds; a open; b open; c rm; c restore; c rm; b 1 B; b sync; a 0 A; a sync; c restore; a close; b close", "AB", ""},
	"a lock beside a later descriptor":                      {"a open; c put CC; a log; a lock; a 2 A; a append a; a close", "CCAa", ""},
	"a lock beside a later descriptor's unsaved append":     {"a open; c put CC; a log; a append a; a lock; a 3 A; a close", "CCaA", ""},
	"two loggers after copytruncate":                        {"a newlog; b empty; a log; a writes 1; a append 2; a writes 3; a close", "123", ""},
	"a writer's own lock":                                   {"a trunc; b trunc; b 0 BBB; b close; a lock; a 0 A; a close!", "ABB?", ""},
	"jobs that empty and then lock, the earlier first":      {"a trunc; b trunc; a lock; a 0 AA; a close; b lock; b 0 B; b close!", "BA?", ""},
	"a job that locks beside one that does not":             {"a trunc; b trunc; a lock; a 0 AA; a close; b 0 B; b close~", "AA", "B"},
	"a locker that overwrites all at once":                  {"a trunc; b trunc; b 0 B; b sync; a lock; a 0 A; a close; b 1 B; b close~", "A", "BB"},
	"a locker that overwrites all by pieces":                {"a trunc; b trunc; b 0 BB; b close; a lock; a 0 A; a 1 AA; a close", "AAA", "BB"},
	"a locker that overwrites all of a live job":            {"a trunc; b trunc; b 0 BB; b sync; a lock; a 0 A; a 1 A; a close!; b 2 B; b close", "AAB?", ""},
	"a rival that overwrites the locker, and closes":        {"a trunc; b trunc; b 0 BB; b sync; a lock; a 0 A; a 1 A; a sync; b 1 B; b close; a close!", "AB?", "AA?"},
	"a rival that adds to the locker, and closes":           {"a trunc; b trunc; b 0 BB; b sync; a lock; a 0 A; a 1 A; b 2 B; b close; a close!", "AAB?", "BBB"},
	"a shorter rerun of a file that begins with a zero":     {"a trunc; a 0 .AAA; a sync; b trunc; b 0 .B; b close; a close~", ".B", ".AAA"},
	"a locker that cuts what it has not overwritten":        {"a trunc; b trunc; b 0 BB; b close; a lock; a 0 A; a size 1; a close", "A", ""},
	"ranks that empty the file and lock their parts":        {"a trunc; b trunc; a part 0; b part 1; b 1 B; a 0 A; a close!; b close", "AB?", ""},
	"a job that locks one byte, and overwrites all":         {"a trunc; b trunc; b 0 B; b close; a part 0; a 0 A; a close", "A", ""},
	"jobs that empty the file and then lock one byte":       {"a trunc; b trunc; a part 0; a 0 AA; a close!; b part 0; b 0 B; b close", "BA?", ""},
	"a locker that adds to the end":                         {"a trunc; b trunc; b 0 BB; b close; a lock; a 2 A; a close", "BBA", ""},
	"a locker that reads before it writes":                  {"a trunc; b trunc; b 0 BB; b close; a lock; a read; a 0 A; a close", "AB", ""},
}

func TestTheLastToEmptyAFileOwnsIt(t *testing.T) {
	t.Parallel()
	for name, want := range ownerStories {
		for _, scale := range []int{1, 70_000} { // The larger bytes are in chunks.
			t.Run(fmt.Sprint(name, "/", scale), func(t *testing.T) {
				s := story{rig: newRig(t), scale: scale, machines: map[string]mounted{}, files: map[string]*os.File{}}
				for step := range strings.SplitSeq(want.steps, "; ") {
					t.Log(step)
					err := s.do(strings.Fields(strings.TrimRight(step, "!~")))
					switch step[len(step)-1] {
					case '!':
						s.fails(err, syscall.EIO)
					case '~':
						s.fails(err, syscall.ESTALE)
					default:
						s.ok(err)
					}
					s.settle()
					for _, m := range s.mounts {
						checkOwners(t, m.fs.table)
					}
				}
				if got := s.result("/f"); got != want.tree {
					t.Errorf("the tree has %q, not %q", got, want.tree)
				}
				if got := s.trashResults(); want.inTrash != "" && !slices.Contains(got, want.inTrash) {
					t.Errorf("the trash has %q, and not %q", got, want.inTrash)
				}
			})
		}
	}
}

func TestARankThatALockKeepsFromItsRestoredFileLeavesNoWholePart(t *testing.T) {
	s := story{rig: newRig(t), scale: 1, machines: map[string]mounted{}, files: map[string]*os.File{}}
	for step := range strings.SplitSeq("c put ..; a holds; a open; b open; c rm; c restore; b 1 B; b close; a 0 A", "; ") {
		s.ok(s.do(strings.Fields(step)))
	}
	s.fails(s.files["a"].Close(), syscall.ESTALE)
	s.settle()
	if got := s.trashResults(); slices.Contains(got, "A.") || !slices.Contains(got, "A.?") {
		t.Errorf("the trash has %q", got)
	}
}

func TestALockBesideAWriterOfReplacedBytesIsRefused(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.openSynced(m, "f", "old")
	locker := r.open(m.at("f"), 0, "")
	r.ok(os.WriteFile(r.mount(Config{}).at("f"), []byte("new"), 0o644))
	r.fails(flock(locker, syscall.LOCK_EX), syscall.ESTALE)
	r.ok(flock(r.open(m.at("f"), 0, ""), syscall.LOCK_EX))
}

// story is a rig in which each byte of a step stands for scale bytes.
type story struct {
	*rig
	scale    int
	machines map[string]mounted
	files    map[string]*os.File
}

func (s story) do(words []string) (err error) {
	who, last := words[0], words[len(words)-1]
	if _, known := s.machines[who]; !known {
		s.machines[who] = s.mount(Config{})
	}
	path, file := s.machines[who].at("f"), s.files[who]
	switch words[1] {
	case "open":
		s.files[who] = s.open(path, os.O_CREATE, "")
	case "trunc":
		s.files[who] = s.open(path, os.O_CREATE|os.O_TRUNC, "")
	case "log":
		s.files[who+" too"] = s.open(path, os.O_APPEND, "")
	case "append":
		_, err = s.files[who+" too"].Write(s.bytes(last))
	case "twin": // The first descriptor becomes that of "append".
		s.files[who+" too"], s.files[who] = file, s.open(path, 0, "")
	case "newlog":
		s.files[who] = s.open(path, os.O_CREATE|os.O_APPEND, "")
	case "writes":
		_, err = file.Write(s.bytes(last))
	case "waits":
		s.files[who+" too"] = s.open(path, os.O_TRUNC, "")
	case "read":
		_, err = file.ReadAt(make([]byte, s.scale), 0)
	case "size":
		return file.Truncate(s.offset(last))
	case "empty":
		return os.Truncate(path, 0)
	case "sync":
		return file.Sync()
	case "close":
		if second := s.files[who+" too"]; second != nil {
			err = second.Close()
		}
		return errors.Join(err, file.Close())
	case "lock":
		return flock(file, syscall.LOCK_EX)
	case "part":
		return syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK, Start: s.offset(last), Len: int64(s.scale)})
	case "unlock":
		return flock(file, syscall.LOCK_UN)
	case "holds": // Another program has the lock of a file that has been removed.
		s.ok(flock(s.open(path+".lock", os.O_CREATE, ""), syscall.LOCK_EX))
		return os.Remove(path + ".lock")
	case "busy":
		s.fails(flock(file, syscall.LOCK_EX|syscall.LOCK_NB), syscall.EAGAIN)
	case "cat":
		_, err = os.ReadFile(path)
	case "lockedcat":
		reader := s.openToRead(path)
		s.ok(flock(reader, syscall.LOCK_SH))
		return reader.Close()
	case "put":
		_, err = s.other.Put(s.Context(), "/f", s.bytes(last), client.PutOptions{Replace: true, Force: true})
	case "rm":
		return os.Remove(path)
	case "restore":
		_, err = s.other.RestorePath(s.Context(), "/f", client.RestoreOptions{})
	case "item":
		var ids []string
		for item, err := range s.other.Trash(s.Context()) {
			s.ok(err)
			ids = append(ids, item.Id)
		}
		_, err = s.other.RestoreTrash(s.Context(), ids[last[0]-'0'], "")
	case "dies":
		s.endLeases()
	case "finish":
		s.declareWhole("/f")
	default:
		_, err = file.WriteAt(s.bytes(last), s.offset(words[1]))
	}
	return err
}

func (s story) offset(word string) int64 {
	n, err := strconv.Atoi(word)
	s.ok(err)
	return int64(n * s.scale)
}

func (s story) bytes(text string) (data []byte) {
	for _, c := range []byte(strings.ReplaceAll(text, ".", "\x00")) {
		data = append(data, slices.Repeat([]byte{c}, s.scale)...)
	}
	return data
}

func (s story) result(path string) string {
	data, info, err := s.other.WithUnfinished().ReadFile(s.Context(), path)
	s.ok(err)
	var text string
	for run := range slices.Chunk(data, s.scale) {
		text += string(run[:1])
	}
	s.same(path, data, nil, string(s.bytes(text)))
	if info.Unfinished {
		text += "?"
	}
	return strings.ReplaceAll(text, "\x00", ".")
}

func (s story) trashResults() (results []string) {
	for item, err := range s.other.Trash(s.Context()) {
		s.ok(err)
		s.committed(s.other.Begin().RestoreTrash(item.Id, "/"+item.Id).Commit(s.Context()))
		results = append(results, s.result("/"+item.Id))
	}
	return results
}

func TestTheFirstRankLacksAPartThatWasSavedBeforeItEmptiedTheFile(t *testing.T) {
	firstRankLacksASavedPart(t, 70_000)
}

func TestTheFirstRankLacksASmallPartThatWasSavedBeforeItEmptiedTheFile(t *testing.T) {
	firstRankLacksASavedPart(t, 1)
}

func TestTheFirstRankLacksAPartThatHasOutgrownASmallFile(t *testing.T) {
	firstRankLacksASavedPart(t, 4000, "a 2 "+strings.Repeat("A", 15), "a sync")
}

// A small file stores the gap after the header as zeros, which any binary file may have.
func TestTheFirstRankLacksASmallPartThatHasItsHeaderToo(t *testing.T) {
	known.Bug(t)
	firstRankLacksASavedPart(t, 1, "a 0 H.A", "a sync")
}

func firstRankLacksASavedPart(t *testing.T, scale int, more ...string) {
	s := story{rig: newRig(t), scale: scale, machines: map[string]mounted{}, files: map[string]*os.File{}}
	for _, step := range slices.Concat([]string{"a trunc", "a 1 A", "a sync"}, more, []string{"b trunc", "b 0 B"}) {
		s.ok(s.do(strings.Fields(step)))
	}
	s.fails(s.files["b"].Close(), syscall.EIO)
	if got := s.result("/f"); got != "B?" {
		t.Errorf("the tree has %q", got)
	}
}

func TestALockerOverwritesAllOfAJobThatHasJustClosed(t *testing.T) {
	overwritesAllOfAJob(t, "b 0 BB; b close; a lock; a 0 A; a 1 A; a close")
}

func TestALockerOverwritesAllOfAJobThatHasOnlyUnlocked(t *testing.T) {
	overwritesAllOfAJob(t, "b lock; b 0 BB; b unlock; a lock; a 0 A; a 1 A; b close; a close")
}

func TestALockerOverwritesAllOfAJobThatHasUnlockedAndClosesLater(t *testing.T) {
	known.Bug(t)
	overwritesAllOfAJob(t, "b lock; b 0 BB; b unlock; a lock; a 0 A; a 1 A; a close; b close")
}

func overwritesAllOfAJob(t *testing.T, steps string) {
	s := story{rig: newRig(t), scale: 1, machines: map[string]mounted{}, files: map[string]*os.File{}}
	for step := range strings.SplitSeq("a trunc; b trunc", "; ") {
		s.ok(s.do(strings.Fields(step)))
	}
	table := s.machines["b"].fs.table
	table.locked(func() { table.groups += int(maxGather / gatherStep) }) // It finishes files as late as a busy mount does.
	for step := range strings.SplitSeq(steps, "; ") {
		s.ok(s.do(strings.Fields(step)))
	}
	s.settle()
	if got := s.result("/f"); got != "AA" {
		t.Errorf("the tree has %q", got)
	}
}

func TestASynchronousWriteIsToldOfAnEmptying(t *testing.T) {
	r := newRig(t)
	file := r.open(r.mount(Config{}).at("f"), os.O_CREATE|os.O_SYNC, "one")
	r.replaceOpen("/f", "another")
	_, err := file.WriteString("two")
	r.fails(err, syscall.ESTALE)
}

func TestTheTimerSavesAFileThatHasLostItsName(t *testing.T) {
	for name, lose := range map[string]func(*rig, mounted){
		"removed here": func(r *rig, m mounted) { r.ok(os.Remove(m.at("f"))) },
		"removed elsewhere": func(r *rig, _ mounted) {
			r.committed(r.other.Remove(r.Context(), "/f", client.RemoveOptions{Force: true}))
		},
		"replaced": func(r *rig, _ mounted) { r.replaceOpen("/f", "another") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			file := r.openSynced(m, "f", "one")
			lose(r, m)
			for _, more := range []string{" two", " three"} {
				r.more(file, more)
				m.attend()
			}
			r.newestInTrash("one two three")
		})
	}
}

func (r *rig) replaceOpen(path, text string) {
	r.committed(r.other.Put(r.Context(), path, []byte(text), client.PutOptions{Replace: true, Force: true}))
}
