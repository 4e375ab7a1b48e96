package cli

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestALogThatNobodyReadsHoldsNothingUp(t *testing.T) {
	t.Parallel()
	from, to := io.Pipe()
	defer from.Close()
	cmd := new(cobra.Command)
	cmd.SetErr(to)
	logger := newLogger(cmd)
	for _, message := range []string{"first", "second", "third"} {
		logger.Info(message)
	}
	lines := bufio.NewScanner(from)
	for _, want := range []string{"msg=first", "dropped=2"} {
		if !lines.Scan() || !strings.Contains(lines.Text(), want) {
			t.Fatalf("the log has %q, want %q", lines.Text(), want)
		}
	}
}
