# A clean stop counts as a crash if the other survivor is slow

**How it showed.** With one member dead, another was restarted on a busy machine. It logged "left no final record", and no write committed until the
third was back.

**Cause.** `Retire` called the roll once, with a limit of 360 ms, though it has 5 s.

**Fix.** It goes on serving and asks again, up to ten times, and repeats a deposit whose connection failed. It no longer waits long for a member that
it does not need.

**Test.** `TestACleanStopOutlastsAHolderThatIsSlowForAMoment`, with pauses of up to 4 s.

**Cost.** A member that finds nobody to hold its record takes a second longer to stop, or 5 s if the others are silent.
