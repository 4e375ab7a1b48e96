# A Writer that only appends follows an emptying

## The problem

Once [every emptying began a new content](last-to-empty.md), a truncation to 0 looked just like a put: the same id, and a new birth.
So an SDK `Writer` that appended to a log, or Python's mode `a`, failed after logrotate's `copytruncate`. It had gone on before.
But a Writer must still fail if another file has been put in the place of its own (P54).

## Options

None of these was measured; they differ in what they answer.

| option | why not |
|---|---|
| Guard appends by the file's id. | A put keeps the id, so the appends would land in another's file. |
| Mark the Writer's record when the file is emptied. | A Writer has no record before its first save, and Python's has only one save. |
| Leave *attached* alone at an emptying. | Every other guard would then miss an `O_TRUNC`. |
| Have the client search the history after a refusal. | It fails once the history has expired, and the client would be deciding. |
| **Keep in the entry when the file was last put at its path in any other way.** | Chosen. It costs an emptied file one varint, and a save no request. |

## A wrong guess

"A save with nothing but appends follows" is too wide. `Writer.Write` appends, so a job that empties a file and saves it in two halves would put its second half after another job's output.
So a Writer follows only if it has never saved anything but appends.
That was still too wide, as a review found: a job that makes its file needs no truncation, and its second half followed. A Writer that has made its file does not follow either.

An independent test found two more ways round. `SaveTo` of the Writer's own path named no content, and so mixed two rewrites; it now does, if the Writer has made or emptied the file.
And `resave` added kept appends to whatever had the name, as at b2cf8374. The committer sends even a displaced save's appends on to the successor,
and to turn them into writes at offsets would overwrite those of a fellow appender. So they are [now refused](bugs/resave-added-a-writers-appends-to-anothers-output.md).
