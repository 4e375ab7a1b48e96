package register

// A fileDisk keeps its parcels in a ring that follows the two slots, each after its length in 4 bytes. A slot names one
// run of the ring. A save writes the new parcels after the last run, and then the slot, and syncs both at once.
//
// Invariants:
//   - The ring has room for two runs, so a save never touches the run of the record before it.
//   - The two writes may land in either order. So a slot counts only if its run matches the checksum in it.
//   - A parcel may hold a file that is to be erased. So a later save overwrites whatever lies outside the newest run.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"time"
)

const (
	ringStart  = 2 * slotSize
	lengthSize = 4
	maxRun     = MaxParcelBytes + MaxParcels*lengthSize
	ringSize   = 2 * (maxRun + slotSize)
	runSize    = 12 // This is the size of a run's description in a slot.
	// eraseAfter spares a busy ring, which overwrites its dropped parcels sooner by itself.
	eraseAfter = 10 * time.Second
)

// run is the parcels of one record, and where they are.
type run struct {
	start, length int
	parcels       [][]byte
	sums          []byte // These are their checksums, of 4 bytes each.
}

// describe returns what a slot says of r: its start, its length, and a checksum of its checksums.
func (r run) describe() []byte {
	b := binary.LittleEndian.AppendUint32(nil, uint32(r.start))
	b = binary.LittleEndian.AppendUint32(b, uint32(r.length))
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(r.sums, castagnoli))
}

// add extends r by a parcel.
func (r *run) add(parcel []byte) {
	r.length += lengthSize + len(parcel)
	r.parcels = append(r.parcels, parcel)
	r.sums = binary.LittleEndian.AppendUint32(r.sums, crc32.Checksum(parcel, castagnoli))
}

// overlap returns the end of r with which some parcels begin. It may be empty.
func (r run) overlap(parcels [][]byte) run {
	dropped := max(0, len(r.parcels)-len(parcels))
	for !slices.EqualFunc(r.parcels[dropped:], parcels[:len(r.parcels)-dropped], bytes.Equal) {
		dropped++
	}
	skipped := dropped*lengthSize + sizeOf(r.parcels[:dropped])
	return run{
		start: (r.start + skipped) % ringSize, length: r.length - skipped,
		parcels: slices.Clone(parcels[:len(r.parcels)-dropped]), sums: slices.Clone(r.sums[dropped*crc32.Size:]),
	}
}

// writeRun writes those of the parcels that the last run lacks.
func (d *fileDisk) writeRun(parcels [][]byte) (run, error) {
	if err := checkParcels(parcels); err != nil {
		return run{}, err
	}
	r := d.run.overlap(parcels)
	if len(r.parcels) == len(parcels) {
		return r, nil
	}
	if err := d.makeRing(); err != nil {
		return run{}, err
	}
	at := (r.start + r.length) % ringSize
	var data []byte
	for _, parcel := range parcels[len(r.parcels):] {
		data = append(binary.LittleEndian.AppendUint32(data, uint32(len(parcel))), parcel...)
		r.add(parcel)
	}
	return r, inRing(d.file.WriteAt, data, at)
}

// leftovers says whether the ring may hold parcels outside the newest run.
type leftovers struct {
	since   time.Time // It is zero if there are none.
	written int       // So many bytes of parcels have been written since.
}

// note follows a save that may have dropped parcels, and has written so many bytes of others.
func (l *leftovers) note(written int) {
	l.written += written
	if l.since.IsZero() || l.written >= ringSize {
		*l = leftovers{since: time.Now()}
	}
}

// mustErase reports whether the next save would erase something.
func (d *fileDisk) mustErase() bool {
	return !d.leftovers.since.IsZero() && time.Since(d.leftovers.since) >= eraseAfter
}

// erase writes zeros over all that is outside the newest run. The older slot loses its parcels, but the newest is durable.
func (d *fileDisk) erase() error {
	piece, zeros := make([]byte, 16*slotSize), make([]byte, slotSize)
	for done := d.run.length; done < ringSize; done += len(piece) {
		piece = piece[:min(len(piece), ringSize-done)]
		clear(piece)
		at := d.run.start + done
		if err := inRing(d.file.ReadAt, piece, at%ringSize); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		for page := range slices.Chunk(piece, slotSize) {
			if !bytes.Equal(page, zeros[:len(page)]) {
				if err := inRing(d.file.WriteAt, zeros[:len(page)], at%ringSize); err != nil {
					return err
				}
			}
			at += len(page)
		}
	}
	return nil
}

// makeRing gives the file its full size, once, so that later saves change no metadata and need no free space.
func (d *fileDisk) makeRing() error {
	if d.hasRing {
		return nil
	}
	size, err := d.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	// The kernel may cache a large write as one piece, all of which each later sync would have to go through.
	for zeros := make([]byte, slotSize); size < ringStart+ringSize; size += slotSize {
		if _, err := d.file.WriteAt(zeros, size); err != nil {
			return err
		}
	}
	d.hasRing = true
	return nil
}

// readRun returns the run that a slot describes, and whether that is intact.
func (d *fileDisk) readRun(description []byte) (r run, intact bool, err error) {
	if description == nil {
		return run{}, true, nil
	}
	start, length := binary.LittleEndian.Uint32(description), binary.LittleEndian.Uint32(description[4:])
	if start >= ringSize || length > maxRun {
		return run{}, false, nil
	}
	r.start = int(start)
	data := make([]byte, length)
	if err := inRing(d.file.ReadAt, data, r.start); err != nil && !errors.Is(err, io.EOF) {
		return run{}, false, err
	}
	for len(data) >= lengthSize {
		end := lengthSize + int(binary.LittleEndian.Uint32(data))
		if end > len(data) {
			return run{}, false, nil
		}
		r.add(data[lengthSize:end:end])
		data = data[end:]
	}
	return r, bytes.Equal(r.describe(), description), nil
}

// inRing reads or writes data at an offset of the ring, and goes on at its start if need be.
func inRing(transfer func([]byte, int64) (int, error), data []byte, at int) error {
	fits := min(len(data), ringSize-at)
	if _, err := transfer(data[:fits], int64(ringStart+at)); err != nil {
		return err
	}
	_, err := transfer(data[fits:], ringStart)
	return err
}
