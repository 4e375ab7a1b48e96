// What is left of a tree with --ack replicated when every disk is lost (internal/engine/commit/backlog.go).
//
// The register is taken on trust, with the parcels that it carries: register.pml has that. EPOCHS committers take
// over one after another, and an old one goes on sealing and storing. Commits reach the bucket in any order. At any
// moment a recovery may look at the bucket, and takes the longest unbroken log of the highest epoch.
//
// The properties, of the version that it finds:
//   - It has every commit that was said to be stored, and lacks at most BOUND that were acknowledged.
//   - Each of its numbers that a client was told stands for the commit that the client saw.
//   - It has the commit that allowed a delete, and the version of any checkpoint that the bucket's commits name.
//   - The numbers that follow it are new.
//
// check: pass -DEPOCHS=2 -DLAST=4 -DBOUND=2
// check: pass -DEPOCHS=3 -DLAST=3 -DBOUND=1
//
// Broken variants:
// check: fail -DCARRY_FIRST      an epoch's first commit is published before it is stored, like any other
// check: fail -DSKIP_INHERITED   a new committer does not store what the register carries
// check: fail -DIGNORE_GAPS      "stored" is the highest commit that the store has taken
// check: fail -DUNBOUNDED        the gate never closes
// check: fail -DDELETE_EARLY     the collector deletes once its commit is acknowledged
// check: fail -DANNOUNCE_EARLY   a checkpoint is announced once its version is acknowledged
// check: fail -DSHORT_GAP        numbers go on after the highest in the bucket
// check: fail -DWITNESS          the model is not idle: acknowledged writes can be lost

#ifndef EPOCHS
#define EPOCHS 2
#endif
#ifndef LAST
#define LAST 4
#endif
#ifndef BOUND
#define BOUND 2
#endif

// The root. Epoch 1 made version 0, which is stored.
byte epoch = 1, head, stored;
byte maker[LAST + 1]; // the epoch of each published commit

// In each committer: the head that it took over, its last commit, and how far it knows the bucket to be whole.
byte base[EPOCHS + 1], sealed[EPOCHS + 1], whole[EPOCHS + 1];

byte bucket[LAST + 1]; // for each number, a bit for each epoch whose commit is there
byte deleted;          // the newest commit that a delete rested on
byte announced;        // the newest checkpoint that a commit may name

#define MAKER(e, n) ((n) <= base[e] -> maker[n] : (e))
#define HAS(e, n) (bucket[n] & 1 << MAKER(e, n))

#if defined(UNBOUNDED)
#define MAY_CARRY (whole[e] > base[e])
#elif defined(CARRY_FIRST)
#define MAY_CARRY (head < whole[e] + BOUND)
#else
#define MAY_CARRY (whole[e] > base[e] && head < whole[e] + BOUND)
#endif

// The PUT of one commit. An epoch's own commits follow those that it has inherited.
proctype Put(byte e, n) {
end:	d_step {
		e <= epoch && n > whole[e] && n <= sealed[e] && (n <= base[e] || whole[e] >= base[e]) ->
		bucket[n] = bucket[n] | 1 << MAKER(e, n)
#ifdef IGNORE_GAPS
		; whole[e] = n
#endif
	}
}

proctype Committer(byte e) {
end:	do
	:: d_step { // Take over
		epoch == e - 1 ->
		epoch = e; base[e] = head; sealed[e] = head;
#ifdef SKIP_INHERITED
		whole[e] = head
#else
		whole[e] = stored
#endif
	}
	:: d_step { e <= epoch && sealed[e] < LAST -> sealed[e]++ }
	:: d_step { whole[e] < sealed[e] && HAS(e, whole[e] + 1) -> whole[e]++ }
	:: d_step { // The gate, the swing and the answer
		epoch == e && head < sealed[e] && (head < whole[e] || MAY_CARRY) ->
		head++;
		maker[head] = e
	}
	:: d_step { epoch == e && stored < head && stored < whole[e] -> stored++ }
	od
}

#ifdef DELETE_EARLY
#define MAY_DELETE head
#else
#define MAY_DELETE stored
#endif
#ifdef ANNOUNCE_EARLY
#define MAY_ANNOUNCE head
#else
#define MAY_ANNOUNCE stored
#endif

proctype Maintenance() {
end:	do
	:: d_step { deleted < MAY_DELETE -> deleted = MAY_DELETE }
	:: d_step { announced < MAY_ANNOUNCE -> announced = MAY_ANNOUNCE }
	od
}

hidden byte r, found, v, next;
proctype Recovery() {
	d_step {
		r = epoch;
		do
		:: found = 0;
			do
			:: found < sealed[r] && HAS(r, found + 1) -> found++
			:: else -> break
			od;
			if
			:: found > base[r] || r == 1 -> break
			:: else -> r--
			fi
		od;
		assert(found >= stored && found + BOUND >= head);
		assert(found >= deleted && found >= announced);
		next = 1;
		for (v : 1 .. LAST) {
			assert(v > found || v > head || MAKER(r, v) == maker[v]);
			next = (bucket[v] -> v + 1 : next)
		}
#ifndef SHORT_GAP
		next = next + BOUND;
#endif
		assert(next > head);
#ifdef WITNESS
		assert(found >= head);
#endif
		skip
	}
}

init {
	byte e, n;
	atomic {
		for (e : 1 .. EPOCHS) {
			run Committer(e);
			for (n : 1 .. LAST) { run Put(e, n) }
		}
		run Maintenance();
		run Recovery()
	}
}
