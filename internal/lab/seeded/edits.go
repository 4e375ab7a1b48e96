package seeded

// release is the Go that the edits were checked against. In another they might apply, and yet be wrong.
const release = "go1.26"

// additions are the files that are added to Go's source, each with its name here.
var additions = map[string]string{
	"runtime/seeded.go":               "added/runtime.go.txt",
	"internal/runtime/maps/seeded.go": "added/maps.go.txt",
}

// edit replaces each occurrence of some text, of which there must be one, in the files that match a pattern.
type edit struct{ files, old, new string }

// first puts a statement at the start of the function whose declaration ends with head.
func first(file, head, statement string) edit {
	return edit{file, head + " {\n", head + " { " + statement + "\n"}
}

var edits = []edit{
	// A bubble's goroutines wait in the global queue alone, so that the runtime's own cannot change their order.
	first("runtime/proc.go", "func runqput(pp *p, gp *g, next bool)", "if seededEnqueue(gp, next) { return }"),
	first("runtime/proc.go", "func globrunqgetbatch(n int32) (gp *g, q gQueue)", "if seeded.on { n = 1 }"),

	// The real clock neither preempts a goroutine nor decides who gets a mutex.
	first("runtime/proc.go", "func retake(now int64) uint32", "if seeded.on { return 0 }"),
	first("runtime/sema.go", "func internal_sync_nanotime() int64", "if seeded.on { return 1 }"),

	// These choices are drawn from the seed.
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "seededBelow(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(seededDraw())"},
	{"math/rand/v2/rand.go", "runtime_rand runtime.rand\n", "runtime_rand runtime.seededRand\n"},
	{"math/rand/rand.go", "runtime_rand runtime.rand\n", "runtime_rand runtime.seededRand\n"},
	{"internal/runtime/maps/table.go", "Offset = rand()", "Offset = seededOffset()"},

	// A select starts its timers in the order of their channels, which is to be that of age, and not of addresses.
	{"runtime/chan.go", "\tlock mutex\n", "\tlock mutex; number uintptr\n"},
	{"runtime/chan.go", "c.dataqsiz = uint(size)", "c.dataqsiz, c.number = uint(size), seededChannels.Add(1)"},
	first("runtime/select.go", "sortkey() uintptr", "if true { return c.number }"),

	// Hashes are the same in each process.
	{"runtime/alg.go", "bootstrapRand()", "seededMix(uint64(i))"},
	{"hash/maphash/maphash_runtime.go", "return runtime_rand()", "return 1"},
	{"internal/sync/hashtriemap.go", "uintptr(runtime_rand())", "1"},
	{"internal/runtime/maps/*.go", "typ.Hasher(", "seededHash(typ, "},
	{"internal/runtime/maps/table.go", "const maxTableCapacity = 1024", "const maxTableCapacity = 8192"},
	first("internal/runtime/maps/table.go", "split(typ *abi.MapType, m *Map)", `if holdsAddress(typ.Key) { fatal("a seeded map has too many addresses") }`),

	// Garbage is collected between instants, and a pool forgets nothing meanwhile.
	{"runtime/synctest.go", "traceBlockSynctest, 0)\n\t\tlock(", "traceBlockSynctest, 0); seededCollect()\n\t\tlock("},
	first("runtime/mgc.go", "func clearpools()", "if seeded.on { return }"),
	{"sync/pool.go", "runtime_randn(4) == 0", "false"},

	// A simulated machine has one name, and its work takes no time.
	first("os/sys.go", "func Hostname() (name string, err error)", `if true { return "seeded", nil }`),
	first("syscall/zsyscall_*.go", "func Getrusage(who int, rusage *Rusage) (err error)", "if true { return nil }"),
}
