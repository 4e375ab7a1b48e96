# Messages that the server had refused closed their connection in the end

**How it showed.** By reading, and then in a test: after 8,192 calls that the server had ended in the middle of a message, the connection was closed with every call on it.

**Cause.** The meter forgot an unfinished message only when it was completed or reset. A client whose call has been ended need do neither.

**Fix.** When it has too many, the meter forgets those of calls that have ended.

**Test.** `TestTheMeterForgetsTheMessagesOfCallsThatTheServerHasEnded` in `base/framing`.

**Cost.** None.
