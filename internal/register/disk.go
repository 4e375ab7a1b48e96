package register

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/coppicefs/coppice/internal/base/durable"
	"github.com/coppicefs/coppice/internal/base/filelock"
)

// Disk keeps one record of a few hundred bytes, and its parcels.
type Disk interface {
	// Load returns the record, or nothing if none is intact. It is called once, first.
	Load() (record []byte, parcels [][]byte, err error)
	// Save replaces the record and returns once that would survive a power
	// cut. After a failure or a crash the disk holds the old record or the new.
	Save(record []byte, parcels ...[]byte) error
	io.Closer
}

// A slot is: checksum (4 bytes), format (2), length (2), sequence number (8), record.
// Unless it has bareFormat, its last bytes say where its parcels are: see ring.go.
const (
	slotSize   = 4096
	slotHeader = 16
	bareFormat = 1
	slotFormat = 2
	fileName   = "register"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// fileDisk is a file of two slots, written in turn, so that a torn write spoils
// only the record that nobody has relied on yet. The file grows only for its first parcel:
// any other save changes no metadata, and needs no free space.
type fileDisk struct {
	file     *os.File
	sequence uint64 // of the newest slot; its lowest bit says which
	run      run    // of that slot
	hasRing  bool
	readOnly bool

	leftovers leftovers
}

func openFileDisk(dir string) (Disk, error) {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, fileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := filelock.Take(file); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use by another process: %w", dir, err), file.Close())
	}
	if err := durable.SyncDir(dir); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &fileDisk{file: file}, nil
}

// SalvageDir is Salvage for the directory of a member. It changes nothing there.
func SalvageDir(dir string) (Remains, error) {
	file, err := os.Open(filepath.Join(dir, fileName))
	if err != nil {
		return Remains{}, err
	}
	defer file.Close()
	return Salvage(&fileDisk{file: file, readOnly: true})
}

func (d *fileDisk) Load() ([]byte, [][]byte, error) {
	slots := make([]byte, 2*slotSize)
	size, err := d.file.ReadAt(slots, 0)
	if errors.Is(err, io.EOF) {
		_, _ = d.file.WriteAt(slots[size:], int64(size)) // if there is no room yet, Save will say so
	} else if err != nil {
		return nil, nil, err
	}
	var newest []byte
	for i := range 2 {
		s, err := decodeSlot(slots[i*slotSize:][:slotSize])
		if err != nil {
			return nil, nil, err
		}
		r, intact, err := d.readRun(s.run)
		if err != nil {
			return nil, nil, err
		}
		if intact && s.sequence > d.sequence {
			d.sequence, d.run, newest = s.sequence, r, s.record
		}
	}
	if d.readOnly {
		return newest, d.run.parcels, nil
	}
	if info, err := d.file.Stat(); err != nil || info.Size() > ringStart {
		d.leftovers.note(0)
	}
	// The last incarnation may have died before its sync. The other slot, which is
	// the next to be overwritten, would then be the only durable one.
	return newest, d.run.parcels, durable.Sync(d.file)
}

func (d *fileDisk) Save(record []byte, parcels ...[]byte) error {
	if len(record) > slotSize-slotHeader-runSize {
		return fmt.Errorf("a record of %d bytes does not fit its slot", len(record))
	}
	erases := d.mustErase()
	if erases {
		if err := d.erase(); err != nil {
			return err
		}
	}
	r, err := d.writeRun(parcels)
	if err != nil {
		return err
	}
	s := slot{sequence: d.sequence + 1, record: record}
	if len(parcels) > 0 {
		s.run = r.describe()
	}
	if _, err := d.file.WriteAt(s.encode(), int64(s.sequence%2)*slotSize); err != nil {
		return err
	}
	if err := durable.SyncData(d.file); err != nil {
		return err
	}
	if erases {
		d.leftovers = leftovers{}
	}
	if r.start != d.run.start || r.length != d.run.length {
		d.leftovers.note((r.start + r.length - d.run.start - d.run.length + 2*ringSize) % ringSize)
	}
	d.sequence, d.run = s.sequence, r
	return nil
}

func (d *fileDisk) Close() error { return filelock.Close(d.file) }

// slot is one record as the file has it.
type slot struct {
	sequence uint64
	record   []byte
	run      []byte // This describes the run of its parcels. It is nil if there are none.
}

func (s slot) encode() []byte {
	format := uint16(slotFormat)
	if s.run == nil {
		format = bareFormat
	}
	b := make([]byte, slotSize)
	binary.LittleEndian.PutUint16(b[4:], format)
	binary.LittleEndian.PutUint16(b[6:], uint16(len(s.record)))
	binary.LittleEndian.PutUint64(b[8:], s.sequence)
	copy(b[slotHeader:], s.record)
	copy(b[slotSize-runSize:], s.run)
	binary.LittleEndian.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	return b
}

// decodeSlot returns sequence zero for a slot that is unused or damaged. One
// that is intact but of another format is an error, lest it be overwritten.
func decodeSlot(b []byte) (slot, error) {
	length := int(binary.LittleEndian.Uint16(b[6:]))
	if binary.LittleEndian.Uint32(b) != crc32.Checksum(b[4:], castagnoli) || length > slotSize-slotHeader {
		return slot{}, nil
	}
	s := slot{sequence: binary.LittleEndian.Uint64(b[8:]), record: b[slotHeader:][:length]}
	switch format := binary.LittleEndian.Uint16(b[4:]); format {
	case bareFormat:
	case slotFormat:
		s.run = b[slotSize-runSize:]
	default:
		return slot{}, fmt.Errorf("the record has format %d, and this program knows only up to %d", format, slotFormat)
	}
	return s, nil
}
