package namespace

// EditWriters lets a test change the named writers of the entry at path.
func (e *Editor) EditWriters(path string, edit func(like *Entry)) (Effect, error) {
	at, err := e.walkToEntry(path, 0)
	if err != nil {
		return Effect{}, err
	}
	like := &Entry{Mode: at.entry.Mode, Mtime: at.entry.Mtime, Extra: at.entry.Extra}
	edit(like)
	return e.update(at, like), nil
}
