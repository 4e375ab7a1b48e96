package api

import (
	"fmt"
	"slices"
	"strings"
)

const stagePrefix = ".coppice-run-"

// StageName returns the name of the directory in which a task gathers what does not fit in one write.
// That is in the task's own directory, and the collector removes it if the task dies.
func StageName(task uint64) string { return fmt.Sprintf("%s%016x", stagePrefix, task) }

// InStage reports whether a path is, or leads through, a task's stage. No walk is to come upon a part of a task's work,
// so each leaves out the entries for which this holds of the path below its top.
func InStage(path string) bool {
	return strings.Contains(path, stagePrefix) && slices.ContainsFunc(strings.Split(path, "/"), IsStageName)
}

// IsStageName reports whether a name is of the kind that StageName returns.
func IsStageName(name string) bool {
	return len(name) == len(stagePrefix)+16 && strings.HasPrefix(name, stagePrefix)
}
