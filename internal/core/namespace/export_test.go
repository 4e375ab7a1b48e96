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

// ForgetJourney makes a move, and the entry that it has linked, what they were in format 6.
func (c *Change) ForgetJourney() {
	if c.ident != nil {
		c.ident.journey = journey{}
	}
}
