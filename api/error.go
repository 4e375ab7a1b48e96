package api

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// meanings has each code's words, the nearest gRPC code, and the exit code of a command that fails with it.
var meanings = map[Code]struct {
	text string
	grpc codes.Code
	exit int
}{
	Code_OK:            {"ok", codes.OK, 0},
	Code_INTERNAL:      {"internal error", codes.Internal, 1},
	Code_INVALID:       {"invalid request", codes.InvalidArgument, 2},
	Code_NOT_FOUND:     {"not found", codes.NotFound, 3},
	Code_EXISTS:        {"already exists", codes.AlreadyExists, 4},
	Code_CONFLICT:      {"precondition failed", codes.FailedPrecondition, 5},
	Code_CYCLE:         {"would make a cycle", codes.FailedPrecondition, 6},
	Code_UNAVAILABLE:   {"unavailable", codes.Unavailable, 7},
	Code_UNKNOWN:       {"outcome unknown", codes.Unknown, 8},
	Code_DENIED:        {"denied", codes.PermissionDenied, 9},
	Code_CORRUPT:       {"corrupt", codes.DataLoss, 10},
	Code_EXPIRED:       {"expired", codes.OutOfRange, 11},
	Code_OVER_QUOTA:    {"over quota", codes.ResourceExhausted, 12},
	Code_OVERLOADED:    {"overloaded", codes.Unavailable, 7},
	Code_NOT_DIRECTORY: {"not a directory", codes.FailedPrecondition, 5},
	Code_IS_DIRECTORY:  {"is a directory", codes.FailedPrecondition, 5},
	Code_NOT_EMPTY:     {"directory not empty", codes.FailedPrecondition, 5},
	Code_BUSY:          {"in use", codes.FailedPrecondition, 5},
	Code_FENCED:        {"a lock was lost", codes.Aborted, 11},
	Code_LAPSED:        {"the read lease has ended", codes.Aborted, 11},
	Code_UNFINISHED:    {"unfinished", codes.FailedPrecondition, 5},
	Code_STALE:         {"no longer exists", codes.NotFound, 3},
	Code_TOO_NEW:       {"too new", codes.FailedPrecondition, 5},
	Code_NEEDS_UPGRADE: {"needs an upgrade", codes.FailedPrecondition, 5},
}

// Error makes a Code usable as the target of errors.Is.
func (c Code) Error() string {
	if m, ok := meanings[c]; ok {
		return m.text
	}
	return c.String()
}

// Is makes a code match the error of package io/fs that means the same, as an errno does.
func (c Code) Is(target error) bool {
	switch target {
	case fs.ErrNotExist:
		return c == Code_NOT_FOUND
	case fs.ErrExist:
		return c == Code_EXISTS || c == Code_NOT_EMPTY
	case fs.ErrPermission:
		return c == Code_DENIED
	case fs.ErrInvalid:
		return c == Code_INVALID
	}
	return false
}

// ExitCode returns what a command exits with when it ends with err.
func ExitCode(err error) int {
	if m, ok := meanings[CodeOf(err)]; ok {
		return m.exit
	}
	return 1
}

// Errorf makes an Error. The path may be empty.
func Errorf(code Code, path, format string, args ...any) *Error {
	return &Error{Code: code, Path: path, Detail: fmt.Sprintf(format, args...)}
}

// Error reads as "op path: code: detail", less what is empty.
func (e *Error) Error() string {
	text := e.GetCode().Error()
	path := e.GetPath()
	if path != strings.TrimSpace(path) {
		path = strconv.Quote(path) // A stray space or carriage return is the likely cause, so it must show.
	}
	if subject := strings.TrimSpace(e.GetOp() + " " + path); subject != "" {
		text = subject + ": " + text
	}
	if e.GetDetail() != "" {
		text += ": " + e.GetDetail()
	}
	return text
}

// Unwrap returns the code, for errors.Is.
func (e *Error) Unwrap() error { return e.GetCode() }

// GRPCStatus lets an Error cross a gRPC call whole.
func (e *Error) GRPCStatus() *status.Status {
	s := status.New(meanings[e.GetCode()].grpc, strings.ToValidUTF8(e.Error(), "?"))
	if detailed, err := s.WithDetails(e); err == nil {
		return detailed
	}
	return s
}

// AsError finds the Error in err, also on the far side of a gRPC call. A broken
// connection or an ended context is UNAVAILABLE, which is true of reads only:
// whoever sent a write must decide for itself whether it may have landed.
func AsError(err error) *Error {
	if err == nil {
		return nil
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	if code, ok := errors.AsType[Code](err); ok {
		return &Error{Code: code}
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return &Error{Code: Code_UNAVAILABLE, Detail: err.Error()}
	}
	if s, ok := status.FromError(err); ok {
		return fromStatus(s)
	}
	return &Error{Code: Code_INTERNAL, Detail: err.Error()}
}

func fromStatus(s *status.Status) *Error {
	for _, detail := range s.Details() {
		if e, ok := detail.(*Error); ok {
			return e
		}
	}
	code := Code_INTERNAL
	switch s.Code() {
	case codes.Unavailable, codes.Canceled, codes.DeadlineExceeded:
		code = Code_UNAVAILABLE
	case codes.Unauthenticated, codes.PermissionDenied:
		code = Code_DENIED
	case codes.InvalidArgument, codes.ResourceExhausted:
		code = Code_INVALID
	}
	detail := s.Message()
	if cause, ok := strings.CutPrefix(detail, `connection error: desc = "transport: Error while dialing: `); ok {
		detail = strings.TrimSuffix(cause, `"`)
	}
	return &Error{Code: code, Detail: detail}
}

// CodeOf returns the code of any error, and OK for nil.
func CodeOf(err error) Code { return AsError(err).GetCode() }

// Transient reports whether the same request may fare better later or elsewhere.
func (c Code) Transient() bool {
	return c == Code_UNAVAILABLE || c == Code_UNKNOWN || c == Code_OVERLOADED
}
