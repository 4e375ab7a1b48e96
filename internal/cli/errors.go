package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
)

// hintedError is an error with a word on what to do about it.
type hintedError struct {
	error
	hint string
}

func (e hintedError) Unwrap() error { return e.error }

// hint adds advice to err, if it is of a given kind.
func hint(err error, code api.Code, format string, args ...any) error {
	if !errors.Is(err, code) {
		return err
	}
	return hintedError{err, fmt.Sprintf(format, args...)}
}

// hints are for errors that their command has nothing to say about.
var hints = map[api.Code]string{
	api.Code_UNAVAILABLE: "it did not happen; 'coppice status' shows the servers",
	api.Code_UNKNOWN:     "it may have happened, or may yet: look before you repeat it",
	api.Code_DENIED:      "COPPICE_TOKEN, or the token file, must hold a token that allows this",
	api.Code_OVER_QUOTA:  "'coppice quota get' shows the quota of each directory on the path; a full bucket needs room in the store",
	api.Code_UNFINISHED:  "'coppice stat' names a live writer; --unfinished reads what there is, and 'coppice finish' declares a dead writer's file whole",
	api.Code_CORRUPT:     "'coppice fsck' names all that is damaged: with --data in large files too, and with --imports in imported ones",
	api.Code_EXPIRED:     "'coppice version create' keeps a version for as long as it is needed",
}

// plainly puts Go's words for an ended context into a person's.
var plainly = strings.NewReplacer(context.DeadlineExceeded.Error(), "timed out", context.Canceled.Error(), "interrupted")

// advise returns what to do about an error, if there is anything to say.
func advise(cmd *cobra.Command, err error) string {
	if hinted, ok := errors.AsType[hintedError](err); ok {
		return hinted.hint
	}
	if _, ok := errors.AsType[usageError](err); ok {
		return fmt.Sprintf("see '%s --help'", cmd.CommandPath())
	}
	if text := err.Error(); strings.Contains(text, "server preface") || strings.Contains(text, "tls: ") { // gRPC keeps only the words
		return "COPPICE_CA must name the cluster's ca.pem if its servers speak TLS, and be empty if they do not"
	}
	return hints[api.CodeOf(err)]
}

// report writes an error to standard error, as one object if JSON is asked for.
func report(cmd *cobra.Command, err error, asJSON bool) {
	w, text, advice := cmd.ErrOrStderr(), plainly.Replace(err.Error()), advise(cmd, err)
	if asJSON {
		_ = json.NewEncoder(w).Encode(object{"error": text, "code": word(api.CodeOf(err)), "hint": advice})
		return
	}
	for line := range strings.SplitSeq(strings.TrimSpace(text), "\n") {
		if line != "" {
			fmt.Fprintln(w, "coppice:", printable(strings.ReplaceAll(line, "\t", "  ")))
		}
	}
	if advice != "" {
		fmt.Fprintln(w, "hint:", advice)
	}
}

// afterWrites is midway for a command that has certainly changed something. A refusal's exit code would deny that.
func afterWrites(err error) error {
	if err == nil || errors.Is(midway(err), api.Code_UNKNOWN) {
		return midway(err)
	}
	advice := cmp.Or(hints[api.CodeOf(err)], "run it again once that is mended")
	return hintedError{api.Errorf(api.Code_UNKNOWN, "", "stopped with part of it done: %v", err), advice}
}

// afterCopies is for put -r, sync and trash restore. They document the exit codes of what they leave out.
func afterCopies(err error, changed bool) error {
	if changed && (errors.Is(err, api.Code_OVER_QUOTA) || errors.Is(err, api.Code_DENIED)) {
		return afterWrites(err)
	}
	return midway(err)
}
