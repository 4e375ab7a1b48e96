//go:build linux

package onefile

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// moment counts a story's calls, from 1. Those that close what the story has left open count too.
type moment int

const never moment = math.MaxInt

// Each byte that is written is a tag that tells its writer and its call. Only a header is written more than once.
var tags = map[string]string{
	"a1": "ABCDEFGH", "a2": "abcdefgh", "b1": "PQRSTUVW", "b2": "pqrstuvw", "c1": "XYZxyz", "c": "12345678",
}

const (
	header = '#'
	hole   = '.'
)

// file is what a reader finds in the tree or the trash.
type file struct {
	exists, whole bool
	bytes         string
}

func fileOf(data []byte, unfinished bool) file {
	return file{exists: true, whole: !unfinished, bytes: strings.ReplaceAll(string(data), "\x00", string(hole))}
}

func (f file) String() string {
	switch {
	case !f.exists:
		return "nothing"
	case f.whole:
		return fmt.Sprintf("%q", f.bytes)
	}
	return fmt.Sprintf("%q?", f.bytes)
}

func (f file) has(c *change) bool { return strings.IndexByte(f.bytes, c.tag) >= 0 }

func (f file) hasAll(changes []*change) bool {
	return !slices.ContainsFunc(changes, func(c *change) bool { return !f.has(c) })
}

// hasSomeOf reports whether the file has a byte that can only be of one output.
func (f file) hasSomeOf(o *output) bool {
	return slices.ContainsFunc(o.bytes, func(c *change) bool { return c.tag != header && f.has(c) })
}

// opening is the life of a descriptor or a Writer. A put, or a truncation by name, is one that lasts for one call.
type opening struct {
	Call                         // This call began it.
	opened, closed, failed, died moment
	released                     moment // Its mount read the RELEASE during this call.
}

// output is what has been written through one opening since it was opened, emptied the file, or took a lock.
type output struct {
	*opening
	began    moment
	rewrite  bool    // It began by making or emptying the file.
	emptying *change // It is nil unless it began by emptying the file.
	bytes    []*change
}

type changeKind int

const (
	wrote     changeKind = iota // It put its tag at its offset.
	appended                    // It put its tag at the end.
	truncated                   // It made its offset the file's size.
	replaced                    // It is the emptying by O_TRUNC or a put.
)

// change is one thing that a program has done to the file's bytes.
type change struct {
	by     *output
	kind   changeKind
	offset int
	tag    byte
	// It was confirmed when its program was told that it had been saved.
	made, confirmed moment
}

func (c *change) empties() bool { return c.tag == 0 && c.offset == 0 }

// outcome is a call, what it returned, and what the tree had afterwards.
type outcome struct {
	Call
	at      moment
	through *opening // It is nil unless the actor is a descriptor.
	err     error
	read    file // This is what a cat was given.
	tree    file
}

// record is all that the oracle knows. None of it comes from inside a mount or the committer.
type record struct {
	calls    []outcome
	openings []*opening
	outputs  []*output
	changes  []*change

	atOnce file   // A read found this as soon as the last close had returned.
	final  file   // The tree had this in the end, or else a restore from the trash brought it.
	others []file // These are all the other files in the tree and the trash, in the end.
}

// treeAt returns what the tree had after a call.
func (r *record) treeAt(at moment) file {
	if at == 0 {
		return file{}
	}
	return r.calls[at-1].tree
}

// ends returns all the files that there are in the end.
func (r *record) ends() []file { return append([]file{r.final}, r.others...) }

// happened reports whether any call is of some sort.
func (r *record) happened(sort func(outcome) bool) bool { return slices.ContainsFunc(r.calls, sort) }

func (r *record) String() string {
	var text strings.Builder
	for _, c := range r.calls {
		fmt.Fprintf(&text, "\t%-12v %v", c.Call, c.tree)
		if c.err != nil {
			fmt.Fprintf(&text, "  (%v)", c.err)
		}
		text.WriteString("\n")
	}
	fmt.Fprintf(&text, "\tin the end   %v, and elsewhere %v", r.final, r.others)
	return text.String()
}

func tagsOf(changes []*change) string {
	var text []byte
	for _, c := range changes {
		text = append(text, c.tag)
	}
	return string(text)
}
