//go:build !linux

package cli

import "errors"

func launchTask() {}

func runTask(*invocation, runFlags) error { return errors.New("running a task needs Linux") }
