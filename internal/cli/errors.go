package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
)

// usageError is a mistake in the command line itself.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

func (usageError) Unwrap() error { return api.Code_INVALID }

var exitCodes = map[api.Code]int{
	api.Code_INVALID:       2,
	api.Code_NOT_FOUND:     3,
	api.Code_EXISTS:        4,
	api.Code_CONFLICT:      5,
	api.Code_NOT_EMPTY:     5,
	api.Code_NOT_DIRECTORY: 5,
	api.Code_IS_DIRECTORY:  5,
	api.Code_CYCLE:         6,
	api.Code_UNAVAILABLE:   7,
	api.Code_OVERLOADED:    7,
	api.Code_UNKNOWN:       8,
	api.Code_DENIED:        9,
	api.Code_CORRUPT:       10,
	api.Code_EXPIRED:       11,
	api.Code_OVER_QUOTA:    12,
}

func exitCode(err error) int {
	if code, ok := exitCodes[api.CodeOf(err)]; ok {
		return code
	}
	return 1
}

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
	api.Code_DENIED:      "COPPICE_TOKEN must hold a token that allows this",
	api.Code_EXPIRED:     "'coppice version create' keeps a version for as long as it is needed",
}

// report writes an error to standard error, as one object if JSON is asked for.
func report(cmd *cobra.Command, err error) {
	advice := hints[api.CodeOf(err)]
	if hinted, ok := errors.AsType[hintedError](err); ok {
		advice = hinted.hint
	} else if _, ok := errors.AsType[usageError](err); ok {
		advice = fmt.Sprintf("see '%s --help'", cmd.CommandPath())
	} else if text := err.Error(); strings.Contains(text, "server preface") || strings.Contains(text, "tls: ") { // gRPC keeps only the words
		advice = "COPPICE_CA must name the cluster's ca.pem if its servers speak TLS, and be empty if they do not"
	}
	w := cmd.ErrOrStderr()
	if asJSON, _ := cmd.Flags().GetBool("json"); asJSON {
		_ = json.NewEncoder(w).Encode(object{"error": err.Error(), "code": word(api.CodeOf(err)), "hint": advice})
		return
	}
	for line := range strings.SplitSeq(strings.TrimSpace(err.Error()), "\n") {
		fmt.Fprintln(w, "coppice:", printable(strings.ReplaceAll(line, "\t", "  ")))
	}
	if advice != "" {
		fmt.Fprintln(w, "hint:", advice)
	}
}
