package namespace

import "github.com/coppicefs/coppice/api"

// Writers returns how many dead writers without names the file has.
func (e *Entry) Writers() uint64 { return e.extra().Writers }

// View returns the tree as it stands, to be read before the next edit.
func (e *Editor) View() (r Reader, root *Entry) { return e.reader(), e.root }

// File returns the regular file at path, in the tree as it stands.
func (e *Editor) File(path string) (*Entry, error) {
	found, err := e.reader().Lookup(e.root, path)
	switch {
	case err != nil:
		return nil, err
	case found.IsDir():
		return nil, refuse(api.Code_IS_DIRECTORY, path)
	case found.Form == Symlink:
		return nil, api.Errorf(api.Code_INVALID, path, "it is a symlink")
	}
	return found.Entry, nil
}

// OpenAt returns how many entries at or beneath path have named writers who are not resting.
// In an Editor that Spread has handed out, path must be within the scope of the job.
func (e *Editor) OpenAt(path string) (uint64, error) {
	from, skip := e.root, 1
	if e.top != nil {
		from, skip = e.top, e.skip
	}
	if from.Totals().Open == 0 {
		return 0, nil
	}
	found, err := e.reader().descend(Found{Entry: from}, path, skip, nil)
	if Absent(err) {
		return 0, nil
	}
	return found.Totals().Open, err
}

// Exists reports whether there is an entry at path, in the tree as it stands.
func (e *Editor) Exists(path string) (bool, error) {
	_, err := e.reader().Lookup(e.root, path)
	if Absent(err) {
		return false, nil
	}
	return err == nil, err
}
