package commitlog

import (
	"errors"
	"hash/crc32"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// EraEpochs is the length of an era. Each recovery starts a new era, so that the epochs
// of its register are beyond any that the lost one gave out without a trace.
const EraEpochs = 1 << 20

// Era returns the era that e belongs to.
func (e Epoch) Era() uint32 { return e.Number / EraEpochs }

// EpochRecord says where an epoch's commits are. It is stored under the epoch's number
// before any of them is published, so that a recovery can find them without a listing.
type EpochRecord struct {
	Epoch Epoch
	First uint64 // The number of the epoch's first commit. All before it are published.
}

// Encode returns the object for r.
func (r EpochRecord) Encode() []byte { return r.encode(Format) }

func (r EpochRecord) encode(format byte) []byte {
	b := codec.AppendUint(r.Epoch.append([]byte{format}), r.First)
	return codec.AppendFixed(b, uint64(crc32.ChecksumIEEE(b)))
}

// DecodeEpochRecord is the inverse of Encode.
func DecodeEpochRecord(data []byte) (EpochRecord, error) {
	in := codec.NewReader(string(data))
	format := in.Byte()
	r := EpochRecord{Epoch: decodeEpoch(in), First: in.Uint()}
	sumAt := max(len(data)-8, 0) // Every format ends with the checksum.
	sum := codec.NewReader(string(data[sumAt:])).Fixed()
	if format > Format && sum == uint64(crc32.ChecksumIEEE(data[:sumAt])) && sumAt > 0 {
		return EpochRecord{}, TooNew("an epoch's record", int(format))
	}
	if format < oldestFormat || string(r.encode(format)) != string(data) {
		return EpochRecord{}, api.Errorf(api.Code_CORRUPT, "", "an epoch's record is damaged, or of another format")
	}
	return r, nil
}

// EpochPassed reports whether the horizon has left an epoch behind, so that nobody needs its record.
func EpochPassed(b catalog.Catalog, epoch uint32) (bool, error) {
	horizon, err := b.Horizon()
	if err != nil {
		return false, err
	}
	gaps, err := b.Gaps()
	if err != nil {
		return false, err
	}
	oldest, err := IDAt(b, gaps.Next(horizon))
	if errors.Is(err, api.Code_EXPIRED) {
		return false, nil // The tree has no commit yet.
	}
	return err == nil && epoch < oldest.Epoch.Number, err
}
