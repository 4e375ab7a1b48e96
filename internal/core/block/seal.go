package block

import (
	"encoding/binary"
	"hash/crc32"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Overhead returns how many bytes of a pack of this kind belong to no block.
func (k Kind) Overhead() int {
	if k == Nodes {
		return len(PackHeader) + crc32.Size
	}
	return len(PackHeader)
}

// Seal finishes a pack that has its header and its blocks. One of nodes gets a checksum, by which a repair tells
// the good copy from the bad. Readers need none, since they know the hash of each block.
func Seal(k Kind, pack []byte) []byte {
	if k != Nodes {
		return pack
	}
	return binary.LittleEndian.AppendUint32(pack, crc32.Checksum(pack, castagnoli))
}

// Intact reports whether a whole pack shows by itself that it is as it was written.
// A pack of bodies cannot, nor one of nodes from before format 6.
func (k Kind) Intact(pack []byte) bool {
	if k == Catalog {
		return HalvesAgree(pack)
	}
	if k != Nodes || len(pack) < k.Overhead() {
		return false
	}
	end := len(pack) - crc32.Size
	return binary.LittleEndian.Uint32(pack[end:]) == crc32.Checksum(pack[:end], castagnoli)
}
