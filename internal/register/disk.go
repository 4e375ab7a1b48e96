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

// Disk keeps one record of a few hundred bytes.
type Disk interface {
	// Load returns the record, or nothing if none is intact. It is called once, first.
	Load() ([]byte, error)
	// Save replaces the record and returns once that would survive a power
	// cut. After a failure or a crash the disk holds the old record or the new.
	Save(record []byte) error
	io.Closer
}

// A slot is: checksum (4 bytes), format (2), length (2), sequence number (8), record.
const (
	slotSize   = 4096
	slotHeader = 16
	slotFormat = 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// fileDisk is a file of two slots, written in turn, so that a torn write spoils
// only the record that nobody has relied on yet. The file never grows: a save
// changes no metadata, and needs no free space.
type fileDisk struct {
	file     *os.File
	sequence uint64 // of the newest slot; its lowest bit says which
}

func openFileDisk(dir string) (Disk, error) {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, "register"), os.O_RDWR|os.O_CREATE, 0o600)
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

func (d *fileDisk) Load() ([]byte, error) {
	slots := make([]byte, 2*slotSize)
	size, err := d.file.ReadAt(slots, 0)
	if errors.Is(err, io.EOF) {
		_, _ = d.file.WriteAt(slots[size:], int64(size)) // if there is no room yet, Save will say so
	} else if err != nil {
		return nil, err
	}
	var newest []byte
	for i := range 2 {
		sequence, record, err := decodeSlot(slots[i*slotSize:][:slotSize])
		if err != nil {
			return nil, err
		}
		if sequence > d.sequence {
			d.sequence, newest = sequence, record
		}
	}
	// The last incarnation may have died before its sync. The other slot, which is
	// the next to be overwritten, would then be the only durable one.
	return newest, durable.Sync(d.file)
}

func (d *fileDisk) Save(record []byte) error {
	if len(record) > slotSize-slotHeader {
		return fmt.Errorf("a record of %d bytes does not fit its slot", len(record))
	}
	sequence := d.sequence + 1
	if _, err := d.file.WriteAt(encodeSlot(sequence, record), int64(sequence%2)*slotSize); err != nil {
		return err
	}
	if err := durable.SyncData(d.file); err != nil {
		return err
	}
	d.sequence = sequence
	return nil
}

func (d *fileDisk) Close() error { return filelock.Close(d.file) }

func encodeSlot(sequence uint64, record []byte) []byte {
	slot := make([]byte, slotSize)
	binary.LittleEndian.PutUint16(slot[4:], slotFormat)
	binary.LittleEndian.PutUint16(slot[6:], uint16(len(record)))
	binary.LittleEndian.PutUint64(slot[8:], sequence)
	copy(slot[slotHeader:], record)
	binary.LittleEndian.PutUint32(slot, crc32.Checksum(slot[4:], castagnoli))
	return slot
}

// decodeSlot returns sequence zero for a slot that is unused or damaged. One
// that is intact but of another format is an error, lest it be overwritten.
func decodeSlot(slot []byte) (sequence uint64, record []byte, err error) {
	length := int(binary.LittleEndian.Uint16(slot[6:]))
	if binary.LittleEndian.Uint32(slot) != crc32.Checksum(slot[4:], castagnoli) || length > slotSize-slotHeader {
		return 0, nil, nil
	}
	if format := binary.LittleEndian.Uint16(slot[4:]); format != slotFormat {
		return 0, nil, fmt.Errorf("the record has format %d, and this program knows only %d", format, slotFormat)
	}
	return binary.LittleEndian.Uint64(slot[8:]), slot[slotHeader:][:length], nil
}
