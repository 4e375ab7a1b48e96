# `status` took a stall of its own machine for an outage

**How it showed.** On a busy machine, `coppice status` said that no server answers, and exited with 7, while the server was well.

**Cause.** It gave each server 2 s, once, and that time also runs while the command itself stands still.

**Fix.** If no server at all has answered, it asks again, and waits for up to 10 s.

**Test.** `cli.TestStatusAsksAgainBeforeItSaysThatNoServerAnswers`.

**Cost.** If every server hangs, the command takes 12 s where it took 2. Refused connections are reported as quickly as before.
