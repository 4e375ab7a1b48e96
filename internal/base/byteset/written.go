package byteset

import "bytes"

// AppendWritten appends the ranges of some data that lies at an offset. Zeros before holesEnd count as holes.
func AppendWritten(ranges []Range, at uint64, data []byte, holesEnd uint64) []Range {
	small := data[:min(uint64(len(data)), holesEnd-min(at, holesEnd))]
	ranges = append(ranges, Range{Start: at + uint64(len(small)), End: at + uint64(len(data))})
	for run := range bytes.SplitSeq(small, []byte{0}) {
		if len(run) > 0 {
			ranges = append(ranges, Range{Start: at, End: at + uint64(len(run))})
		}
		at += uint64(len(run)) + 1
	}
	return ranges
}
