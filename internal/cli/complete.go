package cli

import (
	"context"
	"path"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/client"
)

// A shell waits for its completions, so they are few and quick, or there are none.
const maxCompletions = 1000

// completionWait is a variable so that tests need not depend on their machine's speed.
var completionWait = 2 * time.Second

// addCompletion adds cobra's own command, with the examples that it lacks.
func addCompletion(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	completion, _, _ := root.Find([]string{"completion"})
	completion.Short = "Print a script with which a shell completes commands, paths and versions"
	completion.Example = "  source <(coppice completion bash)"
	for _, shell := range completion.Commands() {
		shell.Example = "  " + shell.CommandPath() + " > completion." + shell.Name()
	}
}

func completeArguments(kinds []argument) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
		kind := kindOf(kinds, len(args), typed)
		if kind == localPath {
			return nil, cobra.ShellCompDirectiveDefault
		}
		if kind == otherWord {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), completionWait)
		defer cancel()
		c, err := client.Dial(ctx, client.FromEnv())
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer c.Close()
		if kind == versionName {
			return completeVersion(ctx, c, typed), cobra.ShellCompDirectiveNoFileComp
		}
		at, _ := cmd.Flags().GetString("at")
		return completePath(ctx, c.ParseView(at), typed)
	}
}

func completeVersion(ctx context.Context, c *client.Client, typed string) (names []string) {
	for v, err := range c.ReadableVersions(ctx) {
		if err != nil || len(names) == maxCompletions {
			break
		}
		if strings.HasPrefix(v.Name, typed) {
			names = append(names, v.Name)
		}
	}
	return names
}

func completePath(ctx context.Context, view client.View, typed string) (paths []string, directive cobra.ShellCompDirective) {
	if typed == "" {
		typed = "/"
	}
	directive = cobra.ShellCompDirectiveNoFileComp
	dir, prefix := path.Split(typed)
	// Starting just before the prefix makes this as quick in a directory of millions.
	for info, err := range view.List(ctx, path.Clean(dir), client.ListOptions{After: justBefore(prefix), Limit: maxCompletions}) {
		switch {
		case err != nil || !strings.HasPrefix(info.Name, prefix) || strings.ContainsFunc(info.Name, unicode.IsControl):
		case info.IsDir():
			paths, directive = append(paths, dir+info.Name+"/"), directive|cobra.ShellCompDirectiveNoSpace
		default:
			paths = append(paths, dir+info.Name)
		}
	}
	return paths, directive
}

// justBefore returns a name that sorts before prefix, with hardly any other between them.
func justBefore(prefix string) string {
	if prefix == "" {
		return ""
	}
	name := []byte(prefix)
	last := &name[len(name)-1]
	if *last--; *last == '/' {
		*last--
	}
	return string(append(name, 0xff))
}
