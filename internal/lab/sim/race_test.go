//go:build race

package sim_test

// The race detector makes a schedule ten times dearer.
const defaultSchedules = 30
