package client

import (
	"time"

	"github.com/coppicefs/coppice/api"
)

// Metadata is what a caller may say about an entry. What is left out takes its
// default on a new entry, and stays as it is on an existing one.
type Metadata struct {
	Mode    *uint32           // permission bits, such as new(uint32(0o600))
	ModTime time.Time         // by default, that of the commit
	Attrs   map[string][]byte // merged into the entry's; an empty value removes one
	// Defaults count only for a new entry. They give way to what it inherits from a replaced file or a setgid
	// directory, but see Defaults.ChosenGroup.
	Defaults *api.Defaults
}

func (m Metadata) message() *api.Metadata {
	if m.Mode == nil && m.ModTime.IsZero() && len(m.Attrs) == 0 && m.Defaults == nil {
		return nil
	}
	message := &api.Metadata{Mode: m.Mode, Attrs: m.Attrs, Defaults: m.Defaults}
	if !m.ModTime.IsZero() {
		message.MtimeNs = new(api.Nanoseconds(m.ModTime))
	}
	return message
}

// MkdirOptions adjusts Mkdir.
type MkdirOptions struct {
	Parents bool // make missing parents too, and accept an existing directory
	Metadata
}

// PutOptions adjusts the making of a file or symlink, which is exclusive by default.
// What is replaced goes to the trash, and a file that another client is writing is ErrBusy.
type PutOptions struct {
	Replace bool // an existing file or symlink, never a directory
	// IfUnchanged, a version, replaces the file only if it has not changed since.
	// Nil asks for no guard. Version 0 is a guard that was never filled in, and is ErrInvalid.
	IfUnchanged *uint64
	Force       bool // replace it even if another client is writing it
	SkipTrash   bool // what is replaced is left only in the history, unless another client is writing it
	Trash       bool // it goes to the trash even with SkipTrash
	Parents     bool // make missing parents in the same transaction
	// Base, if it is set, is the directory that the path starts from, wherever that is now.
	Base *api.Ref
	Metadata
}

// MoveOptions adjusts Move. What is replaced is treated as in [PutOptions].
type MoveOptions struct {
	Replace   bool // a file with a file, or an empty directory with a directory
	Force     bool // replace it even if another client is writing it
	SkipTrash bool // what is replaced is left only in the history, unless another client is writing it
	Trash     bool // it goes to the trash even with SkipTrash
}

// CopyOptions adjusts Copy.
type CopyOptions struct {
	// From is the version to copy from: by default, the tree as it is when the copy commits.
	From View
	// Replace sends whatever is at the destination to the trash. A directory
	// that is not empty needs Seen or Force too.
	Replace bool
	// With Seen, which may not be 0, the destination must not have changed since that version. A [Tx] cannot tell
	// whether a free one was free then, and lets it pass: add IfSame if something was there.
	Seen  *uint64
	Force bool
}

// RemoveOptions adjusts Remove. What is removed goes to the trash, and a file that another client is writing is
// ErrBusy.
type RemoveOptions struct {
	Only      api.Kind // DIRECTORY for rmdir, FILE for unlink (symlinks too); by default either
	Seen      *uint64  // only if it has not changed since this version, which may not be 0
	Force     bool     // remove it even if another client is writing it
	SkipTrash bool     // it is left only in the history, unless another client is writing it
	Trash     bool     // it goes to the trash even with SkipTrash
	// Listed, unless it is 0, is the version in which the caller found the path. If the entry, or a directory above it,
	// has been moved there since, the removal is ErrBusy.
	Listed uint64
}

func lookAt(version uint64) *api.Look {
	if version == 0 {
		return nil
	}
	return &api.Look{Version: version}
}

// Guarded says what protects a directory that is about to be removed or
// replaced with all that is in it. One field must be set: the zero Guarded is
// ErrInvalid, since it is what a version that was never filled in looks like.
type Guarded struct {
	Seen  uint64 // only if nothing at or beneath the path has changed since this version
	Force bool   // whatever has changed; it still goes to the trash
	// LookFirst takes for Seen the version at the time of the call, and refuses as
	// [Client.Review] does. A [Tx] cannot look, and is refused.
	LookFirst bool
}

func (g Guarded) check(path string) error {
	switch {
	case g == Guarded{}:
		return api.Errorf(ErrInvalid, path, "the guard is unset: give the version seen, LookFirst or Force")
	case g.LookFirst && g != Guarded{LookFirst: true}:
		return api.Errorf(ErrInvalid, path, "a guard cannot have LookFirst as well as Seen or Force")
	}
	return nil
}

// Quota bounds the totals beneath a directory. Zero means no bound.
type Quota struct{ Bytes, Entries uint64 }

// ListOptions adjusts a listing.
type ListOptions struct {
	Recursive bool   // depth first; names are then paths below the directory
	After     string // start after the entry of this name
	Limit     uint64 // 0 for all
}
