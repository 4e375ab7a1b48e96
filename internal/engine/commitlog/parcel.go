package commitlog

import (
	"bytes"
	"slices"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// MaxParcelOverhead is how much longer than its pack a parcel can be.
const MaxParcelOverhead = 24

// Parcel returns a commit as the register carries it: its place, and then its object.
func Parcel(id block.PackID, pack []byte) []byte { return slices.Concat(id.Append(nil), pack) }

// FindParcel returns the object of a commit, unchecked, if it is among some parcels.
func FindParcel(parcels [][]byte, id block.PackID) []byte {
	place := id.Append(nil)
	for _, parcel := range parcels {
		if pack, found := bytes.CutPrefix(parcel, place); found {
			return pack
		}
	}
	return nil
}

// OpenParcel is the inverse of Parcel, and checks the commit.
func OpenParcel(parcel []byte) (id block.PackID, pack []byte, err error) {
	id = block.DecodePackID(codec.NewReader(string(parcel)))
	pack = FindParcel([][]byte{parcel}, id)
	_, err = OpenCommit(IDOf(id), pack)
	return id, pack, err
}
