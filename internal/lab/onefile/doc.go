// Package onefile plays every short story about one file, and checks each against docs/design/promises.md.
//
// A story is what programs on two mounts and an SDK client do to the file, in order, with faults between:
//
//	a1 trunc write sync; b1 trunc write close; a away; c rm
//
// The mounts' handlers, the SDK and a whole server are the real ones. The kernel, the network, the store and the
// clock are simulated, and each story gets new ones. The parts are:
//
//	story.go    the words of a story
//	world.go    the server, the network and its faults
//	kernel.go   the requests that Linux would make of each system call
//	play.go     one story, from an empty tree until all is closed and the trash has been read
//	calls.go    what each verb does
//	record.go   what the programs did and were told, with a tag for each byte
//	oracle.go   the promises, as checks of that record
//	terms.go    the terms that those use
//	search.go   all the stories of a scope, shortest first
//
// The tests are in internal/frontend/mount/onefile_test.go, since only that package can reach the handlers.
// See journal/every-short-story.md.
package onefile
