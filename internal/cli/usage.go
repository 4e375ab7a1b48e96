package cli

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// usageError is a mistake in the command line itself.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

func (usageError) Unwrap() error { return api.Code_INVALID }

// watchUsage notes when any command begins to run. Cobra's errors have no type:
// they are known as mistakes of usage by coming before that. Its words for
// a wrong number of arguments give way to the command's own synopsis.
func watchUsage(cmd *cobra.Command, started *bool) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*started = true
			return run(cmd, args)
		}
	}
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			err := check(cmd, args)
			if err != nil && strings.Contains(err.Error(), "arg(s)") {
				return fmt.Errorf("wrong number of arguments; usage: %s %s", cmd.Parent().CommandPath(), cmd.Use)
			}
			return err
		}
	}
	for _, sub := range cmd.Commands() {
		watchUsage(sub, started)
	}
}

// checkFlags adds a check of cmd's flags, which is made before anything is dialled.
func checkFlags(cmd *cobra.Command, check func(*pflag.FlagSet) error) {
	earlier := cmd.PreRunE
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if earlier != nil {
			if err := earlier(cmd, args); err != nil {
				return err
			}
		}
		return check(cmd.Flags())
	}
}

// refuseVoidFlags makes a command, and those beneath it, refuse a flag whose value would silently mean its default, or no wait.
// An empty one is what a script gives with a variable that was never set.
func refuseVoidFlags(cmd *cobra.Command) {
	checkFlags(cmd, func(flags *pflag.FlagSet) (err error) {
		flags.Visit(func(flag *pflag.Flag) {
			values := []string{flag.Value.String()}
			if list, ok := flag.Value.(pflag.SliceValue); ok {
				values = list.GetSlice()
			}
			switch {
			case flag.Name == "after": // The first page comes after nothing.
			case len(values) == 0 || slices.Contains(values, ""):
				err = fmt.Errorf("--%s cannot be empty", flag.Name)
			case (flag.Name == "settle" || flag.Name == "wait") && strings.HasPrefix(values[0], "-"):
				err = fmt.Errorf("--%s cannot be negative", flag.Name)
			}
		})
		return err
	})
	for _, sub := range cmd.Commands() {
		refuseVoidFlags(sub)
	}
}

// refuseRepeats refuses a second value for each of the named flags. It is for conditions, which must all hold.
// For a setting, a later flag overrides an earlier one, as wrappers and aliases expect.
func refuseRepeats(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		flag := cmd.Flags().Lookup(name)
		flag.Value = &single{Value: flag.Value}
	}
}

// single is a flag that takes one value.
type single struct {
	pflag.Value
	given *string
}

func (v *single) Set(text string) error {
	if v.given != nil && *v.given != text {
		return fmt.Errorf("it takes one value, and has %q already", *v.given)
	}
	v.given = &text
	return v.Value.Set(text)
}

// needFlag refuses, with a reason, a command line that has none of the named flags.
func needFlag(cmd *cobra.Command, why string, names ...string) {
	checkFlags(cmd, func(flags *pflag.FlagSet) error {
		if len(given(flags, names)) == 0 {
			return fmt.Errorf("--%s is needed: %s", strings.Join(names, " or --"), why)
		}
		return nil
	})
}

// rivalFlags refuses a command line that has more than one of the named flags.
func rivalFlags(cmd *cobra.Command, names ...string) {
	checkFlags(cmd, func(flags *pflag.FlagSet) error {
		if set := given(flags, names); len(set) > 1 {
			return fmt.Errorf("--%s cannot be given together", strings.Join(set, " and --"))
		}
		return nil
	})
}

func given(flags *pflag.FlagSet, names []string) (set []string) {
	for _, name := range names {
		if flags.Changed(name) {
			set = append(set, name)
		}
	}
	return set
}

// checkServers refuses addresses that could only be tried until the time is up.
func checkServers(addresses []string) error {
	if len(addresses) == 0 {
		return usagef("%s is not set: give it the servers' addresses, or source the env file of 'coppice dev'", client.EnvServer)
	}
	if err := checkAddresses(client.EnvServer, addresses); err != nil {
		return err
	}
	if !slices.ContainsFunc(addresses, hasPort) {
		return usagef("%s has %q, whose port is not a number from 1 to 65535", client.EnvServer, addresses[0])
	}
	return nil
}

// hasPort takes the name of a service too, as dialling does.
func hasPort(address string) bool {
	_, service, _ := net.SplitHostPort(address)
	port, err := net.DefaultResolver.LookupPort(context.Background(), "tcp", service)
	return err == nil && port != 0
}

func checkAddresses(source string, addresses []string) error {
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil || strings.Contains(address, "/") {
			return usagef("%s has %q, which is not of the form HOST:PORT", source, address)
		}
	}
	return nil
}

// argument says what one of a command's arguments is, for checking and completing it.
type argument int

const (
	treePath argument = iota
	localPath
	versionName
	versionOrPath // It is a path if it holds a slash, which no version does.
	otherWord
)

func kindOf(kinds []argument, i int, arg string) argument {
	if len(kinds) == 0 {
		return otherWord
	}
	switch kind := kinds[min(i, len(kinds)-1)]; {
	case kind != versionOrPath:
		return kind
	case strings.Contains(arg, "/"):
		return treePath
	}
	return versionName
}

// checkArguments refuses bad paths before anything is dialled. It takes off
// the one slash that shells complete a directory with.
func checkArguments(args []string, kinds []argument) error {
	for i, arg := range args {
		switch kindOf(kinds, i, arg) {
		case treePath:
			if len(arg) > 2 {
				args[i] = strings.TrimSuffix(arg, "/")
			}
			if err := api.CheckPath(args[i]); err != nil && !relativeInMount(arg) {
				return err
			}
		case versionName:
			if err := api.CheckName(arg); err != nil {
				return err
			}
		default:
		}
	}
	return nil
}
