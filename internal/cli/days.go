package cli

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var days = regexp.MustCompile(`[0-9]+(\.[0-9]+)?d`)

// acceptDays lets each flag of a command, and of those beneath it, that takes a length of time take days, as in 30d.
func acceptDays(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() == "duration" {
			flag.Value = withDays{flag.Value}
		}
		if flag.Value.Type() == "duration" && flag.DefValue == "0s" {
			flag.DefValue = "0" // The help leaves out a default that it knows for zero.
		}
	})
	for _, sub := range cmd.Commands() {
		acceptDays(sub)
	}
}

// withDays is a duration flag that turns days into hours.
type withDays struct{ pflag.Value }

func (v withDays) Set(text string) error {
	return v.Value.Set(days.ReplaceAllStringFunc(text, func(term string) string {
		count, _ := strconv.ParseFloat(term[:len(term)-1], 64) // The pattern admits only numbers.
		return fmt.Sprintf("%fh", count*24)
	}))
}
