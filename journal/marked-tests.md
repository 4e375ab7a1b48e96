# Tests that are expected to fail

An open bug needs a test that shows it, and CI must pass all the same. Some such tests panic, hang or eat memory.

A test is marked by a first statement, `known.Bug(t)`, which skips it unless a variable is set. `.ci/known-bugs` finds those statements, and runs
each test in a process of its own, for at most four minutes and in 6 GiB. It reports which have passed, and never fails for what they do.

| option | why not |
|---|---|
| A build tag. | The tests would not be compiled or linted with the rest, and would rot. A tag also marks a whole file. |
| A list of names in one file. | The reader of a test could not see that it is marked, and the list would outlive a renamed test. |
| Run them in `go test`, and invert the result. | A panic or a hang would take the package with it, and the README's command would be slow. |

The bound on a marked test means that one which is merely slow is reported as still failing.

## Tests that had been eased

`TestRelocate` has its short tick again, and the planted `vote-from-old-disk` its short history. The race stage still runs fewer packages at once.
Somebody who had not made that change judged it as strict: the same tests run with the same flags and limits, and none asserts on contention between packages.
