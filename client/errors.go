package client

import (
	"errors"

	"github.com/coppicefs/coppice/api"
)

// Error is what every failure holds: a code, and often an operation, a path and a detail.
type Error = api.Error

// The kinds of failure, for errors.Is.
const (
	ErrInternal     = api.Code_INTERNAL
	ErrInvalid      = api.Code_INVALID
	ErrNotFound     = api.Code_NOT_FOUND
	ErrExists       = api.Code_EXISTS
	ErrConflict     = api.Code_CONFLICT // something changed since the version seen
	ErrCycle        = api.Code_CYCLE
	ErrUnavailable  = api.Code_UNAVAILABLE // it did not happen and never will
	ErrUnknown      = api.Code_UNKNOWN     // it may have happened, or may yet
	ErrDenied       = api.Code_DENIED
	ErrCorrupt      = api.Code_CORRUPT
	ErrExpired      = api.Code_EXPIRED // the version, pin or write lease is no longer kept
	ErrOverQuota    = api.Code_OVER_QUOTA
	ErrOverloaded   = api.Code_OVERLOADED // as ErrUnavailable, and a request to slow down
	ErrNotDirectory = api.Code_NOT_DIRECTORY
	ErrIsDirectory  = api.Code_IS_DIRECTORY
	ErrNotEmpty     = api.Code_NOT_EMPTY
	ErrBusy         = api.Code_BUSY       // another owner has a lock on the file, or another client is writing it
	ErrFenced       = api.Code_FENCED     // this client has lost a lock: see [Lock]
	ErrUnfinished   = api.Code_UNFINISHED // the file is being written, or its writer died: see [View.WithUnfinished]
)

// Absent reports whether err says that a path leads nowhere: to no entry, or through a file.
func Absent(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrNotDirectory) }
