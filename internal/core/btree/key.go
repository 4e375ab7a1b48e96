package btree

import (
	"cmp"
	"encoding/binary"
	"strings"
)

// Key is a key as nodes hold it. A search in memory is mostly cache misses, one for the
// text of each key that it looks at. With its first bytes to hand, few need looking at.
type Key struct {
	Text string
	head uint64 // padded with zeros
}

const headSize = 8

func keyOf(text string) Key {
	var head [headSize]byte
	copy(head[:], text)
	return Key{text, binary.BigEndian.Uint64(head[:])}
}

func (k Key) compare(other Key) int {
	switch {
	case k.head != other.head:
		return cmp.Compare(k.head, other.head)
	case len(k.Text) <= headSize || len(other.Text) <= headSize:
		return len(k.Text) - len(other.Text)
	}
	return strings.Compare(k.Text[headSize:], other.Text[headSize:])
}

// search is slices.BinarySearch, which would make a call for every comparison.
func search(keys []Key, text string) (i int, found bool) {
	key := keyOf(text)
	for end := len(keys); i < end; {
		middle := int(uint(i+end) / 2)
		switch k := &keys[middle]; {
		case k.head < key.head:
			i = middle + 1
		case k.head > key.head:
			end = middle
		default:
			if order := k.compare(key); order == 0 {
				return middle, true
			} else if order < 0 {
				i = middle + 1
			} else {
				end = middle
			}
		}
	}
	return i, false
}
