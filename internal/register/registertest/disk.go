package registertest

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/register"
)

// Disk is a register's disk in memory. It outlives the processes that use it.
type Disk struct {
	mu      sync.Mutex
	random  *rand.Rand
	image   *Image
	latency time.Duration
	full    bool
	memo    []byte // This is in the memory of the disk's machine.
}

// Image is all that a disk holds.
type Image struct {
	Record  []byte
	Parcels [][]byte
}

// NewDisk returns an empty disk on which a save takes about a millisecond.
func NewDisk(seed uint64) *Disk {
	return &Disk{random: rand.New(rand.NewPCG(seed, 1)), latency: time.Millisecond}
}

// Image returns what the disk holds, for Restore.
func (d *Disk) Image() *Image {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.image
}

// Restore turns the disk back to an image. Nil wipes it.
func (d *Disk) Restore(image *Image) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.image = image
}

// SetLatency sets the mean time of the saves that start from now on.
func (d *Disk) SetLatency(latency time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.latency = latency
}

// SetFull makes saves fail, or work again.
func (d *Disk) SetFull(full bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.full = full
}

// Memo returns what the disk's machine has in its memory, for SetMemo.
func (d *Disk) Memo() []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.memo
}

// SetMemo replaces that. Nil is a restart of the machine.
func (d *Disk) SetMemo(memo []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.memo = memo
}

// Memory gives the machine's memory to a process that dies when alive ends.
func (d *Disk) Memory(alive context.Context) register.Memory { return memory{d, alive} }

type memory struct {
	disk  *Disk
	alive context.Context
}

func (m memory) Read(string) []byte { return m.disk.Memo() }
func (m memory) Close()             {}

func (m memory) Write(_ string, memo []byte) {
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	if m.alive.Err() == nil {
		m.disk.memo = memo
	}
}

// Mount gives the disk to a process that loses power when alive ends.
func (d *Disk) Mount(alive context.Context) register.Disk { return mounted{d, alive} }

type mounted struct {
	*Disk
	alive context.Context
}

func (m mounted) Load() ([]byte, [][]byte, error) {
	image := cmp.Or(m.Image(), new(Image))
	return image.Record, image.Parcels, nil
}

func (m mounted) Close() error { return nil }

// Save lands at a random moment while it runs, so a power cut may come before or after.
func (m mounted) Save(record []byte, parcels ...[]byte) error {
	m.mu.Lock()
	before, after := m.random.Int64N(int64(m.latency)+1), m.random.Int64N(int64(m.latency)+1)
	full := m.full
	m.mu.Unlock()
	if !retry.Sleep(m.alive, time.Duration(before)) {
		return m.alive.Err()
	}
	if full {
		return syscall.ENOSPC
	}
	m.Restore(&Image{record, parcels})
	retry.Sleep(m.alive, time.Duration(after))
	return m.alive.Err()
}
