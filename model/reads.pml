// A read of the register in one round trip (internal/register/canvass.go).
//
// Raft, and the rules of register.pml, are taken on trust: a leader needs the votes of a quorum, its first
// commit gives it every earlier write, and group 2 needs a quorum to have left group 1. Group 2 starts its
// terms afresh. A leader that has been deposed goes on leading until it hears so, which may be never.
// Members answer the reader one by one, in any order, while all this goes on.
//
// The property: a read returns every write that was committed before it began.
//
// check: pass -DSOUND
//
// Broken variants:
// check: fail -DIGNORE_TERMS     a member counts although it is in a later term than the leader
// check: fail -DIGNORE_GROUPS    a member counts although it is in another group
// check: fail -DUNOPENED         a leader answers before it has committed in its term
// check: fail -DOLD_ANSWERS      an answer counts although it was given before the read began
// check: fail -DCOUNT_TWICE      a member that is reached by two names counts twice
// check: fail -DRESUME           a member that has restarted answers from an old disk
// check: fail -DWITNESS          the model is not idle: group 2 answers a read with a write of its second term

#define N 3
#define QUORUM (N / 2 + 1)
#define TERMS 2
#define WRITES 2

#define FOLLOWS 0
#define ELECTED 1
#define OPEN 2

typedef Standing {
	unsigned group : 2; // zero for none
	unsigned term : 2;
	unsigned role : 2;
	unsigned value : 2  // of a leader: how many writes it knows to be committed
}
Standing node[N], answer[N];
#define me node[i]

byte elected;   // a bit for each term of each group that has had a leader
bool formed;    // group 2
byte committed; // how many writes are
bool reading;
byte floor;     // how many were when the read began

#define SUM(F) (F(0) + F(1) + F(2))
#define WITH_ME(n) (node[n].group == me.group && node[n].term == me.term)
#define LEFT(n) (node[n].group != 1)
#define EPOCH (1 << (TERMS * (me.group - 1) + me.term - 1))

inline become(G, T) {
	me.group = G; me.term = T; me.role = FOLLOWS; me.value = 0
}

#ifdef UNOPENED
#define TELLS(s) (s.role != FOLLOWS)
#else
#define TELLS(s) (s.role == OPEN)
#endif

#ifdef OLD_ANSWERS
#define ASKED true
#else
#define ASKED reading
#endif

// This is upheld, for the answer of member i.
#ifdef IGNORE_TERMS
#define TERM_FITS(n) true
#else
#define TERM_FITS(n) (answer[n].term <= answer[i].term)
#endif
#ifdef IGNORE_GROUPS
#define GROUP_FITS(n) (answer[n].group != 0)
#else
#define GROUP_FITS(n) (answer[n].group == answer[i].group)
#endif
#define UPHOLDS(n) (GROUP_FITS(n) && TERM_FITS(n))
#ifdef COUNT_TWICE
#define UPHELD (SUM(UPHOLDS) + 1 >= QUORUM)
#else
#define UPHELD (SUM(UPHOLDS) >= QUORUM)
#endif

proctype Member(byte i) {
	bool joined; // group 2
end:	do
	:: d_step { me.group != 0 && me.term < TERMS -> become(me.group, me.term + 1) } // Vote, or hear of a later term
	:: d_step {
		me.group != 0 && !(elected & EPOCH) && SUM(WITH_ME) >= QUORUM ->
		elected = elected | EPOCH;
		me.role = ELECTED
	}
	:: d_step { me.role == ELECTED && SUM(WITH_ME) >= QUORUM -> me.role = OPEN; me.value = committed }
	:: d_step { me.role == OPEN && committed < WRITES && SUM(WITH_ME) >= QUORUM -> committed++; me.value = committed }
	:: d_step { me.group != 0 -> become(0, 0) } // Promise, or restart with any disk
	:: d_step { !formed && SUM(LEFT) >= QUORUM -> formed = true }
	:: d_step { formed && !joined && me.group == 0 -> joined = true; become(2, 1) }
#ifdef RESUME
	:: d_step { me.group == 0 -> become(1, 1) }
#endif
	:: d_step { // Answer the reader
		ASKED && answer[i].group == 0 ->
		answer[i].group = me.group; answer[i].term = me.term; answer[i].role = me.role; answer[i].value = me.value
	}
	:: d_step { // The reader takes this member's value
		reading && TELLS(answer[i]) && UPHELD ->
#ifdef WITNESS
		assert(!(answer[i].group == 2 && answer[i].term == 2 && floor > 0));
#endif
		assert(answer[i].value >= floor)
	}
	od
}

init {
	byte i;
	atomic {
		for (i : 0 .. N - 1) { become(1, 1); run Member(i) }
	}
	d_step { reading = true; floor = committed }
}
