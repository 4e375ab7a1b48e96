# A changed or cleared rule expired files at once

**Found by** an independent test of what keeps and deletes data.

**How it showed.** After `expire set` over a longer rule, or `expire clear` of a deeper one, files went at the next pass.

**Cause.** A changed rule kept its notes, and a cleared one left nothing behind.

**Fix.** A new time starts the notes again. A cleared rule leaves a row, which keeps the rule above away for its full time. Older servers take that for a rule of 100 years.

**Rejected.** To restart the rule above. Holds that come and go every week would then stop a rule of 30 days for good.

**Test.** `gc.TestAgesCountFromWhenAPathCameUnderItsRule`.

**Cost.** Until it goes, such a row counts towards the 4,096 rules.
