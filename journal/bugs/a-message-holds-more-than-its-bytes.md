# A message holds more memory than its token is charged for

**How it showed.** Frames of a million empty requests held 1,035 MiB at a limit of 96. A message of gRPC that came in frames of one byte held 261 MiB
at a limit of 16. And a message that grows when it is encoded again gave back more than it had been charged.

**Cause.** A token was charged for bytes on the wire, and refunded the size of the decoded message.

**Fix.** The decoder charges 128 bytes for each element before it decodes, and a request of a session takes its part of that charge along. The refund
is what the decoder saw. A connection whose message comes in frames of under 256 bytes on average is closed. Charging for each frame was weighed:
nothing tells the server how many frames a message had, so the charge could not be given back exactly.

**Test.** `TestADecodedFrameCountsForWhatItTakesInMemory`, `TestAMessageInFramesOfOneByteCountsForWhatItTakesInMemory`,
`TestAMessageIsRefundedWhatItWasCharged`, and `framing.TestTheMeterTellsTinyFramesFromTinyMessages`.

**Cost.** Messages over 4 KiB, and requests over 256 bytes, are walked once more.
