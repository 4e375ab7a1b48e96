// A mount's read lease on one directory, against moves of that directory and a change of committer.
// It follows internal/engine/leases and internal/sdk/lease.
//
// The mount can stop between any two of its steps, and can give a poll up at any time, which is also how an answer
// is lost. The old committer goes on after it has been replaced. Time is modelled by its order alone: a committer's
// timer fires only after every term has run out that was counted from a poll sent before the timer was set.
// With FROZEN that is not so, since the mount's clock may stand still, and only its writes are checked.
//
// With SUBTREE the place is a subtree, and a move is any write in it. The next committer then waits for a listed mount
// only if the directory has not changed after the quiet in its row. With KERNEL the mount's kernel may keep an answer,
// which expires in its own time, but before the term under which it was given.
//
// A new committer lets the mount keep its place, if that asks for it again before it acknowledges the first recall.
// With GAP, the tree may change before the takeover with no regard to the row, once every term has run out. A recovery
// does that, and so does an epoch that cannot read the rows. With TWICE there are two takeovers. To bound that
// search there is then one lease, a replaced committer does nothing, and the mount makes no write.
// A committer may then also note in the row how much is left of its wait for a mount that it has not heard.
//
// check: pass -DSOUND
// check: pass -DSUBTREE
// check: pass -DKERNEL
// check: pass -DGAP
// check: pass -DTWICE
// check: fail -DGAP -DKEEP_OVER_GAP    a place is kept though an epoch has committed of which the mount has not heard
// check: fail -DTWICE -DRENEW_ABSENT   a lease is renewed while its row says that its holder is absent
// check: fail -DKEEP_ANY_LEASE         a place is kept under another lease than that of its grant
// check: fail -DTWICE -DKEEP_ACKED     the first recall is acknowledged before the place has been granted again
// check: fail -DKEEP_REFUSED           a place is kept though it was not granted again
// check: fail -DKERNEL -DREFUSED_ACK   the loss of such a place is acknowledged while the kernel keeps the name
// check: fail -DSUBTREE -DEARLY_QUIET  a subtree is granted before its holder's quiet is published
// check: fail -DKERNEL -DEARLY_ACK     a recall is acknowledged while the kernel keeps the name
// check: fail -DKERNEL -DRETURN_KEPT   a write returns a place while the kernel keeps the name
// check: pass -DFROZEN
// check: fail -DGRANT_PUBLISHED    a grant covers the published version, though a move has been applied
// check: fail -DCOVER_OLD          a grant covers an answer that was read before its version
// check: fail -DNO_CONFIRM         a replaced committer renews a lease
// check: fail -DNO_INHERIT         a new committer does not wait for the mounts that are listed
// check: fail -DEARLY_LEASE        a lease is given out before its row is published
// check: fail -DRECALL_ONCE        a recall is not repeated until it has been seen
// check: fail -DTERM_FROM_ANSWER   the mount counts its term from when it reads the answer
// check: fail -DRETURN_ALL         a write returns a place that was granted after the write was made
// check: fail -DNO_BAR             a place is granted while a move waits for it
// check: fail -DFROZEN -DUNFENCED  a move goes ahead before the lapsed lease's row is removed

#ifndef EARLY_LEASE
#define EARLY_LEASE 0
#endif
#ifndef NO_CONFIRM
#define NO_CONFIRM 0
#endif
#ifndef NO_BAR
#define NO_BAR 0
#endif
#ifndef FROZEN
#define FROZEN 0
#endif

#ifndef SUBTREE
#define SUBTREE 0
#endif
#ifndef EARLY_QUIET
#define EARLY_QUIET 0
#endif
#ifndef RETURN_KEPT
#define RETURN_KEPT 0
#endif

#ifndef KEEP_OVER_GAP
#define KEEP_OVER_GAP 0
#endif
#ifndef KEEP_ANY_LEASE
#define KEEP_ANY_LEASE 0
#endif
#ifndef RENEW_ABSENT
#define RENEW_ABSENT 0
#endif
#ifdef TWICE
#define EPOCHS 3
#define LEASES 1
#else
#define EPOCHS 2
#define LEASES 2
#endif

#define MOVES 1
#define POLLS 3

// A version is a number of moves. The row holds the newest lease, or 0.
byte epoch, published, publishedRow, leases;
byte author;         // the epoch of the newest published commit, or EPOCHS for the gap
byte publishedNote;  // one more than the timer of a committer that has not heard the mount, or 0
byte publishedQuiet; // A quiet is one more than the version that it stands for, or 0 if there is none.

typedef Committer {
	byte applied, row;    // the newest state, published or not
	byte quiet, inherited; // that of the row, and that which it had at the takeover
	byte lease, serial;   // its holder, if lease is not 0
	byte granted;         // the serial of the notice that granted the place, or 0
	byte recallSerial;    // that of the first notice with the recall
	byte timer;           // the last poll that was sent before the timer was set
	byte follows;         // the author at the takeover
	byte note;            // that of the row
	bool absent, recall, unknown, lapsed, waiting, cleared
}
Committer c[EPOCHS];
#define C c[e]

byte polls, expired;      // Terms that count from the polls up to expired have run out.
byte until, lease, seen;  // The mount's term counts from the poll until.
bool place, known;
bool keeping;             // The place is from an earlier epoch, and has yet to be granted again.
byte heardAuthor;
byte since, answer;
bool kept, lingering;     // The kernel has an answer, and that has been recalled.
byte keptAnswer, keptUntil, obeyed;

bool polling, answered, nRecall, nPlace, nKeep; // the poll under way, and its notice
byte nAuthor, nLease, nSerial, nVersion, nTerm;

bool writing, misled;     // the mount's own write, on its way
byte wLease, wSeen;

#define VALID (until > expired)
#define COVERED (place && known && VALID && answer >= since)
#ifdef KEEP_ACKED
#define OBEYED (lingering -> obeyed : seen)
#else
#define OBEYED (keeping -> 0 : (lingering -> obeyed : seen))
#endif
#define MAY_KEEP (C.unknown && (KEEP_ANY_LEASE || lease == C.lease) && (KEEP_OVER_GAP || heardAuthor == C.follows))
#define UNKNOWN (C.unknown && (!SUBTREE || C.applied < C.inherited))
#define LISTED (!SUBTREE || C.applied < (EARLY_QUIET -> C.quiet : publishedQuiet))
#define ACTIVE (EPOCHS == 2 || e == epoch)
#define SENT(s) (s > 10 * e && s <= C.serial)

inline give() {
	if
	:: !C.recall -> C.recall = true; C.recallSerial = 0
	:: else -> C.recallSerial = 0 // The later of two recalls covers the earlier.
	fi
}

inline forget() {
	C.lease = 0; C.granted = 0; C.recall = false; C.recallSerial = 0; C.unknown = false; C.lapsed = false; C.timer = 0
}

inline erase(old) {
	old.applied = 0; old.row = 0; old.quiet = 0; old.inherited = 0; old.lease = 0; old.serial = 0; old.granted = 0;
	old.recallSerial = 0; old.timer = 0; old.follows = 0; old.note = 0; old.absent = false;
	old.recall = false; old.unknown = false; old.lapsed = false; old.waiting = false; old.cleared = false
}

proctype committer(byte e) {
	C.serial = 10 * e;
end0:	if
	:: e == 0
	:: d_step { e == epoch + 1 -> // the takeover
#ifdef GAP
		if :: expired == polls && published < MOVES -> published++; author = EPOCHS :: else fi;
#endif
#ifdef TWICE
		erase(c[epoch]);
#endif
		epoch = e; C.follows = author; C.applied = published; C.row = publishedRow; C.quiet = publishedQuiet; C.inherited = publishedQuiet;
#ifndef NO_INHERIT
		C.lease = C.row; C.unknown = C.row != 0; C.recall = C.unknown;
		C.absent = EPOCHS == 3 && C.unknown; C.note = publishedNote; C.timer = (C.note -> C.note - 1 : polls)
#endif
	}
	fi;
end:	do
	:: d_step { epoch == e && (published != C.applied || publishedRow != C.row || publishedQuiet != C.quiet ||
		publishedNote != C.note) ->
		published = C.applied; publishedRow = C.row; publishedQuiet = C.quiet; publishedNote = C.note; author = e
	}
	:: d_step { C.absent && !C.lapsed -> C.note = C.timer + 1 }
	:: d_step { polling && C.note && !C.lapsed -> C.absent = false; C.note = 0 }
	:: d_step { SUBTREE && polling && C.lease != 0 && !C.lapsed && C.quiet <= C.applied -> C.quiet = C.applied + 1 }

	:: d_step { ACTIVE && polling && C.lease == 0 && leases < LEASES -> leases++; C.lease = leases; C.row = leases; C.timer = polls; give() }

	:: atomic { polling && !answered && C.lease != 0 && !C.lapsed &&
		(EARLY_LEASE || publishedRow == C.lease) && (NO_CONFIRM || epoch == e) ->
		if
		:: C.recall && C.recallSerial != 0 && SENT(OBEYED) && C.recallSerial <= OBEYED ->
			C.granted = (C.granted < C.recallSerial -> 0 : C.granted);
			C.recall = false; C.recallSerial = 0; C.unknown = false
		:: else
		fi;
		C.timer = polls; C.serial++; C.absent = false;
		answered = true; nLease = C.lease; nSerial = C.serial; nTerm = polls;
		if :: !RENEW_ABSENT && (C.note || publishedNote) -> nTerm = (C.note -> C.note : publishedNote) - 1 :: else fi;
		nRecall = C.recall && !(C.recallSerial != 0 && SENT(seen) && C.recallSerial <= seen);
#ifdef RECALL_ONCE
		nRecall = C.recall && C.recallSerial == 0;
#endif
		nKeep = nRecall && MAY_KEEP; nAuthor = author;
		C.recallSerial = (C.recall && C.recallSerial == 0 -> C.serial : C.recallSerial);
		if
		:: (NO_BAR || !C.waiting) && LISTED ->
			nPlace = true; C.granted = C.serial; nVersion = C.applied;
#ifdef GRANT_PUBLISHED
			nVersion = published
#endif
		:: true
		fi
	}

	:: d_step { C.lease != 0 && !C.lapsed && (FROZEN || expired >= C.timer) ->
		C.lapsed = true;
#ifdef UNFENCED
		C.granted = 0
#endif
	}
	:: d_step { C.lapsed -> C.row = 0; C.quiet = 0; C.inherited = 0; C.note = 0; C.absent = false; forget() }

	// A move arrives, waits for its recall, and is applied. It must not have to wait a second time.
	:: d_step { C.applied < MOVES && !C.waiting && (C.granted || UNKNOWN) ->
		C.waiting = true;
		if :: C.granted -> give() :: else fi
	}
	:: d_step { C.waiting && !C.recall && !C.cleared -> C.cleared = true }
	:: C.cleared && (C.granted || UNKNOWN) -> assert(false)
	:: d_step { ACTIVE && C.applied < MOVES && !C.granted && !UNKNOWN -> C.applied++; C.waiting = false; C.cleared = false }

	// The mount's own write arrives. It may return the place.
	:: d_step { writing && epoch == e ->
#ifdef RETURN_ALL
		C.granted = (SENT(wSeen) -> 0 : C.granted);
#endif
		C.granted = (SENT(wSeen) && C.granted <= wSeen -> 0 : C.granted);
		assert(!(misled && wLease == C.row));
		writing = false; misled = false; wLease = 0; wSeen = 0
	}
	od
}

inline endPoll() {
	polling = false; answered = false; nRecall = false; nPlace = false; nKeep = false;
	nAuthor = 0; nLease = 0; nSerial = 0; nVersion = 0; nTerm = 0
}

inline drop() {
	place = false; since = 0; known = false; answer = 0; keeping = false
}

// The mount gives up a place that it has not been granted again.
inline endKeeping() {
#ifndef REFUSED_ACK
	if :: kept -> lingering = true; obeyed = 0 :: else fi;
#endif
#ifdef KEEP_REFUSED
	keeping = false
#else
	drop()
#endif
}

active proctype mount() {
	atomic { run committer(0); run committer(1);
#ifdef TWICE
		run committer(2)
#endif
	}
end:	do
	:: d_step { !polling && polls < POLLS -> polls++; polling = true }
	:: d_step { polling -> endPoll() }
	:: d_step { answered ->
		// A place that the kernel has is used until that expires, unless the lease is another.
		if :: nKeep -> keeping = place; nRecall = false :: else fi;
		if :: nRecall && (!kept || nLease != lease) -> drop() :: else fi;
#ifndef EARLY_ACK
		if :: nRecall && kept && !lingering -> lingering = true; obeyed = seen :: else fi;
#endif
		if :: nPlace -> place = true; since = (keeping -> since : nVersion); keeping = false :: else fi;
#ifdef COVER_OLD
		since = 0;
#endif
		seen = nSerial; heardAuthor = nAuthor; lease = nLease; until = nTerm;
#ifdef TERM_FROM_ANSWER
		until = polls + 1;
#endif
		endPoll()
	}
	:: d_step { keeping && !polling -> endKeeping() }
	:: d_step { expired < polls && !(kept && keptUntil == expired + 1) -> expired++ }
#ifdef KERNEL
	:: d_step { COVERED && !kept -> kept = true; keptAnswer = answer; keptUntil = until }
	:: d_step { kept ->
		if :: lingering -> drop() :: else fi;
		kept = false; lingering = false; keptAnswer = 0; keptUntil = 0; obeyed = 0
	}
	:: kept && keptAnswer != published -> assert(false)
#endif
	:: d_step { known = true; answer = published }
#if !FROZEN
	:: COVERED && answer != published -> assert(false)
	:: d_step { EPOCHS == 2 && !writing && place && (RETURN_KEPT || !kept) ->
		drop(); writing = true; wSeen = seen
	}
#else
	:: d_step { !writing && COVERED && answer != published -> writing = true; misled = true; wLease = lease }
#endif
	od
}
