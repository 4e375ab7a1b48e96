// Package workload makes up the work of a benchmark, and checks every answer to it.
//
// Names, sizes and bytes all follow from a seed, so little is remembered but
// the version at which each write took effect. Every answer carries a version
// too, and the checks rest on three rules:
//
//  1. An answer is no older than any answer that came before it was asked for.
//  2. What an answer shows is exactly the writes up to its version. Only a write
//     that is unanswered, or whose outcome is unknown, may be there or not.
//  3. A directory that others move or delete leaves its place at one version,
//     and all answers about that place agree on which.
//
// A workload keeps to one directory, named after its seed, so that several can share a tree.
package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/load"
)

// Names lists the workloads.
var Names = []string{
	"lab", "lookups", "bigdir", "cold", "moves", "writes", "scattered", "longnames", "churn", "history", "find",
}

// Client is what a workload needs of a connection. A read is at the named
// version, or linearizable if there is none.
// The version is that of the answer, and comes with a refusal too.
type Client interface {
	Write(ctx context.Context, ops ...*api.Op) (version uint64, err error)
	Upload(ctx context.Context, path string, body []byte) (version uint64, err error)
	Stat(ctx context.Context, path string) (entry *api.Entry, version uint64, err error)
	// Read returns the first length bytes of a file, or all of it if length is 0.
	Read(ctx context.Context, path, at string, length int) (data []byte, version uint64, err error)
	List(ctx context.Context, path, at string, recursive bool, each func(*api.Entry)) (version uint64, err error)
	// WithUnfinished returns a client whose Read does not refuse an unfinished file.
	WithUnfinished() Client
}

// Config sizes a workload. Zero sizes are those of the contract.
type Config struct {
	Seed    uint64
	Workers int
	Share   Share // Only the variations of lab can be shared.
	Via     Via   // Only lab and lookups have another way than the SDK, which is the default.
	// Entries is what the workload starts with: the inputs of lab and lookups,
	// the directory of bigdir, the tree of cold.
	Entries  uint64
	LargeRun int    // files in the runs of the busiest project
	BigRun   int    // files in one more finished run, which analysts favour
	Preload  uint64 // further entries that nobody touches
	// HoldVersion names the version that lab or lookups starts with, and has the audit read all of its runs back.
	HoldVersion bool
	// NoArchive says that the store may lack the objects that files refer to, as any but the fake
	// store does. The audit then compares the names of those objects, and does not read them.
	NoArchive bool
}

// Action is one operation of an analyst.
type Action struct {
	Name    string
	Files   int64 // in the run acted on
	Took    time.Duration
	Outcome load.Outcome
}

// Analyst does one second's work.
type Analyst func(context.Context)

// job is what differs between workloads.
type job interface {
	prepare(ctx context.Context, s session) error
	worker(i int, s session) load.Worker
	// parts is called once all work has ended.
	parts() []part
}

// analysed is a job that has analysts.
type analysed interface {
	analysts(dial func() session, note func(Action)) []Analyst
	// releaseNames checks and releases the names that are left when the work has
	// ended. It returns the number of files whose bytes it compared.
	releaseNames(context.Context, session) (int, error)
}

// Workload is one seeded workload and all that is known of its directory.
// Call Prepare, run its workers and analysts, and when they have ended call Audit.
type Workload struct {
	root    string
	checker checker
	job     job
	ballast *inputSet
	share   Share

	noArchive   bool
	probeRounds atomic.Uint64
}

// New makes the named workload.
func New(name string, c Config) (*Workload, error) {
	c.Via = cmp.Or(c.Via, ViaSDK)
	if c.Via != ViaSDK && name != "lab" && name != "lookups" {
		return nil, api.Errorf(api.Code_INVALID, "", "only lab and lookups run via %s", c.Via)
	}
	if c.Via == ViaGhost {
		c.Via = ViaMount
	}
	key := derive(c.Seed, uint64(slices.Index(Names, name)))
	w := &Workload{root: fmt.Sprintf("/%s-%d", name, c.Seed), noArchive: c.NoArchive, share: c.Share}
	if name == "find" {
		c.Preload = cmp.Or(c.Preload, findEntries)
	}
	if c.Preload > 0 {
		w.ballast = &inputSet{root: c.Share.own(w.root + "/archive"), key: derive(key, 0), files: c.Preload}
	}
	switch name {
	case "lab", "history", "find":
		l := newLab(w.root, key, c, 0.5)
		l.hasHistorians = name == "history"
		if name == "find" {
			l.searched = w.ballast
		}
		w.job = l
	case "writes":
		w.job = newLab(w.root, key, c, 0.9)
	case "scattered":
		w.job = newScattered(w.root, key, c)
	case "longnames":
		w.job = newLongnames(w.root, key, c)
	case "churn":
		w.job = newChurn(w.root, key, c)
	case "lookups":
		w.job = newLab(w.root, key, c, 0.1)
	case "bigdir":
		w.job = newBigdir(w.root, key, c)
	case "cold":
		w.job = newCold(w.root, key, c)
	case "moves":
		w.job = newMoves(w.root, key, c)
	default:
		return nil, api.Errorf(api.Code_INVALID, "", "no workload is called %q: choose from %v", name, Names)
	}
	if _, isLab := w.job.(*lab); !isLab && c.Share.Count > 1 {
		return nil, api.Errorf(api.Code_INVALID, "", "%s cannot be shared: give each run a seed of its own", name)
	}
	return w, nil
}

// Root is the directory that the workload keeps to.
func (w *Workload) Root() string { return w.root }

// Prepare loads what the workload starts with.
func (w *Workload) Prepare(ctx context.Context, c Client) error {
	s := session{client: c, checker: &w.checker}
	claim := &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: w.probeRoot()}}}
	if _, err := s.load(ctx, []*api.Op{mkdirAll(w.root), claim}); err != nil {
		return fmt.Errorf("each run on a tree needs a seed of its own: %w", err)
	}
	if w.ballast != nil {
		if err := w.ballast.fill(ctx, s); err != nil {
			return err
		}
	}
	return w.job.prepare(ctx, s)
}

// Worker makes worker i, which has c to itself.
func (w *Workload) Worker(i int, c Client) load.Worker {
	return w.job.worker(i, session{client: c, checker: &w.checker})
}

// FrontendWorker is Worker, for a workload that runs via a mount or S3.
func (w *Workload) FrontendWorker(i int, f Frontend) load.Worker {
	return w.job.worker(i, session{frontend: f, checker: &w.checker})
}

// Analysts makes the analysts, if the workload has any. They call note concurrently.
func (w *Workload) Analysts(dial func() Client, note func(Action)) []Analyst {
	l, ok := w.job.(analysed)
	if !ok {
		return nil
	}
	return l.analysts(func() session { return session{client: dial(), checker: &w.checker} }, note)
}

// LargestRun is the most files that workers have written into one run.
func (w *Workload) LargestRun() int64 {
	if l, ok := w.job.(*lab); ok {
		return int64(l.largestRun.Load())
	}
	return 0
}

// Wrong returns the number of wrong answers so far, and describes the first few.
func (w *Workload) Wrong() (int64, []string) { return w.checker.findings() }
