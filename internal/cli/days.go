package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const day = 24 * time.Hour

var (
	durationTerm = regexp.MustCompile(`([0-9]*\.?[0-9]+) ?([A-Za-z]+) ?`)
	// longUnits are those that Go lacks. A month has no one length, and "M" could be a minute, so neither is here.
	longUnits = map[string]time.Duration{
		"sec": time.Second, "second": time.Second, "min": time.Minute, "minute": time.Minute,
		"h": time.Hour, "hr": time.Hour, "hour": time.Hour, "d": day, "day": day,
		"w": 7 * day, "week": 7 * day, "y": 365 * day, "year": 365 * day,
	}
	errNotADuration = errors.New("a time is a number and a unit, up to 292 years: 90s, 15m, 12h, 30d, 2w or 1y")
)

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

// withDays is a duration flag that takes what parseDuration does.
type withDays struct{ pflag.Value }

func (v withDays) Set(text string) error {
	d, err := parseDuration(text)
	if err != nil {
		return err
	}
	return v.Value.Set(d.String())
}

// parseDuration is time.ParseDuration with longer units, and their words, as in "2 weeks".
func parseDuration(text string) (time.Duration, error) {
	d, err := time.ParseDuration(durationTerm.ReplaceAllStringFunc(strings.TrimSpace(text), func(term string) string {
		parts := durationTerm.FindStringSubmatch(term)
		unit, ok := longUnits[strings.TrimSuffix(strings.ToLower(parts[2]), "s")]
		if !ok {
			return parts[1] + parts[2]
		}
		count, _ := strconv.ParseFloat(parts[1], 64) // The pattern admits only numbers.
		return fmt.Sprintf("%fs", count*unit.Seconds())
	}))
	if err != nil {
		return 0, errNotADuration
	}
	return d, nil
}

// inDays writes a length of time as a flag would take it.
func inDays(d time.Duration) string {
	if d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	return d.String()
}
