// Package planted holds the switches of deliberate bugs, which exist to show
// that the project's checks can fail.
//
// In an ordinary build On is constant false and the bugs are compiled away.
// With -tags planted, the environment variable COPPICE_PLANTED names one.
package planted

// Bug names one deliberate mistake.
type Bug string

// The bugs that the fault tests must catch.
const (
	AnswerBeforeSwing Bug = "answer-before-swing"
	RefuseEarly       Bug = "refuse-early"
	SkipRecheck       Bug = "skip-recheck"
	DropPreconditions Bug = "drop-preconditions"
	SkipCycleCheck    Bug = "skip-cycle-check"
	DropDeleteGuard   Bug = "drop-delete-guard"
	ApplyRetryTwice   Bug = "apply-retry-twice"
	IgnorePins        Bug = "ignore-pins"
	CountTwoAtMost    Bug = "count-two-at-most"
	VoteFromOldDisk   Bug = "vote-from-old-disk"
	ReadWhenDeposed   Bug = "read-when-deposed"
	MissingIsEmpty    Bug = "missing-is-empty"
)

// IgnoreTerms has a reader count a member that is in a later term than the leader. The register's tests must catch it.
const IgnoreTerms Bug = "ignore-terms"

// The shortcuts that would make the benchmark faster, and that it must catch. So are SkipCycleCheck and SkipRecall.
const (
	StoreNothing    Bug = "store-nothing"
	SkipExistsCheck Bug = "skip-exists-check"
)

// The bugs in read leases, and in asking a holder, that the tests of mounts must catch.
const (
	DrainOnce       Bug = "drain-once"
	ForgetLeases    Bug = "forget-leases"
	KernelNames     Bug = "kernel-names" // The kernel keeps names for a second, which a recall waits out.
	SkipRecall      Bug = "skip-recall"
	SkipSubtrees    Bug = "skip-subtrees"    // A write recalls no subtree above it.
	SkipKernelWait  Bug = "skip-kernel-wait" // A recall is acknowledged while the kernel keeps its names.
	LateTimeouts    Bug = "late-timeouts"    // An answer that is written late keeps its timeouts.
	SkipAsking      Bug = "skip-asking"
	LeaseForEver    Bug = "lease-for-ever"
	CoverOldAnswers Bug = "cover-old-answers"
	KeepOverGaps    Bug = "keep-over-gaps" // A mount keeps its places though it has missed an epoch, such as a recovery.
	KeepRefused     Bug = "keep-refused"   // It keeps those that a new committer has not granted again.
	KeepTraces      Bug = "keep-traces"    // A lock can be resumed though another has had it.
)

// The bugs in vouching for directories, which the tests of mounts must catch.
const (
	SkipAnnouncing Bug = "skip-announcing" // A directory is displaced with no announcement.
	SkipTerm       Bug = "skip-term"       // It is displaced as soon as that has been published.
	VouchAnnounced Bug = "vouch-announced" // A server vouches for what has been announced.
	VouchForEver   Bug = "vouch-for-ever"  // A mount does not heed the term.
)

// The hazards of answering a write before the bucket has it, which the simulation must catch.
const (
	InstallBare      Bug = "install-bare"      // A new group starts without the bytes of its parcels.
	LoadBare         Bug = "load-bare"         // A member's disk does not keep them.
	SkipInherited    Bug = "skip-inherited"    // A new committer takes what the register carries for stored.
	CarryFirst       Bug = "carry-first"       // An epoch's first commit is published before it is stored.
	CarryForEver     Bug = "carry-for-ever"    // Writes are answered however long the store has taken none.
	DeleteUnstored   Bug = "delete-unstored"   // Maintenance, and its deletes, do not wait for the bucket.
	AnnounceUnstored Bug = "announce-unstored" // Nor does a checkpoint.
	ReuseVersions    Bug = "reuse-versions"    // A recovery goes on from the highest number in the bucket.
)
