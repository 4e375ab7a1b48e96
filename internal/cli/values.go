package cli

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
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

// parseAsPeopleWrite changes the flags of a command, and of those beneath it: a length of time can be in days, as in
// 30d, and a number is always decimal.
func parseAsPeopleWrite(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "duration":
			flag.Value = withDays{flag.Value}
			flag.DefValue = shownDefault(flag.DefValue)
		case "int", "int32", "int64", "uint", "uint32", "uint64":
			flag.Value = decimal{flag.Value}
		}
	})
	for _, sub := range cmd.Commands() {
		parseAsPeopleWrite(sub)
	}
}

// shownDefault rewrites the default of a duration flag for the help, which leaves out only a plain 0.
func shownDefault(text string) string {
	d, _ := time.ParseDuration(text) // The flag has printed it.
	if d == 0 {
		return "0"
	}
	return inDays(d)
}

// decimal is an integer flag for which 010 is ten, and not eight as in Go.
type decimal struct{ pflag.Value }

func (v decimal) Set(text string) error {
	n, ok := new(big.Int).SetString(strings.ReplaceAll(strings.TrimSpace(text), "_", ""), 10)
	if !ok {
		return errors.New("give a whole number in plain digits, such as 1000")
	}
	if v.Value.Set(n.String()) != nil {
		return errors.New("the number is out of range")
	}
	return nil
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

var pointedThousands = regexp.MustCompile(`^\s*[0-9]{1,3}\.[0-9]{3}\s*[Bb]?\s*$`)

// sizeValue is a flag that takes a number of bytes, with or without a unit.
type sizeValue uint64

func (s *sizeValue) String() string { return strconv.FormatUint(uint64(*s), 10) }
func (s *sizeValue) Type() string   { return "SIZE" }

func (s *sizeValue) Set(text string) error {
	n, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || strings.Contains(text, ",") { // The parser drops commas, and would take 1,5GB for 15GB.
		return errors.New("a size is a number of bytes, with or without a unit, such as 500GB or 1.5TiB")
	}
	if pointedThousands.MatchString(text) { // The parser would take 1.000 for one byte.
		return errors.New("a point does not part thousands: write bytes in plain digits, or give a unit, as in 1.5GB")
	}
	*s = sizeValue(n)
	return nil
}
