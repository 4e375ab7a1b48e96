package health

// Format returns the format that the tree's root names, or 0 if no server says.
func (c Cluster) Format() (format uint32) {
	for _, s := range c.Servers {
		format = max(format, s.Status.GetTreeFormat())
	}
	return format
}

// awaitsUpgrade reports whether some server commits nothing because the tree is in an older format than its own.
func (c Cluster) awaitsUpgrade() bool {
	format := c.Format()
	return format != 0 && c.any(func(s Server) bool { return s.Status.GetWritesFormat() > format })
}

// outdated reports whether a server answers, and is of a release that cannot read the tree.
func (c Cluster) outdated(s Server) bool {
	const newestUntold = 5 // The releases up to this format tell of none.
	return s.Err == nil && max(s.Status.GetWritesFormat(), newestUntold) < c.Format()
}

func (c Cluster) examineRelease(s Server) Finding {
	if !c.outdated(s) {
		return fine
	}
	return Finding{
		Grave: true, Problem: s.Address + " runs a release that is too old for the tree's format, so the requests that reach it fail",
		Advice: "Restart it with the release that the others run.",
	}
}

func (c Cluster) examineFormat() Finding {
	if !c.awaitsUpgrade() {
		return fine
	}
	return Finding{
		Grave: true, Problem: "an older release wrote this tree, so writes are refused",
		Advice: "Once every server runs the new release, run 'coppice upgrade'. Until then you can go back to the old one.",
	}
}
