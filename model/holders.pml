// Named versions' own trees, and the trash, against collection. It goes with gc.pml, which
// shows that only one collection at a time can condemn, so here there is one collector.
//
// A held version first needs OLD (its checkpoint's blocks, and its commits) and SHARED.
// Once it has a row, it needs SHARED and OWN instead. The trash has one item, and a tree
// that each checkpoint writes afresh from the last. Each d_step on the catalog is a commit.
//
// check: pass -DSOUND
// check: fail -DROW_UNLEASED      a name's tree is recorded although its write lease has ended
// check: fail -DROW_WITH_NAME     releasing the name removes the row, though a pin holds the version
// check: fail -DIGNORE_TREES      the trace does not start from the names' trees
// check: fail -DBASE_UNCHECKED    a restore prepared from the replayed version commits after the row
// check: fail -DIGNORE_TRASH
// check: fail -DTRASH_BY_FLOOR    the trace skips what has expired, before a checkpoint has dropped it
// check: fail -DFLOOR_UNCHECKED   an item can be restored after it has expired

#define OLD 1
#define SHARED 2
#define OWN 4
#define ITEM 8

byte stored = OLD | SHARED | ITEM;

bool passed, named = true, pinned; // the horizon is past the version; what holds it
bool row, ownPack, lease;          // its NamedTrees row, the row of that tree's pack, and the writer's lease
byte linked;                       // what restores have linked into the live tree
bool inTrash = true;               // the item, as of the newest commit
bool inStoredTrash = true;         // and as of the newest checkpoint

#define HELD (named || pinned)
#define KEPT (!passed || HELD)

proctype collector() {
	byte dead;
	passed = true;
end:	do
	:: d_step { // the snapshot
		dead = OLD | SHARED | ITEM | (ownPack -> OWN : 0);
		dead = dead & ~linked;
		dead = dead & ~(HELD && !row -> OLD | SHARED : 0);
#ifndef IGNORE_TREES
		dead = dead & ~(HELD && row -> SHARED | OWN : 0);
#endif
#if defined(TRASH_BY_FLOOR)
		dead = dead & ~(inTrash -> ITEM : 0);
#elif !defined(IGNORE_TRASH)
		dead = dead & ~(inStoredTrash -> ITEM : 0);
#endif
	}
		d_step { ownPack = ownPack && !(dead & OWN) }
		stored = stored & ~dead
	od
}

proctype sweeper() {
	bool orphan;
end:	do
	:: orphan = (stored & OWN) && !ownPack && !lease
	:: d_step { orphan -> stored = stored & ~OWN }
	od
}

proctype nameWriter() {
	lease = true;
	stored = stored | OWN;
end:	d_step {
#ifndef ROW_UNLEASED
		lease ->
#endif
		lease = false; row = true; ownPack = true
	}
}

proctype analyst() {
	byte prepared;
end:	do
	:: d_step { KEPT -> pinned = true }
	:: pinned = false
#ifdef ROW_WITH_NAME
	:: d_step { named = false; row = false }
#else
	:: named = false
#endif
	:: d_step { KEPT -> prepared = SHARED | (row -> OWN : OLD) }
#ifdef BASE_UNCHECKED
	:: d_step { KEPT -> linked = linked | prepared }
#else
	:: d_step { KEPT && !(passed && row && (prepared & OLD)) -> linked = linked | prepared }
#endif
#ifdef FLOOR_UNCHECKED
	:: d_step { inTrash = false; linked = linked | ITEM }
#else
	:: d_step { inTrash -> inTrash = false; linked = linked | ITEM }
#endif
	od
}

// Expiry, and checkpoints. One that drops the item reads the stored node that has it.
proctype fate() {
end:	do
	:: lease = false
	:: inTrash = false
	:: d_step { assert(!inStoredTrash || (stored & ITEM)); inStoredTrash = inTrash }
	od
}

#define NEEDED (linked | (inTrash -> ITEM : 0) | (KEPT -> SHARED | (row -> OWN : OLD) : 0))

proctype invariant() {
end:	atomic { (stored & NEEDED) != NEEDED -> assert(false) }
}

init {
	atomic { run collector(); run sweeper(); run nameWriter(); run analyst(); run fate(); run invariant() }
}
