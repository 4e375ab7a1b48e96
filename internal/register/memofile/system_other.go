//go:build !linux

package memofile

import (
	"io/fs"
	"time"
)

// Only Linux keeps memos.

func inMemory(string) bool { return false }

func changedAt(fs.FileInfo) time.Time { return time.Time{} }
