//go:build race

package sim_test

const raceDetector = true

// The race detector makes a schedule ten times dearer.
const defaultSchedules = 30
