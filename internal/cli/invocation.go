package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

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
}

// argument says what one of a command's arguments is, for checking and completing it.
type argument int

const (
	treePath argument = iota
	localPath
	versionName
	otherWord
)

// clientCommand makes cmd check its arguments, connect, and then run. The last
// kind of argument stands for all that follow.
func clientCommand(cmd *cobra.Command, run func(*invocation) error, kinds ...argument) *cobra.Command {
	return timedCommand(cmd, func(in *invocation) (err error) {
		if in.client, err = client.Dial(in.ctx, in.config); err != nil {
			return err
		}
		defer in.client.Close()
		at, _ := cmd.Flags().GetString("at")
		in.view = in.client.ParseView(at)
		return run(in)
	}, kinds...)
}

// timedCommand is clientCommand without the connection.
func timedCommand(cmd *cobra.Command, run func(*invocation) error, kinds ...argument) *cobra.Command {
	timeout := cmd.Flags().Duration("timeout", 0,
		fmt.Sprintf("give up after this long in all (default: when a request has had no answer for %v)", answerTimeout))
	cmd.ValidArgsFunction = completeArguments(kinds)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := checkArguments(args, kinds); err != nil {
			return err
		}
		in := &invocation{printer: newPrinter(cmd), cmd: cmd, ctx: cmd.Context(), args: args, config: client.FromEnv()}
		switch {
		case len(in.config.Servers) == 0:
			return usagef("%s is not set: give it the servers' addresses, or source the env file of 'coppice dev'", client.EnvServer)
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

func kindOf(kinds []argument, i int) argument {
	if len(kinds) == 0 {
		return otherWord
	}
	return kinds[min(i, len(kinds)-1)]
}

// checkArguments refuses bad paths before anything is dialled. It takes off
// the one slash that shells complete a directory with.
func checkArguments(args []string, kinds []argument) error {
	for i, arg := range args {
		switch kindOf(kinds, i) {
		case treePath:
			if len(arg) > 2 {
				args[i] = strings.TrimSuffix(arg, "/")
			}
			if err := api.CheckPath(args[i]); err != nil {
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

// withAt gives a command that reads its --at.
func withAt(cmd *cobra.Command) *cobra.Command {
	versionFlag(cmd, "at", "read this `VERSION`: a number, a name, or a time as in @2027-01-04T09:00:00Z")
	return cmd
}

// versionFlag adds a flag that takes a version. An empty one is refused: in a
// script it is a mistake, which must not come to mean the newest version.
func versionFlag(cmd *cobra.Command, name, usage string) *string {
	value := new(string)
	cmd.Flags().Var((*versionValue)(value), name, usage)
	_ = cmd.RegisterFlagCompletionFunc(name, completeArguments([]argument{versionName}))
	return value
}

type versionValue string

func (v *versionValue) String() string { return string(*v) }
func (v *versionValue) Type() string   { return "string" }

func (v *versionValue) Set(text string) error {
	if text == "" {
		return errors.New("a version cannot be empty")
	}
	*v = versionValue(text)
	return nil
}

// arg returns the i-th argument, or a default if there are fewer.
func (in *invocation) arg(i int, otherwise string) string {
	if i < len(in.args) {
		return in.args[i]
	}
	return otherwise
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
