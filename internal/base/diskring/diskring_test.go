package diskring

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
)

func TestTwoRingsShareAFileAndKeepToItsSize(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ring")
	var rings [2]*Ring
	for i := range rings {
		file, err := OpenFile(path, MinSize)
		if err != nil {
			t.Fatal(err)
		}
		rings[i] = New(file, MinSize, 512)
		defer rings[i].Close()
	}
	var records []Record
	for i := range 250 {
		data := bytes.Repeat([]byte{byte(i)}, 10_000) // About 100 of these fill the ring.
		records = append(records, Record{Key: sha256.Sum256(data), Data: data})
		if err := rings[i%2].Put(records[i]); err != nil {
			t.Fatal(err)
		}
	}
	for i, record := range records {
		got, _ := rings[(i+1)%2].Get(record.Key, nil)
		if i < 140 && len(got) > 0 || i >= 160 && !bytes.Equal(got, record.Data) {
			t.Errorf("record %d came back as %d bytes", i, len(got))
		}
	}
	if info, err := os.Stat(path); err != nil || info.Size() != MinSize || info.Mode().Perm() != 0o600 {
		t.Errorf("the file is %v: %v", info, err)
	}
}
