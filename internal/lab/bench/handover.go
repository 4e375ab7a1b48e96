package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/lab/workload"
)

const (
	smallestHandover = 1 << 10
	largestHandover  = 64 << 20
	// handoverTimeout bounds the write of one file, and its read. A file that fails counts as having waited this long.
	handoverTimeout = time.Minute
	handoverGoal    = 250 * time.Millisecond
)

const handoverHelp = `Measure how soon a file that one process has written can be read by another.

Workers write files of 1 KiB to 64 MiB, spread evenly over the logarithm. As soon as one
is acknowledged, another process opens it, reads and checks all of it, and deletes it.
The wait runs from the acknowledgement to the first byte. A file that could not be
written or read counts as having waited a minute. The run "holds" if the p99 is within
250 ms. The exit code is 1 if any file was missing or had the wrong bytes.

With --via mount or --via s3, files are written through one mount or endpoint and read through another.

It starts a cluster of its own under $TMPDIR, unless COPPICE_SERVER is set.
At 30 files a second it writes 10 GiB a minute.`

// handedFile is what a writer tells the reading process, which sends it back with its findings.
type handedFile struct {
	Path         string
	Size         int64
	Seed         uint64
	Write        time.Duration // This runs from when the file was due.
	Acknowledged time.Time

	FirstByte, LastByte time.Duration // These run from the acknowledgement.
	Failure             string
	Wrong               bool
}

func (f handedFile) content() io.Reader {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], f.Seed)
	return io.LimitReader(rand.NewChaCha8(seed), f.Size)
}

type handoverBench struct {
	cluster       cluster.Config
	rate, workers int
	duration      time.Duration
	exit, reader  bool
	via           workload.Via
	readThrough   string   // It is the address of the reading process's frontend, if that has one.
	writeThrough  frontend // It is nil if files are written with the SDK.

	program string   // This is the running program.
	env     []string // It lets another process reach the cluster.
}

func handoverCommand() *cobra.Command {
	var b handoverBench
	cmd := &cobra.Command{
		Use:     "handover",
		Short:   "Measure how soon a fresh file can be read by another process",
		Long:    handoverHelp,
		Example: `  coppice bench handover --rate 30 --duration 1m --writers-exit`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if b.reader {
				return readHandedFiles(cmd.Context(), b.readThrough, cmd.InOrStdin(), cmd.OutOrStdout())
			}
			return Verdict(cmd.Context(), b.run(cmd))
		},
	}
	set := cmd.Flags()
	set.SortFlags = false
	set.IntVar(&b.rate, "rate", 30, "files written a second")
	set.IntVar(&b.workers, "workers", 64, "the most files that are being written at once")
	set.DurationVar(&b.duration, "duration", time.Minute, "the measured time")
	set.Uint64Var(&b.cluster.Seed, "seed", 0, "seed of the files and of the store's faults (default: a new one)")
	set.BoolVar(&b.exit, "writers-exit", false, "write each file with its own 'coppice put', and read it once that has exited")
	set.StringVar((*string)(&b.via), "via", string(workload.ViaSDK), "how files are written and read: sdk, mount or s3")
	set.IntVar(&b.cluster.Servers, "servers", 3, "servers in its own cluster")
	set.StringArrayVar(&b.cluster.ServerFlags, "server-flag", nil, "one more argument for every server, such as --server-flag=--handover-memory=0")
	set.StringVar(&b.cluster.Store, "store", "hostile", "how its own fake store behaves: hostile or calm")
	set.BoolVar(&b.reader, "reader", false, "be the reading process")
	_ = set.MarkHidden("reader") // The flag exists.
	set.StringVar(&b.readThrough, "read-through", "", "the reading process's mount or S3 endpoint")
	_ = set.MarkHidden("read-through") // The flag exists.
	cmd.MarkFlagsMutuallyExclusive("via", "writers-exit")
	return cmd
}

func (b *handoverBench) run(cmd *cobra.Command) (err error) {
	ctx := cmd.Context()
	if b.rate < 1 || b.workers < 1 || b.duration < time.Second {
		return api.Errorf(api.Code_INVALID, "", "the rate and workers must be at least 1, and the duration at least a second")
	}
	o := Options{Config: workload.Config{Via: b.via, Workers: b.workers}, Frontends: 2}
	if b.via != workload.ViaSDK && b.via != workload.ViaMount && b.via != workload.ViaS3 {
		return api.Errorf(api.Code_INVALID, "", "--via takes sdk, mount or s3")
	}
	if !cmd.Flags().Changed("seed") {
		b.cluster.Seed = 1 + rand.Uint64N(1e9)
	}
	b.program, err = os.Executable()
	if err != nil {
		return err
	}
	b.env = os.Environ()
	var t *Target
	if running := client.FromEnv(); len(running.Servers) > 0 {
		t = attach(running, "", "", "")
	} else {
		t, err = Launch(ctx, b.cluster)
		if err != nil {
			return err
		}
		defer t.Close(false)
		b.env = append(b.env, t.cluster.Env()...)
	}
	f, err := t.startFrontends(ctx, o)
	if err != nil {
		return err
	}
	defer f.stop()
	if o.viaFrontends() {
		b.writeThrough = f.all[0]
		b.readThrough = f.all[1].address()
	}
	files, err := b.offer(ctx, t.client)
	if err != nil {
		return errors.Join(err, t.Crashed())
	}
	report := summarizeHandover(files)
	report.Seed = b.cluster.Seed
	report.Store = t.storeFaults(ctx)
	report.Via = string(b.via)
	report.WritersExit = b.exit
	if report.Wrong > 0 {
		err = fmt.Errorf("%d files were wrong, such as %s", report.Wrong, report.Example)
	}
	return errors.Join(err, show(cmd, report), t.Crashed(), f.crashed())
}

// offer writes all the files, and returns what the reading process says of them.
func (b *handoverBench) offer(ctx context.Context, config client.Config) (files []handedFile, _ error) {
	writers, err := dialPool(ctx, config, len(config.Servers))
	if err != nil {
		return nil, err
	}
	defer writers.close()
	dir := fmt.Sprint("/handover-", b.cluster.Seed)
	if _, err := writers[0].Mkdir(ctx, dir, client.MkdirOptions{}); err != nil {
		return nil, err
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader := b.command(ctx, "bench", "handover", "--reader", "--read-through", b.readThrough)
	reader.Stderr = os.Stderr
	toReader, err := reader.StdinPipe()
	if err != nil {
		return nil, err
	}
	fromReader, err := reader.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := reader.Start(); err != nil {
		return nil, err
	}
	findings := json.NewDecoder(fromReader)
	if err := findings.Decode(new(struct{})); err != nil {
		return nil, fmt.Errorf("the reading process did not start: %w", errors.Join(err, reader.Wait()))
	}
	go func() {
		defer toReader.Close()
		b.writeAll(ctx, writers, dir, lineSender(toReader))
	}()
	for findings.More() {
		var f handedFile
		if err := findings.Decode(&f); err != nil {
			return nil, err
		}
		files = append(files, f)
	}
	return files, errors.Join(ctx.Err(), reader.Wait())
}

func (b *handoverBench) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, b.program, args...)
	cmd.Env = b.env
	return cmd
}

// lineSender returns a function that any goroutine may call to write a value as a line of JSON.
func lineSender(w io.Writer) func(any) {
	var mu sync.Mutex
	return func(v any) {
		mu.Lock()
		defer mu.Unlock()
		_ = json.NewEncoder(w).Encode(v) // If the other process has died, the run fails by that.
	}
}

func (b *handoverBench) writeAll(ctx context.Context, writers pool, dir string, send func(any)) {
	random := rand.New(rand.NewPCG(b.cluster.Seed, 0))
	var workers errgroup.Group
	workers.SetLimit(b.workers)
	start := time.Now()
	for i := range int(b.duration.Seconds() * float64(b.rate)) {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(b.rate))
		if !retry.Sleep(ctx, time.Until(due)) {
			break
		}
		size := smallestHandover * math.Pow(largestHandover/smallestHandover, random.Float64())
		f := handedFile{Path: fmt.Sprint(dir, "/", i), Size: int64(size), Seed: random.Uint64()}
		workers.Go(func() error {
			if err := b.write(ctx, writers[i%len(writers)].Fork(), f); err != nil {
				f.Failure = err.Error()
			}
			f.Acknowledged = time.Now()
			f.Write = f.Acknowledged.Sub(due)
			send(f)
			return nil
		})
	}
	_ = workers.Wait() // Failures travel with their files.
}

func (b *handoverBench) write(ctx context.Context, c *client.Client, f handedFile) error {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	if b.writeThrough != nil {
		return b.writeThrough.put(ctx, f.Path, f.content(), f.Size)
	}
	if !b.exit {
		_, err := c.PutFrom(ctx, f.Path, f.content(), client.PutOptions{})
		return err
	}
	put := b.command(ctx, "put", "-", f.Path)
	put.Stdin = f.content()
	if output, err := put.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// readHandedFiles is the reading process. It sends an empty object when it is ready.
func readHandedFiles(ctx context.Context, through string, in io.Reader, out io.Writer) error {
	config := client.FromEnv()
	readers, err := dialPool(ctx, config, max(len(config.Servers), 1))
	if err != nil {
		return err
	}
	defer readers.close()
	open := func(ctx context.Context, path string) (io.ReadCloser, int64, error) {
		file, err := readers[rand.N(len(readers))].Open(ctx, path)
		if err != nil {
			return nil, 0, err
		}
		return file, file.Size(), nil
	}
	if through != "" {
		open = frontendAt(through, config.Token, 0).open
	}
	send := lineSender(out)
	send(struct{}{})
	var reading sync.WaitGroup
	defer reading.Wait()
	for files := json.NewDecoder(in); files.More(); {
		var f handedFile
		if err := files.Decode(&f); err != nil {
			return err
		}
		if f.Failure != "" {
			send(f)
			continue
		}
		reading.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
			defer cancel()
			c := readers[rand.N(len(readers))].Fork()
			if err := f.read(ctx, open); err != nil {
				f.Failure = err.Error()
				f.Wrong = ctx.Err() == nil && !api.CodeOf(err).Transient()
			} else {
				_, _ = c.Remove(ctx, f.Path, client.RemoveOptions{SkipTrash: true}) // This only frees the store's disk.
			}
			send(f)
		})
	}
	return nil
}

// read times the file's first and last bytes, and compares all of them with what was written.
func (f *handedFile) read(ctx context.Context, open func(context.Context, string) (io.ReadCloser, int64, error)) error {
	file, size, err := open(ctx, f.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	if size != f.Size {
		return api.Errorf(api.Code_CORRUPT, f.Path, "it has %d bytes, not %d", size, f.Size)
	}
	const step = 64 << 10
	got := make([]byte, step)
	want := make([]byte, step)
	content := f.content()
	for offset := int64(0); offset < f.Size; offset += step {
		n := min(step, f.Size-offset)
		if _, err := io.ReadFull(file, got[:n]); err != nil {
			return err
		}
		if offset == 0 {
			f.FirstByte = time.Since(f.Acknowledged)
		}
		if _, err := io.ReadFull(content, want[:n]); err != nil {
			return err
		}
		if !bytes.Equal(got[:n], want[:n]) {
			return api.Errorf(api.Code_CORRUPT, f.Path, "its bytes from %d on are not those that were written", offset)
		}
	}
	f.LastByte = time.Since(f.Acknowledged)
	return nil
}

// HandoverReport is the result of `coppice bench handover`.
type HandoverReport struct {
	Workload       string  `json:"workload"`
	Via            string  `json:"via"`
	Seed           uint64  `json:"seed"`
	Store          string  `json:"store"`
	WritersExit    bool    `json:"writers_exit"`
	Files          int     `json:"files"`
	Bytes          int64   `json:"bytes"`
	FirstByteP50MS float64 `json:"first_byte_p50_ms"`
	FirstByteP99MS float64 `json:"first_byte_p99_ms"`
	FirstByteMaxMS float64 `json:"first_byte_max_ms"`
	LastByteP50MS  float64 `json:"last_byte_p50_ms"`
	LastByteP99MS  float64 `json:"last_byte_p99_ms"`
	WriteP50MS     float64 `json:"write_p50_ms"`
	WriteP99MS     float64 `json:"write_p99_ms"`
	Failed         int     `json:"failed"`
	Wrong          int     `json:"wrong"`
	Example        string  `json:"example,omitempty"` // This is one failure, and a wrong answer if there was any.
	Holds          bool    `json:"holds"`
}

// summarizeHandover needs at least one file.
func summarizeHandover(files []handedFile) HandoverReport {
	r := HandoverReport{Workload: "handover", Files: len(files)}
	var first, last, writes []time.Duration
	for _, f := range files {
		r.Bytes += f.Size
		if f.Failure != "" {
			r.Failed++
			f.FirstByte = handoverTimeout
			f.LastByte = handoverTimeout
			if r.Wrong == 0 {
				r.Example = f.Failure
			}
		}
		if f.Wrong {
			r.Wrong++
		}
		first = append(first, f.FirstByte)
		last = append(last, f.LastByte)
		writes = append(writes, f.Write)
	}
	r.FirstByteP50MS = percentileMS(first, 50)
	r.FirstByteP99MS = percentileMS(first, 99)
	r.FirstByteMaxMS = percentileMS(first, 100)
	r.LastByteP50MS = percentileMS(last, 50)
	r.LastByteP99MS = percentileMS(last, 99)
	r.WriteP50MS = percentileMS(writes, 50)
	r.WriteP99MS = percentileMS(writes, 99)
	r.Holds = r.Wrong == 0 && r.FirstByteP99MS <= float64(handoverGoal.Milliseconds())
	return r
}

func percentileMS(times []time.Duration, percent int) float64 {
	slices.Sort(times)
	rank := (len(times)*percent + 99) / 100
	return round(times[rank-1].Seconds() * 1000)
}

func (r HandoverReport) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "handover via %s: %d files, %d MiB, seed %d, on the %s store\n", r.Via, r.Files, r.Bytes>>20, r.Seed, r.Store)
	fmt.Fprintf(&b, "first byte  p50 %.0f ms, p99 %.0f ms, longest %.0f ms\n", r.FirstByteP50MS, r.FirstByteP99MS, r.FirstByteMaxMS)
	fmt.Fprintf(&b, "last byte   p50 %.0f ms, p99 %.0f ms\n", r.LastByteP50MS, r.LastByteP99MS)
	fmt.Fprintf(&b, "write       p50 %.0f ms, p99 %.0f ms\n", r.WriteP50MS, r.WriteP99MS)
	fmt.Fprintf(&b, "%d failed, %d wrong; holds: %t\n%s", r.Failed, r.Wrong, r.Holds, r.Example)
	return b.String()
}
