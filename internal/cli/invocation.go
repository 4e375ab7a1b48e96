package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// answerTimeout is how long each answer of a server is waited for, unless --timeout is given.
const answerTimeout = 30 * time.Second

// invocation is one run of a client command.
type invocation struct {
	*printer
	cmd    *cobra.Command
	ctx    context.Context
	args   []string
	config client.Config
	client *client.Client
	view   client.View // as --at says
	broken bool        // The connection to the server of a job has broken.
}

// clientCommand makes cmd check its arguments, connect, and then run. The last
// kind of argument stands for all that follow.
func clientCommand(cmd *cobra.Command, run func(*invocation) error, kinds ...argument) *cobra.Command {
	resolved := func(in *invocation) error {
		if err := in.resolveMounted(kinds); err != nil {
			return err
		}
		if err := in.checkSlashes(kinds); err != nil {
			return err
		}
		return in.explainScope(run(in), kinds)
	}
	return timedCommand(cmd, func(in *invocation) error { return in.connected(resolved) }, kinds...)
}

// connected runs a command with its client and its view.
func (in *invocation) connected(run func(*invocation) error) (err error) {
	end := in.sayIfSlow()
	in.client, err = client.Dial(in.ctx, in.config)
	if end(); err != nil {
		return err
	}
	defer in.client.Close()
	if in.view, err = in.parseView(in.at()); err != nil {
		return err
	}
	return run(in)
}

// forOneAnswer bounds a wait that the SDK does not: by --timeout if that is given.
func (in *invocation) forOneAnswer() (context.Context, context.CancelFunc) {
	if in.config.Timeout == 0 {
		return context.WithCancel(in.ctx)
	}
	return context.WithTimeout(in.ctx, in.config.Timeout)
}

// at returns --at, which is empty if it is not given or the command has none.
func (in *invocation) at() string {
	at, _ := in.cmd.Flags().GetString("at")
	return at
}

// timedCommand is clientCommand without the connection.
func timedCommand(cmd *cobra.Command, run func(*invocation) error, kinds ...argument) *cobra.Command {
	timeout := cmd.Flags().Duration("timeout", 0,
		fmt.Sprintf("give up after this long in all (default: when a request has had no answer for %v)", answerTimeout))
	cmd.ValidArgsFunction = completeArguments(kinds)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		args = slices.Clone(args) // The flags keep them as they were given.
		if err := checkArguments(args, kinds); err != nil {
			return err
		}
		in := &invocation{printer: newPrinter(cmd), cmd: cmd, ctx: cmd.Context(), args: args, config: client.FromEnv()}
		if err := checkServers(in.config.Servers); err != nil {
			return err
		}
		switch {
		case *timeout < 0:
			return usagef("--timeout cannot be negative")
		case *timeout == 0:
			in.config.Timeout = answerTimeout
		default:
			ctx, cancel := context.WithTimeout(in.ctx, *timeout)
			defer cancel()
			in.ctx = ctx
		}
		return errors.Join(run(in), in.flush())
	}
	return cmd
}

// withAt gives a command that reads its --at.
func withAt(cmd *cobra.Command) *cobra.Command {
	versionFlag(cmd, "at", "read this `VERSION`: a number, a name, @now, or a time as in @2027-01-04T09:00:00Z")
	return cmd
}

// versionFlag adds a flag that takes a version.
func versionFlag(cmd *cobra.Command, name, usage string) *string {
	value := cmd.Flags().String(name, "", usage)
	_ = cmd.RegisterFlagCompletionFunc(name, completeArguments([]argument{versionName}))
	return value
}

// arg returns the i-th argument, or a default if there are fewer.
func (in *invocation) arg(i int, otherwise string) string {
	if i < len(in.args) {
		return in.args[i]
	}
	return otherwise
}

// each goes on after a path has been refused, as coreutils do, but not after a failure that is about no path.
func each(paths []string, do func(path string) error) (failures error) {
	for _, path := range paths {
		err := do(path)
		if api.CodeOf(err).Transient() && len(paths) > 1 {
			return errors.Join(fmt.Errorf("stopped at %s: %w", path, err), failures)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// readEach is each for the paths that a command reads, by default "/". It reads them all from one version.
func (in *invocation) readEach(do func(path string) error) error {
	if len(in.args) <= 1 {
		return do(in.arg(0, "/"))
	}
	view, release, err := in.view.Hold(in.ctx)
	if err != nil {
		return err
	}
	defer release()
	in.view = view
	return each(in.args, do)
}

// depthFlag adds --depth, which is 0 if it is not given.
func depthFlag(cmd *cobra.Command) *int {
	depth := cmd.Flags().Int("depth", 0, "look only `N` levels down")
	checkFlags(cmd, func(flags *pflag.FlagSet) error {
		if flags.Changed("depth") && *depth < 1 {
			return errors.New("--depth is at least 1")
		}
		return nil
	})
	return depth
}

// warn says something on standard error that does not fail the command.
func (in *invocation) warn(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	if in.json != nil {
		_ = json.NewEncoder(in.cmd.ErrOrStderr()).Encode(object{"warning": text})
		return
	}
	in.cmd.PrintErrln("coppice:", printable(text))
}

// interactive reports whether there is a person to ask.
func (in *invocation) interactive() bool {
	return isTerminal(os.Stdin) && isTerminal(in.cmd.ErrOrStderr())
}

// confirm asks a question on the terminal. Anything but yes is no.
func (in *invocation) confirm(format string, args ...any) bool {
	fmt.Fprintf(in.cmd.ErrOrStderr(), format+" [y/N] ", args...)
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(in.cmd.InOrStdin()).ReadString('\n')
		answer <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case word := <-answer:
		return word == "y" || word == "yes"
	case <-in.ctx.Done():
		return false
	}
}

// group makes a command that only holds others.
func group(cmd *cobra.Command, subs ...*cobra.Command) *cobra.Command {
	cmd.AddCommand(subs...)
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var names []string
		for _, sub := range cmd.Commands() {
			names = append(names, sub.Name())
		}
		return usagef("say which: %s", strings.Join(names, ", "))
	}
	return cmd
}
