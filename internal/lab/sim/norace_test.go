//go:build !race

package sim_test

const defaultSchedules = 300
