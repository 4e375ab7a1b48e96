package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
)

func mkdir(path string) *api.Op {
	return &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path, Parents: true}}}
}

func put(path string) *api.Op { return &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path}}} }

func move(from, to string) *api.Op {
	return &api.Op{Op: &api.Op_Move{Move: &api.Move{From: from, To: to}}}
}

func removeAll(path string, seen uint64) *api.Op {
	return &api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: path, Recursive: true, Seen: seen}}}
}

func write(version uint64, code api.Code, ops ...*api.Op) *Record {
	return &Record{Verb: Write, Ops: ops, Version: version, Code: code}
}

func unknown(ops ...*api.Op) *Record { return write(0, api.Code_UNKNOWN, ops...) }

// stat finds a file that was made in a version or, if that is 0, nothing.
func stat(version uint64, path string, made uint64) *Record {
	r := &Record{Verb: Stat, Path: path, Version: version, Code: api.Code_NOT_FOUND}
	if made != 0 {
		r.Code, r.Entries = ok, []Entry{file(path, made)}
	}
	return r
}

func file(path string, made uint64) Entry {
	return Entry{Name: path[strings.LastIndex(path, "/")+1:], Kind: api.Kind_FILE, Mode: 0o644, Changed: made, Attached: made}
}

func (r *Record) at(at At) *Record      { r.At = at; return r }
func (r *Record) by(client int) *Record { r.Client = client; return r }

func expired(at At) *Record { return &Record{Verb: Stat, Path: "/a", At: at, Code: api.Code_EXPIRED} }

// story makes /a and /b in version 2. Then each call takes a second, and follows
// the one before, unless they are writes of the same version.
func story(records ...*Record) *History {
	h := &History{Root: "/", clients: 2, records: append([]*Record{write(2, ok, mkdir("/a"), mkdir("/b"))}, records...)}
	for i, r := range h.records[1:] {
		last := h.records[i]
		r.Call, r.Floor = last.Return+1, max(last.Floor, last.Version)
		if r.decided() && r.Version == last.Version {
			r.Call, r.Floor = last.Call, last.Floor
		}
		r.Return = r.Call + time.Second
	}
	return h
}

func TestCheck(t *testing.T) {
	name := &api.Op{Op: &api.Op_NameVersion{NameVersion: &api.NameVersion{Name: "n"}}}
	nameOfA := &api.Op{Op: &api.Op_NameVersion{NameVersion: &api.NameVersion{Name: "n", Path: "/a"}}}
	release := &api.Op{Op: &api.Op_ReleaseVersion{ReleaseVersion: &api.ReleaseVersion{Name: "n"}}}
	pin := &api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Nonce: 1, Pin: true}}}
	watch := func(through uint64, events ...Event) *Record {
		return &Record{Verb: Watch, Path: "/", At: At{Number: 2}, Version: through, Events: events}
	}
	for _, c := range []struct {
		name      string
		history   *History
		broken    Rule
		porcupine bool // sees it too
	}{
		{name: "one version in either order", history: story(write(3, ok, move("/a/f", "/b/f")), write(3, ok, put("/a/f")), stat(3, "/b/f", 3))},
		{name: "an unknown write lands late", history: story(unknown(put("/a/f")), stat(5, "/a/f", 0), stat(9, "/a/f", 7))},
		{name: "an unknown write lands unseen", history: story(unknown(put("/a/f")), write(9, api.Code_CONFLICT, removeAll("/a", 2)).by(1))},
		{name: "an unknown write never lands", history: story(unknown(put("/a/f")), stat(9, "/a/f", 0))},
		{name: "a released name expires", history: story(write(3, ok, name), write(4, ok, release), stat(9, "/f", 0), expired(At{Number: 3}))},
		{"an unknown write lands twice", story(unknown(put("/f")), write(5, ok, move("/f", "/g")).by(1), stat(9, "/f", 7)), ReadRule, true},
		{"a write that is no longer awaited lands", story(unknown(put("/f")), write(5, ok, mkdir("/a")), stat(5, "/f", 0), stat(9, "/f", 7)), ReadRule, true},
		{"an unavailable write lands", story(write(0, api.Code_UNAVAILABLE, put("/f")), stat(4, "/f", 3)), ReadRule, true},
		{"a write is lost", story(write(3, ok, put("/f")), stat(4, "/f", 0)), ReadRule, true},
		{"a retry meets its own file", story(write(4, api.Code_EXISTS, put("/f")), stat(4, "/f", 3)), OutcomeRule, true},
		{"two create one file", story(write(3, ok, put("/f")), write(3, ok, put("/f"))), OutcomeRule, true},
		{"a directory goes into itself", story(write(3, ok, move("/a", "/a/x"))), CycleRule, true},
		{"moves cross", story(write(3, ok, move("/a", "/b/a")), write(3, ok, move("/b", "/a/b"))), OutcomeRule, true},
		{"a delete swallows a file", story(write(3, ok, put("/a/f")), write(4, ok, removeAll("/a", 2))), GuardRule, false},
		{"a stale read", story(write(3, ok, put("/f")), stat(2, "/f", 0)), RealTimeRule, true},
		{"a client misses its write", story(write(3, ok, put("/f")), stat(2, "/f", 0).at(At{Lagging: true})), OwnWritesRule, false},
		{"a torn listing", story(write(3, ok, put("/a/f"), put("/a/g")),
			&Record{Verb: List, Path: "/a", Version: 3, Entries: []Entry{file("f", 3)}}), ReadRule, true},
		{"a name moves", story(write(3, ok, name), stat(4, "/f", 0).at(At{Name: "n"})), HoldRule, false},
		{"a name keeps nothing", story(write(3, ok, nameOfA), write(3, ok, removeAll("/a", 2)),
			stat(3, "/a", 0).at(At{Name: "n"})), HoldRule, false},
		{"a pinned version expires", story(write(3, ok, pin), expired(At{Number: 3})), HoldRule, false},
		{"a young version expires", story(write(3, ok, put("/f")), write(4, ok, put("/g")), expired(At{Number: 4})), ExpiryRule, false},
		{"a watch misses a change", story(write(3, ok, put("/f")), watch(3)), WatchRule, false},
		{"a watch invents a change", story(watch(3, Event{3, api.Event_PUT, "/f", ""})), WatchRule, false},
		{"a delete skips the trash", story(write(3, ok, put("/f")), write(4, ok, removeAll("/a", 2)), &Record{Verb: ListTrash}), TrashRule, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			violations := c.history.Check(Conditions{History: 4 * time.Second, Trash: time.Hour})
			if got := append(violations, Violation{})[0]; got.Rule != c.broken {
				t.Errorf("want a violation of %q:\n%s", c.broken, c.history.Text(violations))
			}
			if second, _ := c.history.CheckLinearizable(); len(second) > 0 != c.porcupine {
				t.Errorf("porcupine finds %v", second)
			}
			if c.porcupine {
				wantNoOrderToExcuse(t, c.history.records)
			}
			if picture := string(c.history.Picture(violations)); strings.Contains(picture, "tomato") != (c.broken != "") {
				t.Errorf("the picture does not mark just the culprit:\n%s", picture)
			}
		})
	}
}

// wantNoOrderToExcuse shows porcupine wrong orders of a wrong history, with calls left out and repeated.
func wantNoOrderToExcuse(t *testing.T, records []*Record) {
	rng := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		order := make([]*Record, rng.IntN(2*len(records)))
		for i := range order {
			order[i] = records[rng.IntN(len(records))]
		}
		if linearizable(following(order, operations(records))) == nil {
			t.Fatalf("porcupine is misled by the order %v", order)
		}
	}
}

// The stamp that an update leaves on a directory may be gone before anyone sees it.
func TestAHintThatIsTooLateDoesNotExhaustTheSearch(t *testing.T) {
	var records []*Record
	listing := &Record{Verb: List, Path: "/a", Version: 200}
	for i, name := range []string{"/a/f", "/a/g", "/a/h", "/a/i"} {
		records, listing.Entries = append(records, unknown(put(name))), append(listing.Entries, file(name, uint64(10+i)))
	}
	for version := range uint64(100) {
		records = append(records, stat(3+version, "/b/f", 0))
	}
	chmod := &api.Op{Op: &api.Op_Update{Update: &api.Update{Path: "/b", Metadata: &api.Metadata{Mode: new(uint32(0o700))}}}}
	b := Entry{Name: "b", Kind: api.Kind_DIRECTORY, Mode: 0o700, Files: 1, Changed: 206, Attached: 2}
	records = append(records, listing, unknown(chmod).by(1), write(204, ok, mkdir("/a")).by(1), write(206, ok, put("/b/f")).by(1),
		&Record{Verb: Stat, Path: "/b", Version: 206, Entries: []Entry{b}})
	if violations := story(records...).Check(Conditions{}); len(violations) > 0 {
		t.Error(violations)
	}
}

func TestDoubtsThatStayOpenForLongDoNotExhaustTheSearch(t *testing.T) {
	var records []*Record
	listing := &Record{Verb: List, Path: "/a", Version: 200}
	for i, name := range []string{"/a/f", "/a/g", "/a/h", "/a/i"} {
		records, listing.Entries = append(records, unknown(put(name))), append(listing.Entries, file(name, uint64(10+i)))
	}
	for _, neverLands := range []string{"/a/w", "/a/x", "/a/y", "/a/z"} {
		records = append(records, unknown(put(neverLands)))
	}
	for version := range uint64(100) {
		records = append(records, stat(3+version, "/b/f", 0))
	}
	if violations := story(append(records, listing)...).Check(Conditions{}); len(violations) > 0 {
		t.Error(violations)
	}
}

// A failover leaves every client in doubt at once, and the outcome depends on the order.
func TestManyDoubtsAtOnceDoNotExhaustPorcupine(t *testing.T) {
	var records []*Record
	for i := 10; i > 0; i-- {
		records = append(records, unknown(move(fmt.Sprint("/", i-1), fmt.Sprint("/", i)), put(fmt.Sprint("/a/", i))).by(i))
		records = append(records, unknown(put(fmt.Sprint("/b/", i))).by(10+i))
	}
	last := stat(5, "/10", 5)
	h := story(slices.Concat([]*Record{write(3, ok, put("/0"))}, records, []*Record{last})...)
	if violations, _ := h.CheckLinearizable(); len(violations) > 0 {
		t.Error(violations)
	}
}
