package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/memlimit"
	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/lab/workload"
)

const (
	// MaxConnections is how many workers get a connection of their own.
	MaxConnections = 4000
	// gcPercent trades the load's memory for processor time, which it shares with the servers.
	gcPercent = 400
	// From reserveRate on, if the machine has the room, the load takes its memory before it starts.
	reserveRate, reserveMachine = 50_000, 60 << 30
	// loadHeap is the load's memory for each operation a second, which lets it collect garbage
	// about once a minute. Scanning every worker's stack holds them all up, and is charged to the cluster.
	loadHeap = 96 << 10
	// coldWarmUp lets the servers' caches and checkpoints settle at the full rate.
	coldWarmUp = 20 * time.Second
	// leastEntryBytes is a floor on what one of cold's entries takes in a cache: its name and its object's key alone are longer.
	leastEntryBytes = 64
)

const help = `Measure a cluster under a seeded workload, check every answer, and audit the tree.

  lab      workers write files at depth 12, publish some by rename, and look up inputs
           and one another's files, while analysts move, list, name, clone and delete runs
  lookups  the same, with 90% reads
  bigdir   creates of random names in one directory of 2 million entries
  cold     lookups and creates spread evenly over 50 million entries, 20 times a server's
           cache; the servers' disks are filled and timed first, and read past the kernel's cache
  moves    moves of directories, some of them crossing
  writes   lab, with 90% writes
  history  lab, while 20 more analysts list runs in versions up to 15 s old
  find     lab, while 8 more analysts list 10 million other entries over and over
  scattered  lookups and creates in 100,000 directories that share only their first 4 levels
  longnames  bigdir, with random names of over 200 characters
  churn    overwrites, removals and lookups of the same files, under 200 named versions
  handover how soon a fresh file can be read elsewhere; it has its own --help
  crowd    many clients with locks that all come at once; it has its own --help
  age      the lab's days, speeded up; it has its own --help

With --via mount, workers make system calls on several mounts, and with --via s3, requests
to several coppice-s3 endpoints. Each is a process with default flags. With --via ghost, the
mounts have no FUSE and run in this process, where thousands fit. Each has its own connection.
Unless flags say otherwise, there is a worker for every 4 operations a second, and a mount for 200 workers.
On a mount, each level of a new directory is an operation, and half of the tasks have theirs made
by another mount. Analysts keep to the SDK, but one more moves runs through mounts. Once a run has
moved, mounts that knew it must not show it. An operation whose mount has been killed or frozen
is checked, and does not count. Through S3 a rename is a put, and
since a put makes its directories, analysts move and delete only runs that workers have left.

The loop is open: latency runs from when an operation was due, and one that gets
no answer counts as having taken a minute. The warm-up is checked but not measured.
Under overload, workers begin the measured time behind. "Answered" leaves out what they
still do of the warm-up, and "carried" does not: read the cluster's throughput there.

It starts a cluster of its own under $TMPDIR, with tokens on, which keeps history
and trash for 30 s, unless COPPICE_SERVER is set. Each seed keeps to a directory of
its own, so several runs can share a cluster: give them different seeds and one --start-at.
For one Zipf law over the load of several machines, give lab or one of its variations the same
seed everywhere, and each machine its --share. They then have the same inputs and projects.
Each has runs and analysts of its own, but only the first names versions.

A few probes, which are not counted, try what must be refused: a name that is taken,
a cycle. At the end every server is killed and started again, and the tree is audited.
The servers of a running cluster are left alone, unless there is a --restart-command.
The exit code is 1 if any answer was wrong, or the audit could not finish.

A run "holds" if both p99s are within 250 ms. It is "sustained" if it also lasts 10
minutes on the hostile store, two collections free data, and garbage no longer grows.`

type flags struct {
	Options
	cluster              cluster.Config
	kill, pause, restart bool
	killOther            bool
	bigRun, series, keep bool
	store, auditServer   string
	restartCommand       string
}

// Command returns `coppice bench`.
func Command() *cobra.Command {
	var f flags
	cmd := &cobra.Command{
		Use:   "bench " + strings.Join(workload.Names, "|"),
		Short: "Measure a cluster under a workload, and check every answer",
		Long:  help + faultsHelp(),
		Example: `  coppice bench lab --rate 20000 --workers 4000 --duration 2m
  coppice bench lab --kill-committer --series --json
  coppice bench lab --via ghost --frontends 4000 --rtt 4ms --allow-other --failing-mounts 1 --kill-committer`,
		ValidArgs: workload.Names,
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE:      func(cmd *cobra.Command, args []string) error { return Verdict(cmd.Context(), f.run(cmd, args[0])) },
	}
	f.define(cmd)
	cmd.AddCommand(handoverCommand(), crowdCommand(), ageCommand())
	return cmd
}

func (f *flags) define(cmd *cobra.Command) {
	set := cmd.Flags()
	set.SortFlags = false
	set.IntVar(&f.Rate, "rate", 20_000, "operations offered a second")
	set.IntVar(&f.Workers, "workers", 4000, "clients, each of which waits for its answers")
	set.IntVar(&f.Connections, "connections", MaxConnections, "the most connections; further workers share them")
	set.StringVar((*string)(&f.Via), "via", string(workload.ViaSDK), "how the workers of lab and lookups reach the tree: sdk, mount, ghost or s3")
	set.IntVar(&f.Frontends, "frontends", 16, "how many mounts, ghosts or S3 endpoints, the workers share")
	f.defineForMounts(cmd)
	set.DurationVar(&f.Duration, "duration", time.Minute, "the measured time")
	set.DurationVar(&f.WarmUp, "warmup", 5*time.Second, "load before the measured time; 20s for cold")
	set.IntVar(&f.WarmUpRate, "warmup-rate", 0, "offer another rate in the warm-up, to measure a surge or the recovery from one; its backlog is dropped")
	set.Uint64Var(&f.Seed, "seed", 0, "seed of the workload and of the store's faults (default: a new one)")
	set.StringVar((*string)(&f.Fault), "fault", "", "a fault that begins halfway, from the list above")
	set.BoolVar(&f.kill, "kill-committer", false, "kill the committer halfway, and start it again up to 10 s later")
	set.BoolVar(&f.pause, "pause-committer", false, "pause the committer halfway, for up to 10 s")
	set.BoolVar(&f.restart, "restart-committer", false, "stop the committer halfway with SIGTERM, and start it again")
	set.BoolVar(&f.killOther, "kill-other", false, "as --kill-committer, but a server that does not commit")
	set.Uint64Var(&f.Entries, "entries", 0, "what the workload starts with: inputs (1 million), bigdir's (2) or cold's (50)")
	set.Uint64Var(&f.Preload, "preload", 0, "further entries to load first, which nobody touches")
	set.IntVar(&f.LargeRun, "large-run", 100_000, "files in the busiest project's runs")
	set.BoolVar(&f.bigRun, "big-run", false, "give the analysts a run of a million files to move, clone and delete")
	set.BoolVar(&f.HoldVersion, "hold-version", false, "name the first version, and read its runs back at the end; analysts delete them within 45 s")
	set.BoolVar(&f.series, "series", false, "print each second's figures too")
	set.StringVar(&f.ProfileDir, "profile", "", "write CPU and heap profiles of the servers and the load into this directory")
	set.IntVar(&f.cluster.Servers, "servers", 3, "servers in its own cluster")
	set.DurationVar(&f.cluster.RTT, "rtt", 0, "in its own cluster, add this to each round trip with or between servers")
	set.IntVar(&f.cluster.ServerCores, "server-cores", 0, "confine each server to this many cores, with taskset")
	set.StringArrayVar(&f.cluster.ServerFlags, "server-flag", nil, "one more argument for every server, such as --server-flag=--cache=64")
	set.StringVar(&f.cluster.Store, "store", "hostile", "how its own fake store behaves: hostile or calm")
	set.Var(&f.cluster.Ack, "ack", "in its own cluster, "+api.AckUsage)
	set.BoolVar(&f.cluster.TLS, "tls", false, "turn TLS on in its own cluster")
	set.BoolVar(&f.keep, "keep", false, "keep its own cluster's data and logs, as it does after a failure")
	set.TimeVar(&f.StartAt, "start-at", time.Time{}, []string{time.RFC3339}, "when to begin the warm-up, in RFC 3339")
	set.Var(&f.Share, "share", "be the Ith of N runs with one seed, counted from 0; the rate and workers are this run's own")
	set.StringVar(&f.store, "fakestore", "", "address of a running cluster's fake store, for its counters")
	set.StringVar(&f.auditServer, "audit-server", "", "a server of a running cluster that took no load, for the audit")
	set.StringVar(&f.restartCommand, "restart-command", "", "a shell command that kills all servers of a running cluster, removes packs/ from their data, and starts them again, for the audit")
	set.DurationVar(&f.RestartTimeout, "restart-timeout", defaultRestartTimeout, "how long the servers have to come back before the audit")
	cmd.MarkFlagsMutuallyExclusive("fault", "kill-committer", "pause-committer", "restart-committer", "kill-other")
}

// complete works out the options that follow from others.
func (f *flags) complete(cmd *cobra.Command, name string) {
	f.Workload = name
	if !cmd.Flags().Changed("seed") {
		f.Seed = 1 + rand.Uint64N(1e9)
	}
	f.cluster.Seed = f.Seed
	f.completeForMounts(cmd)
	for fault, wanted := range map[Fault]bool{Kill: f.kill, Pause: f.pause, Restart: f.restart, KillOther: f.killOther} {
		if wanted {
			f.Fault = fault
		}
	}
	if f.bigRun {
		f.BigRun = 1_000_000
	}
	if name == "cold" && !cmd.Flags().Changed("warmup") {
		f.WarmUp = coldWarmUp
	}
	if name == "cold" {
		cacheMiB := max(cmp.Or(f.Entries, workload.ColdEntries)*leastEntryBytes/20>>20, 1)
		f.cluster.ServerFlags = append([]string{fmt.Sprint("--cache=", cacheMiB), "--disk-cache-direct"}, f.cluster.ServerFlags...)
	}
	started := time.Now()
	f.Say = func(format string, args ...any) {
		cmd.PrintErrf("[%5.1fs] %s\n", time.Since(started).Seconds(), fmt.Sprintf(format, args...))
	}
	f.Each = func(s Second) {
		if f.series {
			_ = show(cmd, s) // the report will fail the same way
		}
	}
}

func (f *flags) run(cmd *cobra.Command, name string) (err error) {
	f.complete(cmd, name)
	if err := f.validate(nil); err != nil {
		return err
	}
	running := client.FromEnv()
	if f.cluster.RTT < 0 || f.cluster.RTT > 0 && len(running.Servers) > 0 {
		return invalid("--rtt cannot be negative, and needs a cluster of the benchmark's own: unset COPPICE_SERVER")
	}
	if machine, _ := memlimit.Available(); f.Rate >= reserveRate && machine >= reserveMachine {
		heap := min(int64(f.Rate)*loadHeap, machine/5)
		memlimit.Govern(memlimit.Options{Budget: heap, Reserved: heap})
		shareCores()
	} else if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	var t *Target
	if len(running.Servers) > 0 {
		t = attach(running, f.store, f.auditServer, f.restartCommand)
	} else if t, err = Launch(cmd.Context(), f.cluster); err != nil {
		return err
	}
	defer func() {
		if dir := t.Close(f.keep || err != nil && cmd.Context().Err() == nil); dir != "" {
			f.Say("the cluster's data and logs are in %s", dir)
		}
	}()
	report, err := Run(cmd.Context(), t, f.Options)
	if report != nil {
		err = errors.Join(err, show(cmd, report), report.Err())
	}
	return errors.Join(err, t.Crashed())
}

// Verdict makes any failure but a mistake of usage end with exit code 1. The
// codes of the errors met on the way say nothing about the run as a whole.
func Verdict(ctx context.Context, err error) error {
	switch {
	case err == nil || errors.Is(err, api.Code_INVALID):
		return err
	case ctx.Err() != nil:
		return errors.New("interrupted")
	}
	return errors.New(err.Error())
}

// maxSerialReplay is the share of changes that followers may replay on one core, beyond those that the committer did.
// Crossing moves allow no other way, and neither do changes that wait for a block.
const maxSerialReplay = 0.05

// Err is not nil if any answer was wrong, or if replay has stopped using several cores.
func (r *Report) Err() error {
	if r.Wrong > 0 {
		return fmt.Errorf("%d answers were wrong; the first: %s", r.Wrong, r.Examples[0])
	}
	if r.SerialReplay > maxSerialReplay+r.SerialWrites && r.Workload != "moves" && r.BlockReadsPerOp == 0 {
		return fmt.Errorf("%.0f%% of the changes were replayed on one core", 100*r.SerialReplay)
	}
	return nil
}

func show(cmd *cobra.Command, v fmt.Stringer) error {
	if asJSON, _ := cmd.Flags().GetBool("json"); asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(v)
	}
	_, err := io.WriteString(cmd.OutOrStdout(), strings.TrimSuffix(v.String(), "\n")+"\n")
	return err
}

// shareCores gives the load five eighths of a large machine.
// With fewer, it stalls while it collects its garbage; with all, it stalls the others.
func shareCores() {
	if cores := runtime.NumCPU() * 5 / 8; cores >= 12 && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(cores)
	}
}
