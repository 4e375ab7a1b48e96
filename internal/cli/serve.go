package cli

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof" // served on --http
	"os"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/heap"
	"github.com/coppicefs/coppice/internal/objstore"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server"
)

// storeFlags say where the bucket is.
type storeFlags struct {
	url    string
	config objstore.S3Config
}

func (f *storeFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.url, "store", "", "where the tree lives: `s3://BUCKET/PREFIX`")
	flags.StringSliceVar(&f.config.Endpoints, "store-endpoint", nil, "the store's `URL`s (default: AWS)")
	flags.StringVar(&f.config.Region, "store-region", "", "the store's region")
	flags.StringVar(&f.config.AccessKey, "store-access-key", "", "default: $COPPICE_STORE_ACCESS_KEY, or the AWS SDK's credentials")
	flags.StringVar(&f.config.SecretKey, "store-secret-key", "", "default: $COPPICE_STORE_SECRET_KEY")
}

func (f *storeFlags) open(ctx context.Context) (*objstore.S3, error) {
	where, err := objstore.ParseURL(f.url)
	if err != nil {
		return nil, usagef("--store: %v", err)
	}
	c := &f.config
	c.Bucket, c.Prefix = where.Bucket, where.Prefix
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
		listen, httpAddr string
		cacheMiB         int64
	)
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run a server",
		Long: `Run a server. Three or five of them are the members of the register, and one of
those commits; any number more may follow, to serve more clients. On SIGTERM a
server hands over its work before it stops.`,
		Example: `  coppice serve --listen a:7300 --peers a:7300,b:7300,c:7300 --data /var/lib/coppice --store s3://lab/tree`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(cfg.Peers) == 0 || cfg.Dir == "" && !cfg.Follow {
				return usagef("a server needs --peers, and a member needs --data")
			}
			s3, err := store.open(cmd.Context())
			if err != nil {
				return err
			}
			defer s3.Close()
			cfg.Store, cfg.Signer, cfg.Owns, cfg.Dial = s3, s3, store.owns, server.Dialer()
			cfg.CacheBytes, cfg.Logger = cacheMiB<<20, newLogger(cmd)
			adjust(&cfg)
			return serve(cmd.Context(), cfg, listen, httpAddr)
		},
	}
	flags := cmd.Flags()
	store.add(flags)
	flags.StringVar(&listen, "listen", "127.0.0.1:7300", "the `ADDRESS` for clients and other servers")
	flags.StringVar(&cfg.Address, "advertise", "", "the `ADDRESS` by which others reach it (default: --listen)")
	flags.StringVar(&httpAddr, "http", "", "the `ADDRESS` for profiles")
	flags.StringSliceVar(&cfg.Peers, "peers", nil, "the `ADDRESS`es of the register's members")
	flags.StringVar(&cfg.Dir, "data", "", "the `DIR` for this member's part of the register")
	flags.BoolVar(&cfg.Follow, "follow", false, "serve clients without being a member of the register")
	flags.DurationVar(&cfg.History, "history", server.DefaultHistory, "how long every version stays readable")
	flags.DurationVar(&cfg.Trash, "trash", server.DefaultTrash, "how long the trash keeps what is deleted")
	flags.DurationVar(&cfg.Collect.Every, "gc-every", 0, "the time between collections; negative for none (default: half of --history, at most 1h)")
	flags.Int64Var(&cacheMiB, "cache", server.DefaultCache>>20, "`MiB` of blocks and packs to keep in memory")
	flags.DurationVar(&cfg.Commit.Cadence, "cadence", 0, "the time between commits (default 15ms)")
	flags.DurationVar(&cfg.Commit.FoldEvery, "fold-every", 0, "the time between folds (default 4s)")
	flags.IntVar(&cfg.Commit.MaxBatch, "max-batch", 0, "the most operations in a commit (default 16384)")
	flags.BoolVar(&cfg.Commit.Rival, "rival", false, "commit even when not the leader; slow, and for fault tests")
	_ = flags.MarkHidden("rival")
	return cmd
}

func newLogger(cmd *cobra.Command) *slog.Logger {
	if asJSON, _ := cmd.Flags().GetBool("json"); asJSON {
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
	if httpAddr != "" {
		web, err := net.Listen("tcp", httpAddr)
		if err != nil {
			return err
		}
		defer web.Close()
		go (&http.Server{ReadHeaderTimeout: 10 * time.Second}).Serve(web) //nolint:errcheck // it ends when web closes
	}
	node, err := server.NewNode(cfg)
	if err != nil {
		return err
	}
	heap.Budget(2*cfg.CacheBytes + 3<<30)
	return node.ServeUntil(ctx, l)
}

func initCommand() *cobra.Command {
	var members []string
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:     "init",
		Short:   "Make a new, empty tree on running servers that have none",
		Example: `  coppice init --peers a:7300,b:7300,c:7300`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(members) == 0 {
				return usagef("init needs --peers")
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			err := server.Init(ctx, server.Dialer(), members)
			if errors.Is(err, register.ErrExists) {
				return api.Errorf(api.Code_EXISTS, "", "these servers already have a tree")
			}
			return err
		},
	}
	cmd.Flags().StringSliceVar(&members, "peers", nil, "the `ADDRESS`es of the register's members: one, three or five")
	cmd.Flags().DurationVar(&timeout, "timeout", answerTimeout, "how long to wait for them")
	return cmd
}
