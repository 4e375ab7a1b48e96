// Package dev is `coppice dev`: a whole cluster on one machine, to try things on.
package dev

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/cluster"
)

// Command returns `coppice dev`.
func Command() *cobra.Command {
	config := cluster.Config{Tokens: true}
	cmd := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a cluster and a fake store on this machine",
		Long: `Run a fake store and servers on loopback, each as its own process, until
SIGINT or SIGTERM. Run again on the same DIR, it has the same tree and ports.

When ready it writes DIR/cluster.json, which lists the processes, and last
DIR/env, shell exports for a client. Logs are in DIR too. A process that dies
is not restarted: its argv in cluster.json does that.`,
		Example: `  coppice dev --dir /tmp/tree &
  until [ -e /tmp/tree/env ]; do sleep 0.1; done; . /tmp/tree/env
  coppice ls /`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return run(cmd, config) },
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "", "where the cluster keeps its data and logs")
	flags.IntVar(&config.Servers, "servers", 3, "how many servers; 1, 3 or 5 all hold the register, and of any other number some only follow")
	flags.StringVar(&config.Store, "store", "hostile", "how the fake store behaves: hostile or calm")
	flags.DurationVar(&config.History, "history", 0, "keep every version readable for at least this long (default: as the tree does, 24h if it is new)")
	flags.DurationVar(&config.Trash, "trash", 0, "keep what is deleted in the trash for at least this long (default: as the tree does, 168h if it is new)")
	flags.Var(&config.Ack, "ack", api.AckUsage)
	flags.BoolVar(&config.TLS, "tls", false, "speak TLS too; tokens are always on")
	flags.IntVar(&config.Port, "port", 7600, "the first server's port, which the others follow; 0 for any free ports")
	flags.StringArrayVar(&config.ServerFlags, "server-flag", nil, "one more argument for every server, such as --server-flag=--cache=64")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}

func run(cmd *cobra.Command, config cluster.Config) error {
	if config.Servers < 1 || config.Dir == "" {
		return api.Errorf(api.Code_INVALID, "", "a cluster needs a directory and at least one server")
	}
	ctx := cmd.Context()
	c, err := cluster.Start(ctx, config)
	if err != nil {
		return err
	}
	defer c.Stop()
	if err := announce(cmd, c, config.Store); err != nil {
		return err
	}
	var watching sync.WaitGroup
	for _, p := range append(c.Servers(), c.Store()) {
		watching.Go(func() { watch(ctx, cmd, p) })
	}
	watching.Wait()
	<-ctx.Done()
	return nil
}

func announce(cmd *cobra.Command, c *cluster.Cluster, store string) error {
	servers := c.Client().Servers
	if asJSON, _ := cmd.Flags().GetBool("json"); asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{
			"dir": c.Dir(), "env": c.EnvFile(), "servers": servers, "store": c.Store().Address,
		})
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), "%d servers are ready, on a %s store. Ctrl-C stops them. To use them:\n\n    . %s\n\nThe console is at http://%s; sign in with $COPPICE_TOKEN.\n",
		len(servers), store, c.EnvFile(), c.Servers()[0].HTTP)
	return err
}

func watch(ctx context.Context, cmd *cobra.Command, p *cluster.Process) {
	select {
	case <-p.Exited():
		cmd.PrintErrf("%s at %s has ended (%v); its log is %s\n", p.Name, p.Address, p.State(), p.Log)
	case <-ctx.Done():
	}
}
