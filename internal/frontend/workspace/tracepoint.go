//go:build linux

package workspace

// This file listens to one of Linux's tracepoints, as perf_event_open(2) describes it. That stops no process,
// and is no obstacle to a debugger.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ringPages is the room for the events of one CPU that are yet to be read. Linux drops what does not fit.
const ringPages = 16

// eventFormat is what tracefs says of a tracepoint.
type eventFormat string

func readEventFormat(name string) (eventFormat, error) {
	path := "/events/" + name + "/format"
	text, err := os.ReadFile("/sys/kernel/tracing" + path)
	if !errors.Is(err, fs.ErrNotExist) {
		return eventFormat(text), err
	}
	tracefs, err := unix.Fsopen("tracefs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return "", os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(tracefs)
	if err := unix.FsconfigCreate(tracefs); err != nil {
		return "", os.NewSyscallError("fsconfig", err)
	}
	top, err := unix.Fsmount(tracefs, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY)
	if err != nil {
		return "", os.NewSyscallError("fsmount", err)
	}
	defer unix.Close(top)
	text, err = os.ReadFile(fmt.Sprint("/proc/self/fd/", top, path))
	return eventFormat(text), err
}

// numberAfter returns the number that follows a pattern, or 0.
func (f eventFormat) numberAfter(pattern string) int {
	match := regexp.MustCompile(pattern + `(\d+)`).FindStringSubmatch(string(f))
	if match == nil {
		return 0
	}
	n, _ := strconv.Atoi(match[1])
	return n
}

func (f eventFormat) offsetOf(field string) int { return f.numberAfter(" " + field + `;\s+offset:`) }

// event is one pass of a process through a tracepoint.
type event struct {
	pid    int
	fields []byte
}

func (e event) intAt(offset int) int { return int(binary.NativeEndian.Uint32(e.fields[offset:])) }

// tracepoint has a mapped ring of events for each CPU.
type tracepoint struct{ rings [][]byte }

// scope says whose events are recorded. It is the argument pid of perf_event_open.
type scope int

const (
	ofDescendants scope = 0 // Those are the programs that this thread starts from now on, and their descendants.
	ofAll         scope = -1
)

func openTracepoint(format eventFormat, filter string, of scope) (*tracepoint, error) {
	const prefix = "/sys/devices/system/cpu/cpu"
	cpus, _ := filepath.Glob(prefix + "[0-9]*")
	if len(cpus) == 0 {
		return nil, errors.New("sysfs lists no CPU")
	}
	attributes := unix.PerfEventAttr{
		Type: unix.PERF_TYPE_TRACEPOINT, Config: uint64(format.numberAfter("ID: ")),
		Sample: 1, Sample_type: unix.PERF_SAMPLE_TID | unix.PERF_SAMPLE_RAW,
		Bits: unix.PerfBitDisabled,
	}
	if of == ofDescendants {
		attributes.Bits |= unix.PerfBitInherit | unix.PerfBitEnableOnExec
	}
	t := new(tracepoint)
	for _, path := range cpus {
		cpu, _ := strconv.Atoi(strings.TrimPrefix(path, prefix))
		ring, err := openRing(&attributes, of, cpu, filter)
		if errors.Is(err, unix.ENODEV) { // The CPU is offline.
			continue
		}
		if err != nil {
			t.close()
			return nil, err
		}
		t.rings = append(t.rings, ring)
	}
	return t, nil
}

func openRing(attributes *unix.PerfEventAttr, of scope, cpu int, filter string) ([]byte, error) {
	fd, err := unix.PerfEventOpen(attributes, int(of), cpu, -1, unix.PERF_FLAG_FD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("perf_event_open", err)
	}
	defer unix.Close(fd) // The mapping keeps it open.
	if err := unix.IoctlSetString(fd, unix.PERF_EVENT_IOC_SET_FILTER, filter); err != nil {
		return nil, os.NewSyscallError("ioctl", err)
	}
	if of == ofAll {
		if err := unix.IoctlSetInt(fd, unix.PERF_EVENT_IOC_ENABLE, 0); err != nil {
			return nil, os.NewSyscallError("ioctl", err)
		}
	}
	return unix.Mmap(fd, 0, (1+ringPages)*os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// read returns the events since the last call.
func (t *tracepoint) read() (events []event) {
	const sizeAt, pidAt, fieldsAt = 6, 8, 20 // A record begins with its type.
	for _, ring := range t.rings {
		control, data := (*unix.PerfEventMmapPage)(unsafe.Pointer(&ring[0])), ring[os.Getpagesize():]
		head, tail := atomic.LoadUint64(&control.Data_head), control.Data_tail
		if head == tail {
			continue
		}
		start := tail % uint64(len(data))
		records := slices.Concat(data[start:], data[:start])[:head-tail]
		atomic.StoreUint64(&control.Data_tail, head)
		for len(records) > 0 {
			size := binary.NativeEndian.Uint16(records[sizeAt:])
			if binary.NativeEndian.Uint32(records) == unix.PERF_RECORD_SAMPLE {
				events = append(events, event{int(binary.NativeEndian.Uint32(records[pidAt:])), records[fieldsAt:size]})
			}
			records = records[size:]
		}
	}
	return events
}

func (t *tracepoint) close() {
	for _, ring := range t.rings {
		_ = unix.Munmap(ring) // It is a mapping.
	}
}
