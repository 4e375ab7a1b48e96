package namespace

// Formats 6 and 7 let writers who had each emptied a file go on sharing it, and kept account of that in its records.
// This file has all that is needed to read those. Their other marks rest, and so mean nothing.

// These states are read as writing.
const (
	oldRival   = 4
	oldInPlace = 6
)

// oldHolesMark is on a file that has been emptied in place under another writer.
var oldHolesMark = Writer{Name: partMark.Name, Opened: 10}
