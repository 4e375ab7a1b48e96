package cli

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/internal/base/logwriter"
	"github.com/coppicefs/coppice/internal/base/memlimit"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/register/memofile"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/storage/diskcache"
)

// serveFlags are the flags of the serve command. Most go straight into the node's configuration.
type serveFlags struct {
	node             server.NodeConfig
	store            storeFlags
	keys             keyFlags
	open             bool
	listen, httpAddr string
	reserve          bool
	cacheMiB         int64
	handoverMiB      int64
	tokenMiB         int64
	gcMiB            int
	diskCache        sizeValue
	directDisk       bool
	bucketReserve    sizeValue
}

func serveCommand() *cobra.Command { return ServeCommand(func(*server.NodeConfig) {}) }

// ServeCommand returns a serve command that lets adjust have the last word on its node.
// It is how the lab gets a server whose clock and network it can harm.
func ServeCommand(adjust func(*server.NodeConfig)) *cobra.Command {
	var f serveFlags
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run a server",
		Long: `Run a server. Three or five of them are the members of the register, and one of
those commits; any number more may follow, to serve more clients. On SIGTERM a
server hands over its work before it stops.`,
		Example: `  coppice serve --listen a:7300 --peers a:7300,b:7300,c:7300 --data /var/lib/coppice --keys /etc/coppice --store s3://lab/tree`,
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error { return f.check() },
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd, adjust) },
	}
	f.add(cmd.Flags())
	return cmd
}

func (f *serveFlags) add(flags *pflag.FlagSet) {
	f.store.add(flags)
	f.keys.add(flags)
	flags.BoolVar(&f.open, openFlag, false, "listen beyond loopback without tokens or TLS: anyone who can connect can read and destroy the tree")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:7300", "the `ADDRESS` for clients and other servers")
	flags.StringVar(&f.node.Address, "advertise", "", "the `ADDRESS` by which others reach it (default: --listen)")
	flags.StringVar(&f.httpAddr, "http", "", "the `ADDRESS` for the console, /metrics, /healthz and /readyz; HTTPS beyond loopback")
	flags.StringSliceVar(&f.node.Peers, "peers", nil, "the `ADDRESS`es of the register's members")
	flags.StringVar(&f.node.Dir, "data", "", "the `DIR` for this member's part of the register")
	flags.BoolVar(&f.node.Follow, "follow", false, "serve clients without being a member of the register")
	flags.DurationVar(&f.node.History, "history", 0, "keep every version readable for at least this long (default: as the tree does, 24h if it is new)")
	flags.DurationVar(&f.node.Trash, "trash", 0, "keep what is deleted in the trash for at least this long (default: as the tree does, 168h if it is new)")
	flags.DurationVar(&f.node.Collect.Every, "gc-every", 0, "the time between collections; negative for none (default: half of --history, at most 1h)")
	flags.IntVar(&f.gcMiB, "gc-rate", gc.DefaultRate>>20, "`MiB` a second that a check may read, and a collection move unless the writers need more; each 100 take about a core")
	flags.Int64Var(&f.cacheMiB, "cache", 0, "`MiB` of blocks and packs to keep in memory; the server then keeps to twice that plus 1.5 GiB, or to 3.5 GiB if that is more (default: all is sized by the machine)")
	flags.Int64Var(&f.handoverMiB, "handover-memory", server.DefaultHandover>>20, "`MiB` more for copies of fresh chunks, used only if the store hides new objects; 0 for none")
	flags.Var(&f.diskCache, "disk-cache", "keep up to this much of the tree's packs in --data, such as 20GiB; 0 for none (default: half of the room on that disk)")
	flags.BoolVar(&f.directDisk, "disk-cache-direct", false, "read the disk cache past the kernel's cache, for a benchmark")
	_ = flags.MarkHidden("disk-cache-direct")
	f.bucketReserve = server.DefaultBucketReserve
	flags.Var(&f.bucketReserve, "bucket-reserve", "keep this much room in the bucket, so that it can be emptied if it ever fills; 0 for none")
	flags.BoolVar(&f.reserve, "reserve", false, "take twice --cache plus 5.5 GiB of memory now, and keep it (default: take memory as the load needs it)")
	flags.DurationVar(&f.node.Commit.Cadence, "cadence", 0, "the time between commits (default 15ms)")
	flags.IntVar(&f.node.Commit.Crowd, "crowd", 0, "how many mounts there must be before directories' moves are announced, which saves each mount lookups (default 32)")
	flags.DurationVar(&f.node.Commit.CheckpointEvery, "checkpoint-every", 0, "the time between checkpoints (default 4s, or up to 20s under a long, light load)")
	flags.IntVar(&f.node.Commit.MaxBatch, "max-batch", 0, "the most operations in a commit (default 16384)")
	limits, defaults := &f.node.TokenLimits, access.DefaultLimits
	flags.Int64Var(&f.tokenMiB, "token-memory", defaults.Memory>>20, "`MiB` that one token's requests and unread answers may take")
	flags.Int64Var(&limits.Connections, "token-connections", defaults.Connections, "the most connections of one token")
	flags.Int64Var(&limits.Watchers, "token-watchers", defaults.Watchers, "the most watchers of one token")
	flags.Int64Var(&limits.Calls, "token-calls", defaults.Calls, "the most listings and other calls that one token may have under way")
	flags.Int64Var(&limits.Leases, "token-leases", defaults.Leases, "the most uploads and clients with locks that one token may have in the cluster, and as many pins")
	flags.BoolVar(&f.node.Commit.Rival, "rival", false, "commit even when not the leader; slow, and for fault tests")
	_ = flags.MarkHidden("rival")
}

func (f *serveFlags) check() error {
	limits := f.node.TokenLimits
	switch {
	case min(f.tokenMiB, limits.Connections, limits.Watchers, limits.Calls, limits.Leases) < 1:
		return usagef("each --token- limit is at least 1")
	case len(f.node.Peers) == 0 || f.node.Dir == "" && !f.node.Follow:
		return usagef("a server needs --peers, and a member needs --data")
	case f.node.History < 0 || f.node.Trash < 0:
		return usagef("--history and --trash cannot be negative")
	case f.cacheMiB < 0:
		return usagef("--cache cannot be negative")
	case f.handoverMiB < 0:
		return usagef("--handover-memory cannot be negative")
	case f.gcMiB < 1:
		return usagef("--gc-rate is at least 1")
	case f.diskCache > 0 && (f.node.Dir == "" || int64(f.diskCache) < diskcache.MinSize):
		return usagef("--disk-cache needs --data, and a size of at least 1MiB")
	}
	return checkAddresses("--peers", f.node.Peers)
}

// run opens what the flags name, and serves until the command's context ends.
func (f *serveFlags) run(cmd *cobra.Command, adjust func(*server.NodeConfig)) (err error) {
	cfg := f.node
	cfg.BucketReserve = int64(f.bucketReserve)
	cfg.Collect.Rate, cfg.Logger = f.gcMiB<<20, newLogger(cmd)
	cfg.TokenLimits.Memory = f.tokenMiB << 20
	if cfg.Keys, err = f.keys.load(); err != nil {
		return err
	}
	if err := checkExposure(cfg.Keys, f.open, f.listen, cmp.Or(f.httpAddr, f.listen)); err != nil {
		return err
	}
	cfg.Dial = server.Dialer(cfg.Keys.DialOptions()...)

	s3, err := f.store.open(cmd.Context())
	if err != nil {
		return err
	}
	defer s3.Close()
	cfg.Store, cfg.Signer, cfg.OpenSource, cfg.Owns = s3, s3, s3.OpenSource, f.store.owns
	cfg.Location = server.LocationOf(f.store.config)
	cfg.MachineTimes = server.MachineTimes
	cfg.StoreTime, cfg.Probe, cfg.HeadForeign, cfg.LastLeap = s3.Time, s3.Probe, s3.HeadForeign, s3.LastLeap
	cfg.SigningKnown = s3.SigningKnown()
	cfg.ProbeSize = s3.ProbeSize
	if cfg.Dir != "" && (f.diskCache > 0 || !cmd.Flags().Changed("disk-cache")) {
		disk := diskcache.Directory{Path: filepath.Join(cfg.Dir, "packs"), Direct: f.directDisk}
		cfg.DiskCache = diskcache.New(disk, int64(f.diskCache))
		cfg.SpillDir = disk.Path
	}

	f.size(cmd.Flags(), &cfg)
	adjust(&cfg)
	return f.serve(cmd.Context(), cfg)
}

// size fits the server and its process to the machine, except where a flag has set a size.
func (f *serveFlags) size(flags *pflag.FlagSet, cfg *server.NodeConfig) {
	m := server.Machine{Cores: runtime.GOMAXPROCS(0)}
	m.Servers = server.ServersBeside(cmp.Or(cfg.Address, f.listen), cfg.Peers)
	m.Memory, m.Cgroup = memlimit.Available()
	sizes := m.Sizes(f.cacheMiB << 20)
	if flags.Changed("handover-memory") {
		sizes.Handover = cmp.Or(f.handoverMiB<<20, -1)
	}
	// --reserve spares the first seconds of a sudden peak their page faults. It is off because it takes the memory
	// of an idle server too. Turn it on where a machine is slow to find new pages: see journal/memory.md.
	var reserved int64
	if f.reserve {
		reserved = 2*cmp.Or(f.cacheMiB<<20, server.DefaultCache) + 5632<<20
		sizes.Budget = max(sizes.Budget, reserved)
	}
	cfg.CacheBytes, cfg.FreshBytes, cfg.HandoverBytes = sizes.Cache, sizes.Fresh, sizes.Handover
	cfg.Commit.MaxTailBytes = int(sizes.Tail)
	if sizes.Cores < m.Cores && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(sizes.Cores)
	}
	// A member may have to take over from the committer. Members that share a machine would each take that one's memory.
	mayTakeOver := !cfg.Follow && len(cfg.Peers) > 1 && m.Servers == 1
	memlimit.Govern(memlimit.Options{Budget: sizes.Budget, Reserved: reserved, ReadyForSurge: mayTakeOver})
	cfg.Logger.Info("sized", "memory_mib", sizes.Budget>>20, "cache_mib", sizes.Cache>>20, "cores", runtime.GOMAXPROCS(0))
}

func newLogger(cmd *cobra.Command) *slog.Logger {
	var logger *slog.Logger
	log := logwriter.New(cmd.ErrOrStderr(), func(dropped int) {
		logger.Warn("the log could not be written for a while", "dropped", dropped)
	})
	logger = slog.New(slog.NewTextHandler(log, nil))
	if wantsJSON(cmd) {
		logger = slog.New(slog.NewJSONHandler(log, nil))
	}
	return logger
}

func (f *serveFlags) serve(ctx context.Context, cfg server.NodeConfig) error {
	l, err := net.Listen("tcp", f.listen)
	if err != nil {
		return err
	}
	defer l.Close()
	cfg.Address = cmp.Or(cfg.Address, l.Addr().String())
	var web net.Listener
	if f.httpAddr != "" {
		if web, err = net.Listen("tcp", f.httpAddr); err != nil {
			return err
		}
		defer web.Close()
		cfg.Console = consoleURL(web, f.httpAddr, cfg.Config)
	}
	if !cfg.Follow {
		if cfg.Memory, err = memofile.Open(memofile.Dir(), cfg.Address, cfg.Dir); err != nil {
			cfg.Logger.Warn("this member keeps no memo of its disk, so each start is as after a power cut", "error", err)
		}
	}
	node, err := server.NewNode(cfg)
	if err != nil {
		return err
	}
	if web != nil {
		defer serveWeb(web, f.httpAddr, node, cfg.Config)()
	}
	cfg.Logger.Info("listening", "address", cfg.Address, "http", f.httpAddr, "tokens", cfg.Keys != nil, "tls", cfg.Keys.ClientTLS() != nil)
	return node.ServeUntil(ctx, l)
}
