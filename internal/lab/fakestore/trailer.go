package fakestore

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"time"
)

const (
	maxKey = 1024
	// After the key come the body's size and SHA-256, the time, the key's length and a CRC.
	trailerFixed = 8 + sha256.Size + 8 + 2 + 4
)

var errTorn = errors.New("file has no valid trailer")

// A trailer follows an object's body in its file.
type trailer struct {
	key      string
	size     int64
	sum      [sha256.Size]byte
	modified time.Time
}

func (t trailer) encode() []byte {
	b := binary.BigEndian.AppendUint64([]byte(t.key), uint64(t.size))
	b = append(b, t.sum[:]...)
	b = binary.BigEndian.AppendUint64(b, uint64(t.modified.UnixNano()))
	b = binary.BigEndian.AppendUint16(b, uint16(len(t.key)))
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// decodeTrailer reads the trailer that ends tail.
func decodeTrailer(tail []byte) (trailer, error) {
	if len(tail) < trailerFixed {
		return trailer{}, errTorn
	}
	keyEnd := len(tail) - trailerFixed
	fixed := tail[keyEnd:]
	start := keyEnd - int(binary.BigEndian.Uint16(fixed[48:]))
	if start < 0 || crc32.ChecksumIEEE(tail[start:len(tail)-4]) != binary.BigEndian.Uint32(fixed[50:]) {
		return trailer{}, errTorn
	}
	return trailer{
		key:      string(tail[start:keyEnd]),
		size:     int64(binary.BigEndian.Uint64(fixed)),
		sum:      [sha256.Size]byte(fixed[8:]),
		modified: time.Unix(0, int64(binary.BigEndian.Uint64(fixed[40:]))),
	}, nil
}

func readTrailer(path string) (trailer, error) {
	in, err := os.Open(path)
	if err != nil {
		return trailer{}, err
	}
	defer in.Close()
	info, err := in.Stat()
	if err != nil {
		return trailer{}, err
	}
	tail := make([]byte, min(info.Size(), maxKey+trailerFixed))
	if _, err := in.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return trailer{}, err
	}
	t, err := decodeTrailer(tail)
	if err == nil && t.size+int64(len(t.key)+trailerFixed) != info.Size() {
		err = errTorn
	}
	return t, err
}
