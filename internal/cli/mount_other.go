//go:build !linux

package cli

import "errors"

func runMount(*invocation, mountFlags) error { return errors.New("mounting needs Linux") }

func mountHelper([]string) error { return errors.New("mounting needs Linux") }

func placeOf(string) string { return "" }
