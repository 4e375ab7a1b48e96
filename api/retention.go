package api

import "time"

// A tree keeps every version, and what was deleted, for so long unless it is told otherwise.
const (
	DefaultHistory = 24 * time.Hour
	DefaultTrash   = 7 * 24 * time.Hour
)
