// Garbage collection against everything that can race with it.
//
// There is one block, which the live tree held in an old version and has since
// let go of, and one pack that is being written under a write lease. (For chunks, see chunks.pml.)
// Each d_step on the catalog is a commit. Nothing is
// timed: any process may stop anywhere, for ever (a crash) or for a while (a
// pause), and a lease may be expired at any moment. Two collectors run at once;
// a sweeper judges any key, by a catalog of any age; a PUT may land again after its delete.
//
// check: pass -DSOUND
// check: fail -DSNAPSHOT_FIRST    the roots are read before the horizon is committed
// check: fail -DIGNORE_EXTERNALS  the trace starts from the horizon and the holds alone
// check: fail -DIGNORE_HOLDS
// check: fail -DLINK_UNCHECKED    the committer lets a restore reach behind the horizon
// check: fail -DHOLD_UNCHECKED    or a name
// check: fail -DNO_FENCE          a collector's commits do not expect its write lease
// check: fail -DNO_REVOKE         beginning a collection leaves the last write lease live
// check: fail -DDELETE_FIRST      the source is deleted before the forwarding is committed
// check: fail -DSWEEP_LIVE        the sweep takes no notice of write leases
// check: fail -DSWEEP_UNBORN      it judges keys whose write lease is newer than its catalog
// check: fail -DUSE_EXPIRED       a pack can be committed under a write lease that has expired

// Objects. Each but the first is written under the write lease of the same number.
#define SOURCE 0
#define FRESH 3
#define OBJECTS 4
#define BIT(i) (1 << (i))

// The catalog.
bool passed;            // the horizon is past the old version
bool held, linked;      // a name holds the old version; a restore has linked the block back in
byte home = SOURCE;     // where the block is forwarded to
byte rows = BIT(SOURCE);// Packs
byte leases, granted;   // write leases that are live; that have ever been

byte stored = BIT(SOURCE), written = BIT(SOURCE);

#define KEPT (!passed || held)
#define COLLECTORS (BIT(1) | BIT(2))

#ifdef NO_FENCE
#define LIVE(me) true
#else
#define LIVE(me) (leases & BIT(me))
#endif

inline put(i) { d_step { stored = stored | BIT(i); written = written | BIT(i) } }
inline delete(i) { stored = stored & ~BIT(i) }

inline roots() {
#if defined(IGNORE_EXTERNALS)
	reached = held
#elif defined(IGNORE_HOLDS)
	reached = linked
#else
	reached = held || linked
#endif
}

proctype collector(byte me) {
	bool reached;
	byte from;
	d_step {
#ifndef NO_REVOKE
		leases = leases & ~COLLECTORS;
#endif
		leases = leases | BIT(me); granted = granted | BIT(me)
	}
#ifdef SNAPSHOT_FIRST
	d_step { roots(); from = home }
#endif
end1:	d_step { LIVE(me) -> passed = true }
#ifndef SNAPSHOT_FIRST
	d_step { roots(); from = home }
#endif
	if
	:: reached ->
		// A copy needs its source; the store may go on showing one that was deleted.
end2:		written & BIT(from);
		put(me);
#ifdef DELETE_FIRST
		delete(from);
#endif
end3:		d_step { LIVE(me) -> home = me; rows = rows & ~BIT(from) | BIT(me) }
	:: else ->
end4:		d_step { LIVE(me) -> rows = rows & ~BIT(from) }
	fi;
	delete(from);
	leases = leases & ~BIT(me)
}

proctype analyst() {
end:	do
#ifdef HOLD_UNCHECKED
	:: held = true
#else
	:: d_step { KEPT -> held = true }
#endif
	:: held = false
#ifdef LINK_UNCHECKED
	:: linked = true
#else
	:: d_step { KEPT -> linked = true }
#endif
	:: linked = false // deleted again, and a later horizon has passed that too
	od
}

proctype packer() {
	d_step { leases = leases | BIT(FRESH); granted = granted | BIT(FRESH) }
	put(FRESH);
end:	d_step {
#ifndef USE_EXPIRED
		leases & BIT(FRESH) ->
#endif
		leases = leases & ~BIT(FRESH); rows = rows | BIT(FRESH)
	}
}

// Expiry, and hedged PUTs that land late.
proctype fate() {
end:	do
	:: leases = leases & ~BIT(1)
	:: leases = leases & ~BIT(2)
	:: leases = leases & ~BIT(FRESH)
	:: stored = written
	od
}

// The sweeper's snapshot comes before its listing, which is the worse order.
proctype sweeper() {
	byte orphans;
end:	do
	:: d_step {
		orphans = ~rows & (BIT(OBJECTS) - 1);
#ifndef SWEEP_LIVE
		orphans = orphans & ~leases;
#endif
#ifndef SWEEP_UNBORN
		orphans = orphans & (granted | BIT(SOURCE));
#endif
	}
	:: stored = stored & ~orphans
	od
}

#define SAFE ((stored & rows) == rows && (!(KEPT || linked) || rows & BIT(home)))

// Only the row of the block's home is left among its copies, or something has leaked for good.
#define NO_LEAK ((rows & ~BIT(FRESH) & ~BIT(home)) == 0)

proctype invariant() {
end:	atomic { !(SAFE && NO_LEAK) -> assert(false) }
}

init {
	atomic {
		run collector(1); run collector(2); run analyst(); run packer();
		run fate(); run sweeper(); run invariant()
	}
}
