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

func (c Cluster) examineFormat() Finding {
	if !c.awaitsUpgrade() {
		return fine
	}
	return Finding{
		Grave: true, Problem: "an older release wrote this tree, so writes are refused",
		Advice: "Once every server runs the new release, run 'coppice upgrade'. Until then you can go back to the old one.",
	}
}
