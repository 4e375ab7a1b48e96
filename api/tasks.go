package api

import (
	"fmt"
	"strings"
)

const stagePrefix = ".coppice-run-"

// StageName returns the name of the directory in which a task gathers what does not fit in one write.
// That is in the task's own directory, and the collector removes it if the task dies.
func StageName(task uint64) string { return fmt.Sprintf("%s%016x", stagePrefix, task) }

// IsStageName reports whether a name is of the kind that StageName returns.
func IsStageName(name string) bool {
	return len(name) == len(stagePrefix)+16 && strings.HasPrefix(name, stagePrefix)
}
