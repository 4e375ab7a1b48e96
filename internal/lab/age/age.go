// Package age is the workload of `coppice bench age`: the lab's days, speeded up, through ordinary writes.
//
// An hour's batches are spread over the hour. When all are answered, one more write moves and deletes runs, and names
// a version. So the calendar alone says what each version holds, and which chunks must be in the bucket.
package age

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

const (
	parallelBatches = 96
	// An hour's batches start within this share of it, which leaves time for their answers.
	busyShare = 0.7
	// A write lease that is used must outlast a stall. One that is abandoned should end within the speeded-up hour.
	leaseSeconds, abandonedLeaseSeconds = 600, 1
	// hourTimeout is how far an hour may overrun before the cluster counts as stuck.
	hourTimeout = 10 * time.Minute
)

// Config describes a run.
type Config struct {
	Scale    float64 // This is the share of the lab's 30 million files that a day has.
	Days     int
	KeepDays int           // Runs, and the versions that end days, are deleted at this age.
	Day      time.Duration // A day lasts at least this long. It must be the servers' history too.
	Trash    time.Duration // This must be the servers' setting.
	Seed     uint64
	Each     func(Day) // It is called for each day, in order.
}

// Check returns an error if the run makes no sense.
func (c Config) Check() error {
	if !(c.Scale > 0 && c.Scale <= 100) || c.Days < 1 || c.Day < time.Second || c.Trash < c.Day {
		return api.Errorf(api.Code_INVALID, "", "a run needs a scale above 0 and up to 100, a day or more of at least 1s, and trash kept for a day or more")
	}
	if c.KeepDays < 2 || c.KeepDays > 1e6 {
		return api.Errorf(api.Code_INVALID, "", "runs must be kept for 2 days or more, and up to a million")
	}
	return nil
}

// Cluster is what a run needs of a cluster, whose tree must be empty.
type Cluster struct {
	Client client.Config
	Store  fakestore.Control
	Prefix string // This starts all the tree's keys in the bucket.
	// Restart kills all servers, and starts them again.
	Restart func(context.Context) error
	// AddServer starts a server with nothing cached, and says how to reach it alone.
	AddServer func(context.Context) (_ client.Config, remove func(), _ error)
}

type run struct {
	Config
	calendar
	cluster Cluster
	clients []*client.Client // There is one for each server.
	layout  block.Layout
	// leases has the version that granted each batch's write leases.
	leases []uint64
	gauges gauges
	// measuring is the measurement of the day before, which goes on beside the load.
	measuring errgroup.Group

	mu     sync.Mutex
	chunks chunkAccount
}

// Run ages the tree, restarts the servers, has the collector audit its counts, and audits the tree.
func Run(ctx context.Context, config Config, cluster Cluster) (*Report, error) {
	r := newRun(config, cluster)
	defer r.close()
	return r.run(ctx)
}

func newRun(config Config, cluster Cluster) *run {
	return &run{Config: config, calendar: newCalendar(config), cluster: cluster}
}

func (r *run) close() {
	for _, c := range r.clients {
		_ = c.Close() // It never fails.
	}
}

func (r *run) run(ctx context.Context) (*Report, error) {
	if err := r.connect(ctx); err != nil {
		return nil, err
	}
	if err := r.live(ctx); err != nil {
		return nil, err
	}
	return r.finish(ctx)
}

func (r *run) connect(ctx context.Context) error {
	for i := range r.cluster.Client.Servers {
		config := r.cluster.Client
		config.Servers = slices.Concat(config.Servers[i:], config.Servers[:i])
		config.InOrder = true
		c, err := client.Dial(ctx, config)
		if err != nil {
			return err
		}
		r.clients = append(r.clients, c)
	}
	if _, err := r.clients[0].Mkdir(ctx, root, client.MkdirOptions{}); err != nil {
		return err
	}
	// The keys of chunks hold the tree's id, as those of commits do.
	logs := r.cluster.Prefix + block.AllLogs
	commits, err := r.cluster.Store.Objects(ctx, logs)
	if err != nil {
		return err
	}
	if len(commits) == 0 {
		return fmt.Errorf("the store has nothing under %s", logs)
	}
	id, _, _ := strings.Cut(strings.TrimPrefix(commits[0].Key, logs), "/")
	r.layout = block.Layout(id)
	return nil
}

// live runs all the days.
func (r *run) live(ctx context.Context) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.gauges.reset()
	watching.Go(func() { r.gauges.watch(ctx, r.cluster.Client) })
	for day := range r.Days {
		if err := r.liveDay(ctx, day); err != nil {
			cancel()
			_ = r.measuring.Wait() // The first error says more.
			return err
		}
	}
	return r.measuring.Wait()
}

func (r *run) liveDay(ctx context.Context, day int) error {
	began := time.Now()
	for hour := day * 24; hour < (day+1)*24; hour++ {
		due := began.Add(time.Duration(hour%24) * r.Day / 24)
		if err := r.liveHour(ctx, hour, due); err != nil {
			return fmt.Errorf("day %d, hour %d: %w", day+1, hour%24, err)
		}
	}
	if !retry.Sleep(ctx, time.Until(began.Add(r.Day))) {
		return ctx.Err()
	}
	d := r.gauges.take()
	d.Day = day + 1
	d.Seconds = round(time.Since(began).Seconds())
	if err := r.measuring.Wait(); err != nil {
		return err
	}
	r.measuring.Go(func() error { return r.measure(ctx, d) })
	return nil
}

func (r *run) liveHour(ctx context.Context, hour int, due time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, r.Day/24+hourTimeout)
	defer cancel()
	r.leases = append(r.leases, make([]uint64, r.perHour)...)
	gap := time.Duration(busyShare * float64(r.Day/24) / float64(r.perHour))
	g, writing := errgroup.WithContext(ctx)
	g.SetLimit(parallelBatches)
	for i := range r.perHour {
		retry.Sleep(writing, time.Until(due.Add(time.Duration(i)*gap))) // If it is cut short, so are the writes.
		batch := hour*r.perHour + i
		g.Go(func() error { return r.writeBatch(writing, batch) })
		if hour > 0 {
			g.Go(func() error { return r.deleteScratch(writing, batch-r.perHour) })
		}
	}
	if err := g.Wait(); err != nil {
		return err
	}
	if err := r.analyse(ctx, hour); err != nil {
		return err
	}
	r.noteDeleted(hour)
	return nil
}

func (r *run) clientFor(batch int) *client.Client { return r.clients[batch%len(r.clients)] }

// upload takes a write lease for each large file, as the SDK does, and gives the store the keys of the chunks.
func (r *run) upload(ctx context.Context, batch int) error {
	var files []int
	tx := r.clientFor(batch).Begin()
	for file := range r.files + r.abandoned(batch) {
		take := &api.TakeLease{Nonce: r.nonce(batch, file), Seconds: leaseSeconds}
		if file >= r.files {
			take.Seconds = abandonedLeaseSeconds
		} else if !isLarge(file) {
			continue
		}
		files = append(files, file)
		tx.Add(&api.Op{Op: &api.Op_TakeLease{TakeLease: take}})
	}
	version, err := tx.Commit(ctx)
	if err != nil {
		return err
	}
	r.leases[batch] = version
	keys := r.chunkKeys(batch, files)
	if err := r.cluster.Store.AddHollow(ctx, keys); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chunks.uploaded += int64(len(keys))
	r.chunks.freeAfter(abandonedLeaseSeconds*time.Second+r.Day, r.abandoned(batch))
	return nil
}

func (r *run) chunkKeys(batch int, files []int) (keys []string) {
	for _, file := range files {
		lease := block.WriteLease{Number: r.leases[batch], Nonce: r.nonce(batch, file)}
		for chunk := range r.chunksOf(file) {
			keys = append(keys, r.cluster.Prefix+r.layout.Chunk(lease, r.chunkHash(batch, file, chunk)))
		}
	}
	return keys
}

func (r *run) writeBatch(ctx context.Context, batch int) error {
	if err := r.upload(ctx, batch); err != nil {
		return err
	}
	c := r.clientFor(batch)
	dir := r.dir(batch, r.hourOf(batch))
	tx := c.Begin().Mkdir(dir, client.MkdirOptions{Parents: true})
	for file := range r.files {
		to := dir + "/" + r.name(batch, file)
		if isLarge(file) {
			upload := &api.Upload{WriteLease: &api.Lease{Version: r.leases[batch], Nonce: r.nonce(batch, file)}}
			index := r.digest(batch, -1-file)
			for chunk := range r.chunksOf(file) {
				hash := r.chunkHash(batch, file, chunk)
				upload.Chunks = append(upload.Chunks, &api.Chunk{Sha256: hash[:], Size: chunkSize, IndexSha256: index[:]})
			}
			tx.Add(&api.Op{Op: &api.Op_Put{Put: &api.Put{Path: to, Content: &api.Put_Upload{Upload: upload}}}})
		} else if !isSolo(file) {
			tx.Put(to, r.body(batch, file), client.PutOptions{})
		}
	}
	if err := r.gauges.commit(ctx, tx); err != nil {
		return err
	}
	var g errgroup.Group
	for file := range r.files {
		if isSolo(file) {
			g.Go(func() error {
				return r.gauges.commit(ctx, c.Fork().Begin().Put(dir+"/"+r.name(batch, file), r.body(batch, file), client.PutOptions{}))
			})
		}
	}
	return g.Wait()
}

func (r *run) deleteScratch(ctx context.Context, batch int) error {
	dir := r.dir(batch, r.hourOf(batch))
	tx := r.clientFor(batch).Begin()
	for file := range r.files {
		if isScratch(file) {
			tx.Remove(dir+"/"+r.name(batch, file), client.RemoveOptions{})
		}
	}
	return r.gauges.commit(ctx, tx)
}

// analyse ends an hour.
func (r *run) analyse(ctx context.Context, hour int) error {
	tx := r.clients[0].Begin()
	for _, run := range r.runs(hour - moveAfter) {
		to := r.runPath(run, hour)
		tx.Mkdir(path.Dir(to), client.MkdirOptions{Parents: true})
		tx.Move(r.runPath(run, hour-1), to, client.MoveOptions{})
	}
	for _, run := range r.runs(hour - deleteAfter) {
		if isDoomed(run) {
			tx.RemoveAll(r.runPath(run, hour), client.Guarded{Force: true})
		}
	}
	for _, run := range r.runs(hour - 24*r.KeepDays) {
		if !isDoomed(run) {
			tx.RemoveAll(r.runPath(run, hour), client.Guarded{Force: true})
		}
	}
	if hour > moveAfter { // A run is cloned, and the clone is changed at its deepest. It lasts a day.
		batch := r.lastingBatch(hour - moveAfter - 1)
		from, to := r.runPath(r.runOf(batch), hour), fmt.Sprint(clones, "/", hour)
		tx.Mkdir(clones, client.MkdirOptions{Parents: true})
		tx.Copy(from, to, client.CopyOptions{})
		tx.Put(to+strings.TrimPrefix(r.dir(batch, hour), from)+"/notes", nil, client.PutOptions{})
	}
	if old := hour - 24; old > moveAfter {
		tx.RemoveAll(fmt.Sprint(clones, "/", old), client.Guarded{Force: true})
	}
	tx.NameVersion(versionName(hour), 0)
	if old := hour - 24*r.KeepDays; old >= 0 && old%24 == 23 {
		tx.ReleaseVersion(versionName(old))
	}
	if old := hour - 24; old >= 0 && old%24 != 23 {
		tx.ReleaseVersion(versionName(old))
	}
	return r.gauges.commit(ctx, tx)
}

// noteDeleted accounts for the chunks that an hour has put in the trash. A daily version may keep them for longer than that does.
func (r *run) noteDeleted(hour int) {
	waits := map[time.Duration]int{}
	for _, written := range []int{hour - 1, hour - deleteAfter, hour - 24*r.KeepDays} {
		for batch := max(0, written) * r.perHour; batch < (written+1)*r.perHour; batch++ {
			for file := range r.files {
				if r.deletedIn(batch, file) == hour && !r.isKept(batch, file) {
					held := time.Duration(r.releasedIn(batch, file)-hour) * r.Day / 24
					waits[max(r.Trash, held)] += r.chunksOf(file)
				}
			}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for wait, chunks := range waits {
		r.chunks.freeAfter(wait, chunks)
	}
}
