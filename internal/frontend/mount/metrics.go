//go:build linux

package mount

import (
	"errors"
	"net/http"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// failures counts the requests that have failed.
type failures struct {
	byErrno [256]atomic.Uint64
	untrue  atomic.Bool // A request's error has said nothing about the tree.
}

func (f *failures) add(err error, errno syscall.Errno) {
	f.byErrno[uint8(errno)].Add(1)
	if !isTrueAnswer(err, errno) {
		f.untrue.Store(true)
	}
}

// isTrueAnswer reports whether a pinned mount's error tells what its version holds, or what the caller may do there.
func isTrueAnswer(err error, errno syscall.Errno) bool {
	if errors.Is(err, api.Code_DENIED) {
		return api.IsBeyondGrants(err)
	}
	switch errno {
	case syscall.EIO, syscall.EHOSTDOWN, syscall.ETIMEDOUT, syscall.ESTALE, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOSPC:
		return false
	}
	return !errors.Is(err, api.Code_NEEDS_UPGRADE) && !errors.Is(err, api.Code_BUSY)
}

// HasFailedCalls reports whether any system call to a pinned mount has gone without a true answer.
func (m *Mount) HasFailedCalls() bool { return m.fs.failures.untrue.Load() }

// Metrics returns a handler for Prometheus. It waits for no server, and tells no file's name.
func (m *Mount) Metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{m.fs}, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
}

type collector struct{ *fileSystem }

// Describe says nothing, which leaves the collector free to add a series for each errno as it occurs.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	tell := func(kind prometheus.ValueType, name, help string, value uint64, labels prometheus.Labels) {
		description := prometheus.NewDesc("coppice_mount_"+name, help, nil, labels)
		out <- prometheus.MustNewConstMetric(description, kind, float64(value))
	}
	gauge := func(name, help string, value int) { tell(prometheus.GaugeValue, name, help, uint64(value), nil) }
	counter := func(name, help string, value uint64) { tell(prometheus.CounterValue, name, help, value, nil) }

	var nodes, handles, unsaved int
	files := c.files.allFiles()
	c.table.locked(func() {
		nodes, handles = len(c.table.nodes), len(c.table.handles)
		for _, file := range files {
			if file.unsaved != nil {
				unsaved++
			}
		}
	})
	gauge("nodes", "Files and directories that the kernel knows of.", nodes)
	gauge("open_files", "Opens of files that have not been closed.", handles)
	gauge("unsaved_files", "Files with writes that are not saved yet.", unsaved)
	if !c.ReadOnly {
		if kept, err := write.Report(c.files.keeper.dir); err == nil {
			gauge("kept_saves", "Saves that have failed, and are kept in the spool.", int(kept.Count))
		}
	}

	traffic := c.files.writes.Store.Traffic()
	counter("store_read_bytes_total", "Bytes of large files that were fetched from the store.", traffic.Read)
	counter("store_written_bytes_total", "Bytes of large files that were stored.", traffic.Written)
	counter("store_failures_total", "Attempts to fetch or store a part of a file that failed.", traffic.Failures)
	for errno := range c.failures.byErrno {
		if count := c.failures.byErrno[errno].Load(); count > 0 {
			labels := prometheus.Labels{"errno": unix.ErrnoName(syscall.Errno(errno))}
			tell(prometheus.CounterValue, "errors_total", "Requests of the kernel that failed.", count, labels)
		}
	}
}
