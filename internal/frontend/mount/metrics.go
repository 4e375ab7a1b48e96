//go:build linux

package mount

import (
	"net/http"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/sdk/write"
)

// failures counts the requests that have failed, by their errno.
type failures [256]atomic.Uint64

func (f *failures) add(errno syscall.Errno) { f[uint8(errno)].Add(1) }

// HasFailedCalls reports whether any system call has failed for want of an answer, or of sound data.
func (m *Mount) HasFailedCalls() bool {
	f := &m.fs.failures
	return f[syscall.EIO].Load()+f[syscall.EHOSTDOWN].Load()+f[syscall.ETIMEDOUT].Load() > 0
}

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
	for errno := range c.failures {
		if count := c.failures[errno].Load(); count > 0 {
			labels := prometheus.Labels{"errno": unix.ErrnoName(syscall.Errno(errno))}
			tell(prometheus.CounterValue, "errors_total", "Requests of the kernel that failed.", count, labels)
		}
	}
}
