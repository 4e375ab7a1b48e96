//go:build !planted

package main

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/base/planted"
)

func TestAReleaseBuildHasNoPlantedBugs(t *testing.T) {
	program, err := os.ReadFile(os.Args[0])
	if err != nil {
		t.Fatal(err)
	}
	// In lower case, since this very file is part of the program.
	if variable := strings.ToUpper("coppice_planted"); bytes.Contains(program, []byte(variable)) {
		t.Errorf("the program knows of %s", variable)
	}
	if planted.On("") || planted.On(planted.SkipCycleCheck) {
		t.Error("a bug is switched on")
	}
}
