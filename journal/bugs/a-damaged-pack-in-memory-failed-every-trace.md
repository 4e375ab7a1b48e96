# A damaged pack in memory failed every trace

**How it showed.** The collector's server had a damaged copy of a recent pack in memory, as a peer might send it. Each collection called a sound block corrupt until
newer packs had pushed that copy out, which on a quiet tree or in a full bucket may be never.

**Cause.** A trace that met damage fetched the pack again, but from memory again.

**Fix.** A block that fails in memory is read from the store.

**Test.** `gc.TestADamagedPackInMemoryFailsNoTrace`.

**Cost.** Nothing.
