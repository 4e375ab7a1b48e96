# `status` counts a member that is of no help to the leader

**How it showed.** A member was cut off from the leader, in one direction or both, or its disk hung. For as long as that lasted, it was
said to vote. So `status --wait` succeeded, and stopping another member then stopped writes.

**Cause.** A member voted if it answered whoever asked, was in the newest group, and had written its disk once since it joined.

**Fix.** The leader reports whose acknowledgements it lacks: those who have sent it none, have been silent for 1.4 s, or have had entries to
acknowledge for 2.9 s. Such a member does not vote, nor does one that has long known of no leader. A disk that hangs shows only once there is a write.

**Test.** `TestAMemberThatIsOfNoHelpToTheLeaderIsNotSaidToVote`, and the two tests beside it.

**Cost.** A report has one more field. After an election, a member is said to vote only once it has written the leader's first entry.
