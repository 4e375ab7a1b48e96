# `init` said that its own new register was somebody else's

**How it showed.** On a starved machine, making a cluster of three once failed with "already initialised", though the register had been made by that very call.

**Cause.** Two members with the first record can ask the third for a promise before it has that record. It then knows the register's identity, and no members.
If it alone answered the next roll call, `Init` compared no members with its own, and gave up.

**Fix.** While no node that answers names any members, `Init` waits for the rest.
A review found a second way: a repeated `Init` forgot which register was its own after a roll call that told it nothing, and failed if the value had moved on. It now remembers.

**Test.** `register.TestInitWaitsWhileOnlyAMemberWithoutTheFirstRecordAnswers` and `TestARepeatedInitKnowsItsRegisterAfterASilence`.

**Cost.** None.
