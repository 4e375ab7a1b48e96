package cli

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/internal/diskcache"
	"github.com/coppicefs/coppice/internal/gc"
	"github.com/coppicefs/coppice/internal/heap"
	"github.com/coppicefs/coppice/internal/objstore"
	"github.com/coppicefs/coppice/internal/server"
)

// storeFlags say where the bucket is.
type storeFlags struct {
	url, secretFile string
	config          objstore.S3Config
}

func (f *storeFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.url, "store", "", "where the tree lives: `s3://BUCKET/PREFIX`")
	flags.StringSliceVar(&f.config.Endpoints, "store-endpoint", nil, "the store's `URL`s (default: AWS)")
	flags.StringVar(&f.config.Region, "store-region", "", "the store's region")
	flags.StringVar(&f.config.AccessKey, "store-access-key", "", "default: $COPPICE_STORE_ACCESS_KEY, or the AWS SDK's credentials")
	flags.StringVar(&f.config.SecretKey, "store-secret-key", "", "default: $COPPICE_STORE_SECRET_KEY; here, other users can read it")
	flags.StringVar(&f.secretFile, "store-secret-key-file", "", "a `FILE` that holds the store's secret key")
}

func (f *storeFlags) open(ctx context.Context) (*objstore.S3, error) {
	if f.url == "" {
		return nil, usagef("--store is needed: it says where the tree lives, as s3://BUCKET/PREFIX")
	}
	where, err := objstore.ParseURL(f.url)
	if err != nil {
		return nil, usagef("--store: %v", err)
	}
	c := &f.config
	c.Bucket, c.Prefix = where.Bucket, where.Prefix
	if f.secretFile != "" {
		secret, err := os.ReadFile(f.secretFile)
		if err != nil {
			return nil, err
		}
		c.SecretKey = strings.TrimSpace(string(secret))
	}
	c.AccessKey = cmp.Or(c.AccessKey, os.Getenv("COPPICE_STORE_ACCESS_KEY"))
	c.SecretKey = cmp.Or(c.SecretKey, os.Getenv("COPPICE_STORE_SECRET_KEY"))
	return objstore.OpenS3(ctx, *c)
}

// owns reports whether an object is, or on some stores could be taken for, one of the tree's.
func (f *storeFlags) owns(bucket, key string) bool {
	prefix := strings.TrimSuffix(path.Clean("/"+f.config.Prefix), "/") + "/"
	return bucket == f.config.Bucket && strings.HasPrefix(path.Clean("/"+key), prefix)
}

func serveCommand() *cobra.Command { return ServeCommand(func(*server.NodeConfig) {}) }

// ServeCommand returns a serve command that lets adjust have the last word on its node.
// It is how the lab gets a server whose clock and network it can harm.
func ServeCommand(adjust func(*server.NodeConfig)) *cobra.Command {
	var (
		cfg              server.NodeConfig
		store            storeFlags
		keys             keyFlags
		open             bool
		listen, httpAddr string
		reserve          bool
		cacheMiB         int64
		gcMiB            int
		diskCache        sizeValue
	)
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run a server",
		Long: `Run a server. Three or five of them are the members of the register, and one of
those commits; any number more may follow, to serve more clients. On SIGTERM a
server hands over its work before it stops.`,
		Example: `  coppice serve --listen a:7300 --peers a:7300,b:7300,c:7300 --data /var/lib/coppice --keys /etc/coppice --store s3://lab/tree`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(cfg.Peers) == 0 || cfg.Dir == "" && !cfg.Follow {
				return usagef("a server needs --peers, and a member needs --data")
			}
			if gcMiB < 1 {
				return usagef("--gc-rate is at least 1")
			}
			var err error
			if cfg.Keys, err = keys.load(); err != nil {
				return err
			}
			if err := checkExposure(cfg.Keys, open, listen, cmp.Or(httpAddr, listen)); err != nil {
				return err
			}
			s3, err := store.open(cmd.Context())
			if err != nil {
				return err
			}
			defer s3.Close()
			cfg.Store, cfg.Signer, cfg.Owns, cfg.Dial = s3, s3, store.owns, server.Dialer(cfg.Keys.DialOptions()...)
			cfg.Bucket = s3.Bucket
			cfg.CacheBytes, cfg.Logger = cacheMiB<<20, newLogger(cmd)
			cfg.Collect.Rate = gcMiB << 20
			if diskCache > 0 {
				if cfg.DiskCache, err = openDiskCache(cfg.Dir, diskCache); err != nil {
					return err
				}
				defer cfg.DiskCache.Close()
			}
			adjust(&cfg)
			if reserve {
				heap.Reserve(2*cfg.CacheBytes + 5632<<20)
			} else {
				heap.Budget(2*cfg.CacheBytes + 1536<<20)
			}
			return serve(cmd.Context(), cfg, listen, httpAddr)
		},
	}
	flags := cmd.Flags()
	store.add(flags)
	keys.add(flags)
	flags.BoolVar(&open, openFlag, false, "listen beyond loopback without tokens or TLS: anyone who can connect can read and destroy the tree")
	flags.StringVar(&listen, "listen", "127.0.0.1:7300", "the `ADDRESS` for clients and other servers")
	flags.StringVar(&cfg.Address, "advertise", "", "the `ADDRESS` by which others reach it (default: --listen)")
	flags.StringVar(&httpAddr, "http", "", "the `ADDRESS` for the console, /metrics, /healthz and /readyz; HTTPS beyond loopback")
	flags.StringSliceVar(&cfg.Peers, "peers", nil, "the `ADDRESS`es of the register's members")
	flags.StringVar(&cfg.Dir, "data", "", "the `DIR` for this member's part of the register")
	flags.BoolVar(&cfg.Follow, "follow", false, "serve clients without being a member of the register")
	flags.DurationVar(&cfg.History, "history", server.DefaultHistory, "how long every version stays readable")
	flags.DurationVar(&cfg.Trash, "trash", server.DefaultTrash, "how long the trash keeps what is deleted")
	flags.DurationVar(&cfg.Collect.Every, "gc-every", 0, "the time between collections; negative for none (default: half of --history, at most 1h)")
	flags.IntVar(&gcMiB, "gc-rate", gc.DefaultRate>>20, "`MiB` a second that a collection may move, and a check read; each 100 take about a core")
	flags.Int64Var(&cacheMiB, "cache", server.DefaultCache>>20, "`MiB` of blocks and packs to keep in memory")
	flags.Var(&diskCache, "disk-cache", "keep this much of what is read from the store in --data too, such as 20GiB")
	flags.BoolVar(&reserve, "reserve", false, "for the highest rates: take twice --cache plus 5.5 GiB now (default: grow to twice --cache plus 1.5 GiB)")
	flags.DurationVar(&cfg.Commit.Cadence, "cadence", 0, "the time between commits (default 15ms)")
	flags.DurationVar(&cfg.Commit.FoldEvery, "fold-every", 0, "the time between folds (default 4s)")
	flags.IntVar(&cfg.Commit.MaxBatch, "max-batch", 0, "the most operations in a commit (default 16384)")
	flags.BoolVar(&cfg.Commit.Rival, "rival", false, "commit even when not the leader; slow, and for fault tests")
	_ = flags.MarkHidden("rival")
	return cmd
}

func openDiskCache(dir string, size sizeValue) (*diskcache.Cache, error) {
	if dir == "" || int64(size) < diskcache.MinSize {
		return nil, usagef("--disk-cache needs --data, and a size of at least 1MiB")
	}
	return diskcache.Open(filepath.Join(dir, "cache"), int64(size))
}

func newLogger(cmd *cobra.Command) *slog.Logger {
	if wantsJSON(cmd) {
		return slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), nil))
	}
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
}

func serve(ctx context.Context, cfg server.NodeConfig, listen, httpAddr string) error {
	l, err := net.Listen("tcp", listen)
	if err != nil {
		return err
	}
	defer l.Close()
	cfg.Address = cmp.Or(cfg.Address, l.Addr().String())
	var web net.Listener
	if httpAddr != "" {
		if web, err = net.Listen("tcp", httpAddr); err != nil {
			return err
		}
		defer web.Close()
	}
	node, err := server.NewNode(cfg)
	if err != nil {
		return err
	}
	if web != nil {
		defer serveWeb(web, httpAddr, node, cfg.Config)()
	}
	cfg.Logger.Info("listening", "address", cfg.Address, "http", httpAddr, "tokens", cfg.Keys != nil, "tls", cfg.Keys.ClientTLS() != nil)
	return node.ServeUntil(ctx, l)
}
