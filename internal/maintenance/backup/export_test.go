package backup

// ListAtOnce changes the share that a Quick backup lists.
func ListAtOnce(objects int) (restore func()) {
	before := quickListed
	quickListed = objects
	return func() { quickListed = before }
}
