// Reference counts that a collector keeps late and in batches. It goes with gc.pml and chunks.pml, which show that a
// commit can reach only what the roots of the last snapshot reach, or what is younger than its horizon.
//
// There are three nodes and a chunk. Each node refers to any of the older objects, and any of the nodes are roots.
// The collector works on a table in memory, and may store it between any two steps. It may die anywhere, and the next
// begins with the stored one. A recovery may withdraw the newest node. An audit goes through the rows meanwhile.
//
// check: pass -DSOUND
// check: fail -DDROP_EARLY       references are taken away while new nodes wait to be counted
// check: fail -DDELETE_UNSAVED   an object is deleted before the table that has let go of it is stored
// check: fail -DDELETE_DYING     or as soon as its count is zero, before it has been read
// check: fail -DSTORED_EARLY     or because a table that still had new nodes to count was stored without it
// check: fail -DQUEUE_UNSAVED    the queue of new nodes is not stored with the counts
// check: fail -DCOUNT_ONCE       a second reference is not counted
// check: fail -DKEEP_ON_RECOVER  a recovery does not void the counts
// check: fail -DAUDIT_STALE      a change behind the audit does not adjust its balance

#define N 4
#define BIT(i) (1 << (i))
#define AT(set, i) (((set) & BIT(i)) != 0)
#define WITHOUT(set, i) ((set) & (15 - BIT(i)))

// The tree. Sets of objects are bits, and object 0 is the chunk.
byte made = 1, refs[N], roots, stored = 1, reached;
byte usable = 1; // A commit may refer to these.

typedef Table { byte count[N]; byte present, born, dying, counted, next; short balance[N] }
Table mem, saved;
hidden byte i, j, set;

inline copy(to, from) {
	for (i : 0 .. N - 1) { to.count[i] = from.count[i]; to.balance[i] = from.balance[i] }
	to.present = from.present; to.born = from.born; to.dying = from.dying; to.counted = from.counted; to.next = from.next
}

inline clear(t) {
	for (i : 0 .. N - 1) { t.count[i] = 0; t.balance[i] = 0 }
	t.present = 0; t.born = 0; t.dying = 0; t.counted = 0; t.next = 0
}

inline findReached() {
	reached = roots;
	for (i : 1 .. N - 1) { reached = reached | (AT(reached, N - i) -> refs[N - i] : 0) }
	skip
}

// The audit takes the newest rows first. Each object has a balance of its own here, where the real one adds up hashes.
#ifdef AUDIT_STALE
#define AUDITED(o) 0
#else
#define AUDITED(o) ((o) >= N - mem.next)
#endif

inline weighReferences(node, sign) {
	for (i : 0 .. N - 1) { mem.balance[i] = mem.balance[i] + (sign) * AT(refs[node], i) }
	skip
}

inline increment(objects) {
	set = objects;
#ifdef COUNT_ONCE
	set = set & ~mem.present;
#endif
	for (i : 0 .. N - 1) {
		if
		:: AT(set, i) ->
			mem.count[i]++;
			mem.balance[i] = mem.balance[i] + AUDITED(i);
			mem.born = mem.born | (i > 0 && !AT(mem.present, i) -> BIT(i) : 0);
			mem.dying = WITHOUT(mem.dying, i);
			mem.present = mem.present | BIT(i)
		:: else
		fi
	}
	skip
}

inline decrement(objects) {
	set = objects;
	for (i : 0 .. N - 1) {
		if
		:: AT(set, i) ->
			assert(mem.count[i] > 0);
			mem.count[i]--;
			mem.balance[i] = mem.balance[i] - AUDITED(i);
			if
			:: mem.count[i] == 0 && i > 0 -> mem.dying = mem.dying | BIT(i)
			:: mem.count[i] == 0 && i == 0 -> mem.present = WITHOUT(mem.present, i)
			:: else
			fi
		:: else
		fi
	}
	skip
}

#define NEWEST(queue) (AT(queue, 3) -> 3 : (AT(queue, 2) -> 2 : 1))

mtype = { idle, adopting, releasing };
mtype phase = idle;
bool flushed; // This collection has stored its table since its queue of new nodes was emptied.
byte wanted, judged; // These are the roots of the collector's snapshot, and the objects that are older than its horizon.

proctype writers() {
	byte pick;
end:	do
	:: atomic {
		made < N -> select(pick : 0 .. 7);
		d_step {
			refs[made] = pick & usable; pick = 0;
			stored = stored | BIT(made); usable = usable | BIT(made); roots = roots | BIT(made);
			made++; findReached()
		}
	}
	:: atomic { select(pick : 1 .. 3); d_step { roots = WITHOUT(roots, pick); pick = 0; findReached() } }
	:: atomic { select(pick : 1 .. 3); d_step { roots = roots | usable & BIT(pick); pick = 0; findReached() } }
	// The newest node is lost, and a recovery gives it up. That ends any collection.
	:: d_step {
		made == N && AT(stored, N - 1) ->
		stored = WITHOUT(stored, N - 1); usable = WITHOUT(usable, N - 1); roots = WITHOUT(roots, N - 1); findReached();
		phase = idle; wanted = 0; judged = 0; flushed = false;
#ifndef KEEP_ON_RECOVER
		clear(saved);
#endif
		copy(mem, saved)
	}
	od
}

#ifdef DROP_EARLY
#define WHOLE true
#else
#define WHOLE (mem.born == 0)
#endif

#if defined(DELETE_UNSAVED)
#define KEPT mem.present
#elif defined(DELETE_DYING)
#define KEPT (saved.present & ~saved.dying)
#else
#define KEPT saved.present
#endif

proctype collector() {
end:	do
	:: d_step {
		phase == idle ->
		wanted = roots; judged = BIT(made) - 1; usable = reached;
		increment(wanted & ~mem.counted); mem.counted = mem.counted | wanted;
		phase = adopting
	}
	:: d_step {
		phase != idle && mem.born != 0 ->
		j = NEWEST(mem.born); assert(AT(stored, j));
		mem.born = WITHOUT(mem.born, j); weighReferences(j, -AUDITED(j)); increment(refs[j])
	}
	:: d_step {
		phase == adopting && WHOLE ->
		decrement(mem.counted & ~wanted); mem.counted = wanted; wanted = 0;
		phase = releasing
	}
	:: d_step {
		phase == releasing && mem.dying != 0 ->
		j = NEWEST(mem.dying); assert(AT(stored, j));
		mem.dying = WITHOUT(mem.dying, j); mem.present = WITHOUT(mem.present, j);
		weighReferences(j, AUDITED(j)); decrement(refs[j])
	}
	:: d_step {
		phase != idle -> copy(saved, mem); flushed = phase == releasing;
#ifdef QUEUE_UNSAVED
		saved.born = 0
#endif
	}
#ifdef STORED_EARLY
	:: d_step { phase == releasing -> stored = stored & (mem.present | saved.present | ~judged) }
#endif
	:: d_step { flushed -> stored = stored & (KEPT | ~judged) }
	:: d_step { phase != idle -> phase = idle; wanted = 0; judged = 0; flushed = false; copy(mem, saved) }
	:: d_step {
		phase == adopting && mem.born == 0 && mem.next < N ->
		mem.next++; j = N - mem.next;
		mem.balance[j] = mem.balance[j] + mem.count[j]; weighReferences(j, -AT(mem.present, j))
	}
	:: d_step {
		phase == adopting && mem.born == 0 && mem.next == N ->
		for (i : 0 .. N - 1) { assert(mem.balance[i] == AT(mem.counted, i)); mem.balance[i] = 0 }
		mem.next = 0
	}
	od
}

proctype invariant() {
end:	atomic { (reached & ~stored) != 0 -> assert(false) }
}

init { atomic { run writers(); run collector(); run invariant() } }
