# A restore or a put opened up what was private

**How it showed.** One file restored from a directory of mode 700 came back in one of 755. `put -r` changed an existing 700 to 777, and dropped owners.

**Cause.** Parents were made with defaults, and `put` set modes whatever was there.

**Fix.** Parents are made [as they were](../restore-to-a-version.md). `put` sends modes as defaults, and makes each directory with its own mode from the start.

**Test.** `TestARestoreMakesAPrivateDirectoryAsItWas`, `cli/testdata/private.txt`.
