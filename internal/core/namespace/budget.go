package namespace

// Budget bounds what a listing or a diff holds while its caller takes its time. Clones
// make that unrelated to the size of the stored tree. Each call replaces the amount of the last that succeeded.
type Budget interface {
	// Need asks for bytes without which the walk cannot go on.
	Need(bytes int64) error
	// Want asks for bytes with which to read ahead, and reports whether there is room to spare.
	Want(bytes int64) bool
}

type unlimited struct{}

func (unlimited) Need(int64) error { return nil }
func (unlimited) Want(int64) bool  { return true }

// These are about what a walk holds for each entry that it has read ahead, and for each directory or pair that it is to come back to.
const visitBytes, stepBytes = 128, 256

// bytes allows for the copies of the path that are on their way to the caller.
func (t *breadcrumbs) bytes() int64 { return int64(4*len(t.path) + 8*len(t.starts)) }
