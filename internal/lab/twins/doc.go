// Package twins holds a random test that compares three mounts of one tree with one local directory.
//
// Each mount is a process, and is used by a program of its own. Each such program has a twin, and the three twins share
// the local directory. The test has a program and its twin make the same system call, and compares what they get. It
// starts the next call, often on another mount or through the SDK, as soon as it has read their answers from a pipe.
// So every step is a hand-off that the file system does not see.
//
// Programs hold files through several descriptors, child processes and mappings, lock them, and move them and each
// other's working directories. Meanwhile mounts are paused, one is stopped between its look at its lease and its reply,
// one is killed, and so is the committer. With every third seed the kernels keep names, and with every fifth
// they check permissions. In crowd_test.go the three count as a crowd, so that servers vouch for directories.
//
// A mount differs from a local directory in documented ways, chiefly that contents are only close-to-open. The file
// model_test.go tracks just enough to leave out the calls whose result may differ.
//
//	go test ./internal/lab/twins -seed 1000 -seeds 300 -parallel 16 -timeout 1h
//	go test ./internal/lab/twins -tags planted -run Planted
//
// It needs root and /dev/fuse.
package twins
