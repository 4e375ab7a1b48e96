package age

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
)

const (
	filesPerDay = 30_000_000
	// The kinds of file repeat with this period, so a batch is a multiple of it.
	period   = 30
	maxBatch = 17 * period
	// An hour has so many runs. Each is moved, and one in doomedOneIn is deleted, so many hours after it was written.
	runsPerHour, doomedOneIn = 8, 10
	moveAfter, deleteAfter   = 3, 6
	projects                 = 20
	never                    = math.MaxInt

	root      = "/age"
	clones    = "/clones"
	chunkSize = 4 << 20
	// A file that is written slowly has so many chunks, since each timed save cuts one.
	slowChunks = 16
)

// calendar says what is written and deleted when. All of it follows from the seed, so an audit needs no record of the files.
// Time is in hours from 0, and a batch is one task's directory.
type calendar struct {
	seed     uint64
	files    int // in a batch
	perHour  int // batches
	days     int // The run lasts so many days.
	keepDays int // A run, and the version that ends a day, is kept for so many days.
}

func newCalendar(config Config) calendar {
	hourly := config.Scale * filesPerDay / 24
	batches := math.Ceil(hourly / maxBatch)
	return calendar{
		seed: config.Seed, days: config.Days, keepDays: config.KeepDays,
		perHour: int(batches), files: max(1, int(math.Round(hourly/batches/period))) * period,
	}
}

func isLarge(file int) bool   { return file%2 == 0 }
func isSolo(file int) bool    { return file%period == 1 } // A client lives only to write it.
func isScratch(file int) bool { return file%3 == 0 }      // It is deleted in the next hour.
func isDoomed(run int) bool   { return run%doomedOneIn == 0 }

// chunksOf returns how many chunks a file has. The uploads that are abandoned are numbered after a batch's files.
func (c calendar) chunksOf(file int) int {
	switch {
	case file < c.files && file%period == 2:
		return slowChunks
	case file >= c.files || isLarge(file):
		return 1
	}
	return 0
}

func (c calendar) hourOf(batch int) int { return batch / c.perHour }
func (c calendar) runOf(batch int) int {
	return c.hourOf(batch)*runsPerHour + batch%c.perHour%runsPerHour
}

// runs returns the runs that an hour writes.
func (c calendar) runs(hour int) (runs []int) {
	for i := 0; hour >= 0 && i < min(runsPerHour, c.perHour); i++ {
		runs = append(runs, hour*runsPerHour+i)
	}
	return runs
}

// deletedIn returns the hour in which a file leaves the tree.
func (c calendar) deletedIn(batch, file int) int {
	if isScratch(file) {
		return c.hourOf(batch) + 1
	}
	if isDoomed(c.runOf(batch)) {
		return c.hourOf(batch) + deleteAfter
	}
	return c.hourOf(batch) + 24*c.keepDays
}

// releasedIn returns the hour from which a file is neither in the tree nor in a kept version that ends a day.
func (c calendar) releasedIn(batch, file int) int {
	deleted := c.deletedIn(batch, file)
	if deleted/24 == c.hourOf(batch)/24 {
		return deleted
	}
	return (deleted/24+c.keepDays)*24 - 1
}

// isKept reports whether that has yet to happen when the run ends.
func (c calendar) isKept(batch, file int) bool { return c.releasedIn(batch, file) >= 24*c.days }

// lastingBatch returns the first batch of an hour, or of the next, that stays for as long as any does.
func (c calendar) lastingBatch(hour int) int {
	if isDoomed(hour * runsPerHour) {
		hour++
	}
	return hour * c.perHour
}

// abandoned returns how many uploads are given up beside a batch, which is 1% over time.
func (c calendar) abandoned(batch int) int { return (batch+1)*c.files/200 - batch*c.files/200 }

// runPath returns where a run is at the end of an hour.
func (c calendar) runPath(run, hour int) string {
	written := run / runsPerHour
	if hour < written+moveAfter {
		return fmt.Sprintf("%s/project%02d/active/runs/run%07d", root, run%projects, run)
	}
	return fmt.Sprintf("%s/project%02d/done/day%04d/run%07d", root, run%projects, written/24, run)
}

func (c calendar) dir(batch, hour int) string {
	return fmt.Sprintf("%s/samples/s%02d/work/align/attempt1/task%d", c.runPath(c.runOf(batch), hour), batch%c.perHour/runsPerHour%32, batch)
}

func versionName(hour int) string { return "hour" + strconv.Itoa(hour) }

// digest is the source of all that is random about a file.
func (c calendar) digest(batch, file int) [sha256.Size]byte {
	var in [24]byte
	binary.BigEndian.PutUint64(in[0:], c.seed)
	binary.BigEndian.PutUint64(in[8:], uint64(batch))
	binary.BigEndian.PutUint64(in[16:], uint64(file))
	return sha256.Sum256(in[:])
}

func (c calendar) chunkHash(batch, file, chunk int) [sha256.Size]byte {
	return c.digest(batch, file+chunk*2*maxBatch)
}

func (c calendar) name(batch, file int) string {
	digest := c.digest(batch, file)
	return fmt.Sprintf("part-%03d-%x.out", file, digest[:4])
}

// nonce is that of the write lease under which a file is uploaded.
func (c calendar) nonce(batch, file int) uint64 {
	digest := c.digest(batch, file)
	return binary.BigEndian.Uint64(digest[8:])
}

func (c calendar) size(batch, file int) uint64 {
	if isLarge(file) {
		return chunkSize * uint64(c.chunksOf(file))
	}
	return uint64(1 + (batch+file*7)%199)
}

func (c calendar) body(batch, file int) []byte {
	body := make([]byte, c.size(batch, file))
	_, _ = rand.NewChaCha8(c.digest(batch, file)).Read(body) // It never fails.
	return body
}
