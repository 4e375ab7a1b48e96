// A server's vouching for one directory, against a move of that directory and a change of committer.
// It follows internal/engine/announce, internal/server/vouch.go and internal/sdk/lease/vouch.go.
//
// Time passes in ticks, and each timer counts down. A term is 1 or 2 ticks, and a lease is LEASE. The mount can stop
// between any two of its steps, and any answer can come late or never. A version is a number of moves, with the row.
// The directory is young until the committer guards it. With OLD, the second committer is of a release that knows
// no announcements: it only has the mount's lease recalled.
//
// check: pass -DTAKEOVERS=2
// check: pass -DOLD
// check: fail -DNO_WAIT            a move is applied as soon as its announcement is published
// check: fail -DWAIT_FROM_APPLY    the wait begins before the announcement is published
// check: fail -DWAIT_NEWEST        it lasts the newest term, though a longer one has been told
// check: fail -DVOUCH_ANNOUNCED    a server vouches for a directory that has been announced
// check: fail -DTERM_FROM_ANSWER   the mount counts a term from when it reads the answer
// check: fail -DOUTLAST_LEASE      a term may end after the lease
// check: fail -DEARLY_SETTLED      a directory is called settled while an unannounced move of it may be unpublished
// check: fail -DEARLY_TERM         a term is told before the row that bounds it is published
// check: fail -DEARLY_ROW          the row's bound is lowered while the term may be in use
// check: fail -DNO_INHERIT         a new committer ignores the row
// check: fail -DUSE_CLOSED         a move uses an announcement that is being taken out of the row
// check: fail -DOLD -DKEEP_UNTOLD  the mount keeps what was vouched for, after a notice that has no term

#ifndef TAKEOVERS
#define TAKEOVERS 1
#endif

#define LEASE 3
#define MAX(a, b) (a > b -> a : b)
#define DOWN(t) t = (t > 0 -> t - 1 : 0)

typedef Version {
	bool moved, announced;
	byte longest // the row's bound on terms
}
Version published, draft; // The draft is the newest epoch's. An older one can neither publish nor answer a poll.
#define CURRENT (draft.moved == published.moved && draft.announced == published.announced && draft.longest == published.longest)

// The committer
byte epoch;
bool guarded, settled;
byte term, told[3];       // A mount may use the term t for told[t] more ticks.
bool open, waiting, ripe; // the announcement
byte wait;
bool recalling;           // An old committer waits for the mount,
byte patience;            // until its lease has run out.
#define LONGEST (told[2] > 0 -> 2 : (told[1] > 0 -> 1 : 0))

// The mount
byte lease, mTerm;
bool polling, noticed, nRecall, acking;
byte pollLeft, nTerm;
bool reading, read, disowned, rVouched, rMoved;
byte readLeft;
byte vouchLeft;
bool vMoved;

#ifdef OLD
#define NEW (epoch == 0)
#else
#define NEW true
#endif

inline endPoll() { polling = false; noticed = false; nRecall = false; pollLeft = 0; nTerm = 0 }
inline endRead() { reading = false; read = false; disowned = false; rVouched = false; rMoved = false; readLeft = 0 }

active proctype world() {
end:	do
	:: d_step {
		DOWN(told[1]); DOWN(told[2]); DOWN(wait); DOWN(patience); DOWN(lease); DOWN(pollLeft); DOWN(readLeft); DOWN(vouchLeft)
	}
	:: d_step { !CURRENT -> published.moved = draft.moved; published.announced = draft.announced; published.longest = draft.longest }

	:: atomic { epoch < TAKEOVERS -> // a takeover
		epoch++;
		draft.moved = published.moved; draft.announced = published.announced; draft.longest = published.longest;
		// It keeps an announcement that it finds. If it is the server that was waiting for that, it goes on.
		open = NEW && published.announced;
		if :: open && waiting :: waiting = false; ripe = false; wait = 0 fi;
		told[1] = 0; told[2] = 0;
		term = 0; guarded = false; settled = false; recalling = !NEW; patience = (NEW -> 0 : LEASE); acking = false; nRecall = false;
#ifndef NO_INHERIT
		if
		:: NEW && published.longest > 0 -> term = published.longest; told[term] = LEASE; guarded = true; settled = true
		:: else
		fi
#endif
	}

	// The committer guards the directory, and says so once all that it has applied before is published.
	:: d_step { NEW && !guarded -> guarded = true }
#ifdef EARLY_SETTLED
	:: d_step { guarded && !settled -> settled = true }
#else
	:: d_step { guarded && !settled && draft.moved == published.moved -> settled = true }
#endif
	:: d_step { guarded && term == 0 && LONGEST == 0 -> guarded = false; settled = false }

	// It changes the term, within the row's bound.
	:: d_step { NEW && CURRENT && draft.longest < 2 -> draft.longest++ }
#ifdef EARLY_ROW
	:: d_step { NEW && CURRENT && draft.longest > term -> draft.longest-- }
#else
	:: d_step { NEW && CURRENT && draft.longest > MAX(term, LONGEST) -> draft.longest-- }
#endif
#ifdef EARLY_TERM
	:: d_step { NEW && term < draft.longest -> term++ }
#else
	:: d_step { NEW && term < draft.longest && term < published.longest -> term++ }
#endif
	:: d_step { term > 0 -> term-- }

	// It announces the move, waits, and applies it. The announcement may be closed at any time.
	:: d_step { NEW && !open && CURRENT -> open = true; draft.announced = true }
#ifdef WAIT_FROM_APPLY
	:: d_step { open && !waiting ->
#else
	:: d_step { open && !waiting && published.announced ->
#endif
		waiting = true; wait = LONGEST;
#ifdef WAIT_NEWEST
		wait = term;
#endif
#ifdef NO_WAIT
		wait = 0;
#endif
	}
	:: d_step { waiting && wait == 0 && !ripe -> ripe = true }
	:: d_step { NEW && draft.announced && CURRENT ->
		draft.announced = false; open = false; waiting = false; wait = 0;
#ifndef USE_CLOSED
		ripe = false
#endif
	}
	:: d_step { NEW && !draft.moved && (!guarded || ripe) -> draft.moved = true }
	:: d_step { recalling && (acking || patience == 0) -> recalling = false; patience = 0; acking = false }
	:: d_step { !NEW && !draft.moved && !recalling -> draft.moved = true }

	// A poll, and its notice.
	:: d_step { !polling -> polling = true; pollLeft = LEASE }
	:: d_step { polling && !noticed ->
		noticed = true; nRecall = recalling; nTerm = (settled -> term : 0);
		if :: nTerm > 0 -> told[nTerm] = LEASE :: else fi
	}
	:: d_step { polling -> endPoll() }
	:: d_step { noticed ->
		lease = MAX(lease, pollLeft); mTerm = nTerm; acking = acking || nRecall;
#ifndef KEEP_UNTOLD
		if :: nTerm == 0 -> vouchLeft = 0; disowned = reading :: else fi;
#endif
		endPoll()
	}

	// A linearizable read, and its answer.
	:: d_step { !reading && mTerm > 0 ->
		reading = true; readLeft = (mTerm < lease -> mTerm : lease);
#ifdef OUTLAST_LEASE
		readLeft = mTerm;
#endif
	}
	:: d_step { reading && !read ->
		read = true; rMoved = published.moved; rVouched = !published.announced;
#ifdef VOUCH_ANNOUNCED
		rVouched = true
#endif
	}
	:: d_step { reading -> endRead() }
	:: d_step { read && rVouched && !disowned ->
		vouchLeft = readLeft; vMoved = rMoved;
#ifdef TERM_FROM_ANSWER
		vouchLeft = (mTerm < lease -> mTerm : lease);
#endif
		endRead()
	}
	:: vouchLeft > 0 && vMoved != published.moved -> assert(false)
	od
}
