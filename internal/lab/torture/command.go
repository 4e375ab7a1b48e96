package torture

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/register/memofile"
)

// Command returns `coppice torture`.
func Command() *cobra.Command {
	var c config
	cmd := &cobra.Command{
		Use:   "torture",
		Short: "Attack a throw-away cluster, and check every answer that it gives",
		Long: `Start a cluster on this machine, have clients race on the same paths, and harm
the servers, their disks and clocks, the network and the store, about every two
seconds. Every answer is checked against a model. Then the faults stop, all must
be answered, and a new server with nothing cached must find what was saved.

The first violation ends the run, and leaves its history, a picture of that, the
logs, and the command that repeats it. The kinds of fault are:

  ` + strings.Join(kindNames(), "\n  "),
		Example: `  coppice torture --duration 3m --seed 7
  coppice torture --rate 20000 --servers 5 --faults kill,partition`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return execute(cmd, c, (*run).torture) },
	}
	c.define(cmd)
	flags := cmd.Flags()
	flags.IntVar(&c.Servers, "servers", 0, "3 or 5 (default: 3 for an odd seed)")
	flags.DurationVar(&c.History, "history", 0, "how long old versions are kept (default: a few seconds, by the seed)")
	flags.IntVar(&c.Fanout, "fanout", 0, "entries in a node of a directory: with 4, small ones take the paths of huge ones (default: as always)")
	flags.StringSliceVar(&c.Faults, "faults", nil, "only these `KIND`s of fault, or "+noFaults)
	flags.StringVar(&c.Store, "store", c.Store, "the store between faults: hostile, or calm, on which far more collections finish")
	flags.Var(&c.Ack, "ack", api.AckUsage)
	flags.BoolVar(&c.Mounts, "mounts", true, "race through two mounts too, if this machine can make them")
	cmd.AddCommand(attachCommand(), victimCommand(), trackCommand())
	return cmd
}

// define sets the defaults, and adds the flags of the load and its checks.
func (c *config) define(cmd *cobra.Command) {
	c.Store = "hostile"
	flags := cmd.Flags()
	flags.DurationVar(&c.Duration, "duration", time.Minute, "how long the faults go on")
	flags.DurationVar(&c.Timeout, "timeout", 2*time.Minute, "how long the load has to finish after that, and then the audit")
	flags.Uint64Var(&c.Seed, "seed", 0, "of the settings, the faults and the load (default: any)")
	flags.IntVar(&c.Tracks, "tracks", 16, "how many groups of clients race at once, each on a few paths")
	flags.IntVar(&c.Rate, "rate", 1000, "operations a second of a wide load beside them")
	flags.StringVar(&c.Dir, "dir", "", "where to make the run's own directory (default: $TMPDIR)")
	flags.BoolVar(&c.Keep, "keep", false, "leave the logs there even if all went well")
	flags.BoolP("verbose", "v", false, "tell of each fault and each second")
}

func execute(cmd *cobra.Command, c config, steps func(*run) error) (err error) {
	if !cmd.Flags().Changed("seed") {
		c.Seed = rand.Uint64N(1e6)
	}
	c.progress = io.Discard
	if verbose, _ := cmd.Flags().GetBool("verbose"); verbose {
		c.progress = cmd.ErrOrStderr()
	}
	if err := c.validate(); err != nil {
		return err
	}
	if c.Dir, err = os.MkdirTemp(c.Dir, fmt.Sprintf("coppice-torture-%d-", c.Seed)); err != nil {
		return err
	}
	report, err := conduct(cmd.Context(), c, steps)
	if !c.Keep && (cmd.Context().Err() != nil || err == nil && report.Violations == 0) {
		defer memofile.Sweep(memofile.Dir())
		defer os.RemoveAll(c.Dir)
	} else {
		defer os.RemoveAll(filepath.Join(c.Dir, "store")) // the one part that is large
	}
	if err != nil {
		return fmt.Errorf("the run in %s came to no verdict: %w", c.Dir, err)
	}
	if asJSON, _ := cmd.Flags().GetBool("json"); asJSON {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), report)
	}
	if report.Violations > 0 {
		return errors.Join(errViolation, err)
	}
	return err
}
