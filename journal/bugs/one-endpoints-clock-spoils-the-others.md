# One endpoint's wrong clock spoiled signatures for the others

**How it showed.** With two endpoints, one of them two hours ahead, reads were denied by each of them in turn.

**Cause.** A signature was dated by the store's last answer, whichever endpoint had given it. But each checks by its own clock.

**Fix.** The time is kept for each host. One that has not answered yet is given another's.

**Test.** `sockettest.TestOneEndpointsWrongClockSpoilsNoSignatureForAnother`.

**Cost.** A lookup in a map for each signature and each answer.
