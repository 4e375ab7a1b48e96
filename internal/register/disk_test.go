package register

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/base/durable/durabletest"
	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// reopen loads the disk in dir, saves the records, and returns what it loaded.
func reopen(t *testing.T, dir string, records ...string) string {
	t.Helper()
	disk, err := openFileDisk(dir)
	must(err)
	defer func() { must(disk.Close()) }()
	loaded, _, err := disk.Load()
	must(err)
	for _, record := range records {
		must(disk.Save([]byte(record)))
	}
	return string(loaded)
}

func TestDamageCostsAtMostWhatItTouches(t *testing.T) {
	for name, c := range map[string]struct {
		damage func(file []byte) []byte
		want   string
	}{
		"none":        {func(f []byte) []byte { return f }, "third"},
		"older slot":  {func(f []byte) []byte { f[20]++; return f }, "third"},
		"newest slot": {func(f []byte) []byte { f[slotSize+20]++; return f }, "second"},
		"both slots":  {func(f []byte) []byte { f[9]++; f[slotSize+9]++; return f }, ""},
		"cut short":   {func(f []byte) []byte { return f[:slotSize+10] }, "second"},
	} {
		dir := t.TempDir()
		reopen(t, dir, "first", "second", "third")
		path := filepath.Join(dir, "register")
		file, err := os.ReadFile(path)
		must(err)
		if len(file) != 2*slotSize {
			t.Fatalf("the file has %d bytes", len(file))
		}
		must(os.WriteFile(path, c.damage(file), 0o600))
		if got := reopen(t, dir, "fourth"); got != c.want {
			t.Errorf("%s: loaded %q, want %q", name, got, c.want)
		}
		if got := reopen(t, dir); got != "fourth" {
			t.Errorf("%s: loaded %q after the next save", name, got)
		}
	}
}

func TestANewerFormatIsNotTakenForDamage(t *testing.T) {
	slot := slot{sequence: 1, record: []byte("record")}.encode()
	binary.LittleEndian.PutUint16(slot[4:], slotFormat+1)
	binary.LittleEndian.PutUint32(slot, crc32.Checksum(slot[4:], castagnoli))
	if s, err := decodeSlot(slot); err == nil {
		t.Errorf("it was read as %q", s.record)
	}
}

func TestADirectoryServesOneNodeAtATime(t *testing.T) {
	dir := t.TempDir()
	disk, err := openFileDisk(dir)
	must(err)
	defer func() { must(disk.Close()) }()
	if _, err := openFileDisk(dir); err == nil {
		t.Fatal("opened twice")
	}
}

func TestTheLargestRecordFitsItsSlot(t *testing.T) {
	const most = math.MaxUint64
	var members []string
	for range maxMembers {
		members = append(members, strings.Repeat("a", maxAddress))
	}
	state := &pb.State{Value: make([]byte, MaxValue), Swaps: most, Successors: members}
	tip := &pb.Tip{Ballot: most, Term: most, Index: most, Members: members, State: state}
	admissions := &pb.Admissions{Anybody: most / 2}
	for i := range 100 {
		admissions = merged(admissions, admitting(most-uint64(i), strconv.Itoa(i)))
	}
	record := &pb.Record{Identity: strings.Repeat("i", maxIdentity), Promised: most, Tip: tip, Admissions: admissions}
	reopen(t, t.TempDir(), string(encode(record)))
}

func FuzzSlot(f *testing.F) {
	f.Add(slot{sequence: 7, record: []byte("record")}.encode()[:64])
	f.Fuzz(func(t *testing.T, data []byte) {
		b := make([]byte, slotSize)
		copy(b, data)
		s, err := decodeSlot(b)
		if err == nil && s.sequence > 0 && !bytes.HasPrefix(b[slotHeader:], s.record) {
			t.Fatal("the record is not from the slot")
		}
		record := data[:min(len(data), slotSize-slotHeader)]
		if got, err := decodeSlot(slot{sequence: 1, record: record}.encode()); err != nil || !bytes.Equal(got.record, record) {
			t.Fatalf("saved %q, loaded %q, %v", record, got.record, err)
		}
	})
}

// The node then steps aside until its disk works, as it does if the disk fills later.
func TestAnEmptyDiskLoadsEvenIfItIsFull(t *testing.T) {
	path := filepath.Join(t.TempDir(), "register")
	unwritable, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	disk := &fileDisk{file: unwritable}
	defer disk.Close()
	if record, _, err := disk.Load(); record != nil || err != nil {
		t.Errorf("loaded %q, %v", record, err)
	}
	if disk.Save([]byte("record")) == nil {
		t.Error("a save that failed was not reported")
	}
}

func TestASavedRecordSurvivesAPowerCut(t *testing.T) {
	machine := durabletest.New(t)
	const dir = "/var/lib/coppice/"
	for _, record := range []string{"first", "second", "third"} {
		reopen(t, machine.Dir+dir, record)
		if got := reopen(t, machine.PowerCut()+dir); got != record {
			t.Errorf("saved %q, and loaded %q after a power cut", record, got)
		}
	}
}

// A process that dies between its write and its sync leaves a record that the next one acts on.
func TestALoadedRecordSurvivesAPowerCut(t *testing.T) {
	machine := durabletest.New(t)
	must(os.WriteFile(filepath.Join(machine.Dir, "register"), slot{sequence: 2, record: []byte("unsynced")}.encode(), 0o600))
	loaded := reopen(t, machine.Dir)
	if got := reopen(t, machine.PowerCut()); loaded != "unsynced" || got != loaded {
		t.Errorf("loaded %q, and then %q after a power cut", loaded, got)
	}
}
