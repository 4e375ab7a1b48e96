# A task beside a silent mount missed its inputs

**Found by** an independent test of 2802e2b1, as a lab would use it.

**How it showed.** The node's mount was paused as a task began. A glob by its paths found nothing, and an empty merge replaced the result, with exit 0.

**Cause.** The seal on that mount had no server, so nothing counted its failed calls.

**Fix.** The supervisor serves each seal, and the first call fails the task. To refuse to start would let one paused mount of another tree stop all tasks on the machine.

**Test.** `workspace.TestAHungMountIsSealedAndHoldsNoTask`.

**Cost.** A task that only touches such a mount, as `df` does, fails too.
