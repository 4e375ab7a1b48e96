//go:build !race

package sim_test

const raceDetector = false

const defaultSchedules = 300
