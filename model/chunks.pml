// The collection of a chunk that many versions share, and that has no row in the catalog. It goes with gc.pml.
//
// There is one chunk and its write lease. A save names the chunk under that lease, any number of times; an
// overwrite lets go of it; a copy brings it back from any kept version. Every even version is a checkpoint,
// and an odd one is replayed from the one before. A collector may stop anywhere, and so delete at any later time.
//
// check: pass -DSOUND
// check: fail -DLEASE_NOW         a lease counts as settled if it has ended by the snapshot, not by the horizon
// check: fail -DLEASE_UNBORN      or if it was granted after the horizon
// check: fail -DIGNORE_EXTERNALS  a copied range leaves no root
// check: fail -DIGNORE_HOLDS
// check: fail -DIGNORE_TAILS      the commit that a held version replays is not read
// check: fail -DCOPY_UNCHECKED    the committer lets a copy reach behind the horizon
// check: fail -DSAVE_UNCHECKED    or a save name a lease that has ended

#define LAST 7
#define NONE 255
#define BIT(v) (1 << (v))
#define AT(set, v) (((set) & BIT(v)) != 0)

byte now, horizon, held = NONE, granted = NONE;
// Each of these is a set of versions.
byte has;       // The tree refers to the chunk.
byte live;      // The lease is in the catalog.
byte names;     // The commit names the chunk.
byte externals; // It does so as a copy, which leaves a row.
bool stored;

#define KEPT(v) ((v) <= now && ((v) >= horizon || (v) == held))

inline commit(nextHas, nextLive) {
	has = has | ((nextHas) -> BIT(now + 1) : 0);
	live = live | ((nextLive) -> BIT(now + 1) : 0);
	now++
}

proctype writers() {
	byte v;
end:	do
	:: d_step { now < LAST && granted == NONE -> commit(false, true); granted = now; stored = true }
#ifdef SAVE_UNCHECKED
	:: d_step { now < LAST && granted != NONE -> commit(true, AT(live, now)); names = names | BIT(now) }
#else
	:: d_step { now < LAST && AT(live, now) -> commit(true, true); names = names | BIT(now) }
#endif
	:: d_step { now < LAST -> commit(AT(has, now), false) }
	:: d_step { now < LAST -> commit(false, AT(live, now)) }
	:: d_step { v = (v + 1) % (LAST + 1) }
	:: d_step {
#ifdef COPY_UNCHECKED
		now < LAST && AT(has, v) ->
#else
		now < LAST && AT(has, v) && KEPT(v) ->
#endif
		commit(true, AT(live, now)); names = names | BIT(now); externals = externals | BIT(now)
	}
	:: d_step { KEPT(v) -> held = v }
	:: held = NONE
	od
}

proctype collector() {
	bool settled, marked;
	byte mine;
end:	do
	:: d_step { horizon + 2 <= now -> horizon = horizon + 2 }
	:: d_step { mine = horizon };
	   d_step {
#if defined(LEASE_NOW)
		settled = granted <= mine && !AT(live, now);
#elif defined(LEASE_UNBORN)
		settled = !AT(live, mine);
#else
		settled = granted <= mine && !AT(live, mine);
#endif
		marked = AT(has, mine);
#ifndef IGNORE_EXTERNALS
		marked = marked || (externals >> (mine + 1)) != 0;
#endif
#ifndef IGNORE_HOLDS
		marked = marked || held < mine && AT(has, held - held % 2);
#endif
#ifndef IGNORE_TAILS
		marked = marked || held < mine && held % 2 == 1 && AT(names, held);
#endif
	   };
	   if
	   :: settled && !marked -> stored = false
	   :: else
	   fi
	od
}

#define NEEDED ((has >> horizon) != 0 || held != NONE && AT(has, held))

proctype invariant() {
end:	atomic { NEEDED && !stored -> assert(false) }
}

init { atomic { run writers(); run collector(); run invariant() } }
