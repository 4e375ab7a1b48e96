package age

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const (
	// An audit checks the totals of every kept version, but reads only about so many batches of each.
	auditedBatches = 256
	parallelAudits = 32
	// restartTimeout is far more than a start needs, which does not grow with the tree.
	restartTimeout = 10 * time.Minute
)

// Report is the end of a run whose audit has passed.
type Report struct {
	Seed         uint64  `json:"seed"`
	FilesWritten int     `json:"files_written"`
	KeptChunks   int64   `json:"kept_chunks"` // These are in the tree, or in the version that ends a day.
	RestartS     float64 `json:"restart_s"`   // from killing all servers to the next acknowledged write
	FullS        float64 `json:"full_collection_s"`
	FullFreedMiB float64 `json:"full_collection_freed_mib"`
	FullChunks   uint64  `json:"full_collection_dead_chunks"`
}

func (r *Report) String() string {
	return fmt.Sprintf("seed %d: %d files were written, and the audit passed\nall servers killed: a write after %.1f s\na collection with an audit of the counts: %.1f s; it freed %.0f MiB and %d chunks",
		r.Seed, r.FilesWritten, r.RestartS, r.FullS, r.FullFreedMiB, r.FullChunks)
}

func (r *run) finish(ctx context.Context) (*Report, error) {
	report := &Report{Seed: r.Seed, FilesWritten: len(r.leases) * r.files, KeptChunks: r.keptChunks()}
	began := time.Now()
	if err := r.restart(ctx); err != nil {
		return nil, fmt.Errorf("restart: %w", err)
	}
	report.RestartS = round(time.Since(began).Seconds())

	began = time.Now()
	full, err := r.collect(ctx)
	if err != nil {
		return nil, fmt.Errorf("full collection: %w", err)
	}
	report.FullS = round(time.Since(began).Seconds())
	report.FullFreedMiB = mib(int64(full.GetDeletedBytes()) - int64(full.GetCopiedBytes()))
	report.FullChunks = full.GetDeadChunks()

	if err := r.audit(ctx); err != nil {
		return nil, fmt.Errorf("audit: %w", err)
	}
	return report, nil
}

func (r *run) keptChunks() (count int64) {
	for batch := range r.leases {
		for file := range r.files {
			if r.isKept(batch, file) {
				count += int64(r.chunksOf(file))
			}
		}
	}
	return count
}

func (r *run) restart(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	if err := r.cluster.Restart(ctx); err != nil {
		return err
	}
	_, err := r.clients[0].Mkdir(ctx, "/restarted", client.MkdirOptions{})
	return err
}

func (r *run) collect(ctx context.Context) (last *api.Collection, err error) {
	err = r.clients[0].Call(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		stream, err := api.NewAdminClient(conn).Collect(ctx, &api.CollectRequest{Audit: true})
		if err != nil {
			return err
		}
		for last.GetStep() != "done" {
			last, err = stream.Recv()
			if err != nil {
				return err
			}
		}
		return nil
	})
	return last, err
}

// audit compares the tree, and the version that ends each day, with the calendar.
func (r *run) audit(ctx context.Context) error {
	c := r.clients[0]
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(parallelAudits)
	// Sample reads some of the batches from the first on, as they were after an hour.
	sample := func(view client.View, hour, first int) {
		end := (hour + 1) * r.perHour
		for batch := end - 1; batch >= first; batch -= (end-first)/auditedBatches + 1 {
			g.Go(func() error { return r.auditBatch(ctx, view, hour, batch) })
		}
	}
	var lasting []totals // These are the files of each earlier day that stay until their runs are old.
	for day := range r.Days {
		hour := day*24 + 23
		want := r.totalsOf(day, hour)
		for _, t := range lasting[max(0, day+1-r.KeepDays):] {
			want.files += t.files
			want.bytes += t.bytes
		}
		lasting = append(lasting, r.totalsOf(day, hour+24))
		if day < r.Days-r.KeepDays { // Its version has been released.
			continue
		}
		named := c.AtName(versionName(hour))
		g.Go(func() error { return auditTotals(ctx, named, hour, want) })
		sample(named, hour, day*24*r.perHour)
		if day == r.Days-1 {
			g.Go(func() error { return auditTotals(ctx, c.View, hour, want) })
			sample(c.View, hour, 0)
		}
	}
	return g.Wait()
}

type totals struct{ files, bytes uint64 }

// totalsOf counts those of a day's files that are still there after an hour.
func (r *run) totalsOf(day, hour int) (t totals) {
	for batch := day * 24 * r.perHour; batch < (day+1)*24*r.perHour; batch++ {
		for file := range r.files {
			if r.deletedIn(batch, file) > hour {
				t.files++
				t.bytes += r.size(batch, file)
			}
		}
	}
	return t
}

func auditTotals(ctx context.Context, view client.View, hour int, want totals) error {
	top, err := view.Stat(ctx, root)
	if err != nil {
		return err
	}
	if top.GetFiles() != want.files || top.GetSize() != want.bytes {
		return fmt.Errorf("after hour %d there are %d files of %d bytes, and should be %d of %d", hour, top.GetFiles(), top.GetSize(), want.files, want.bytes)
	}
	return nil
}

// auditBatch checks a batch's names and sizes, one of its small bodies, and that all its chunks are in the bucket.
func (r *run) auditBatch(ctx context.Context, view client.View, hour, batch int) error {
	var want, got []string
	var large []int
	for file := range r.files {
		if r.deletedIn(batch, file) <= hour {
			continue
		}
		want = append(want, fmt.Sprint(r.name(batch, file), " ", r.size(batch, file)))
		if isLarge(file) {
			large = append(large, file)
		}
	}
	if len(want) == 0 {
		return nil // Its run was deleted, which the totals show.
	}
	dir := r.dir(batch, hour)
	for info, err := range view.List(ctx, dir, client.ListOptions{}) {
		if err != nil {
			return err
		}
		got = append(got, fmt.Sprint(info.GetName(), " ", info.GetSize()))
	}
	if !slices.Equal(got, want) {
		return fmt.Errorf("after hour %d, %s holds %q, and should hold %q", hour, dir, got, want)
	}
	const small = 5 // It is no scratch file, so it lasts as long as its run.
	body, _, err := view.ReadFile(ctx, dir+"/"+r.name(batch, small))
	if err != nil {
		return err
	}
	if !bytes.Equal(body, r.body(batch, small)) {
		return fmt.Errorf("after hour %d, %s/%s has the wrong bytes", hour, dir, r.name(batch, small))
	}
	absent, err := r.cluster.Store.Absent(ctx, r.chunkKeys(batch, large))
	if err != nil {
		return err
	}
	if len(absent) > 0 {
		return fmt.Errorf("%d chunks that %s needed after hour %d are not in the bucket, such as %s", len(absent), dir, hour, absent[0])
	}
	return nil
}
