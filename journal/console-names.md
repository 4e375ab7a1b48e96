# The console, and names for one directory

**The problem.** The console was written when a name kept the whole tree. Tried in a browser at b2cf8374, it could not name a directory,
and gave a project's token no page of versions. It also gave one wrong answer. Above a named directory it showed totals of 0 over rows
that the name does not keep, and offered to restore them all.

**The cause of the wrong answer.** A page looks its path up by name, and then reads by the number that came back, so that all is of one version.
The lookup succeeds on the way to the named directory, with no totals, and the number has no such scope while the history lasts.
Now a directory with no totals is also listed by the name, which the servers refuse, and the page says what the name keeps.
Reading everything by name was rejected: a name can be released and given again between two pages of a listing.

| fault | mend | rejected |
|---|---|---|
| A run that was deleted file by file came back empty. | Its row undoes the whole removal, as `trash restore PATH` does, if it is the newest item there and the place is free. That has an hour, and goes on if the browser leaves. | Merging into a directory that has taken the place, since a click does not say that two runs may be mixed. |
| An item that somebody had just restored was "not allowed". | After a denial the console looks for the item in the token's own listing. | Having the servers tell missing from forbidden, which would tell of others' items. |
| Back from "See what changed" gave the browser's error. | A guard's refusal redirects to an address of its own, and the comparison links back to the change. | The refusal's words in that address: anybody could then write a page of the console. |
| The root asked a signed-in person for the token. | It offers a link to the session, whose path is in `localStorage`. That is for one port, as a cookie is not. | A cookie for the root, which every port of the host would get. Going on unasked, which leaves no way to sign in with a second token. |
| Joiners and full-width spaces were escaped. | They are shown, but a joiner only after a visible character that is not ASCII. | Showing all: `run7` could have an invisible twin. |

The trash's filter still does not find a bare name inside a directory that was deleted whole, since no request lists the inside of an item.
The page now says that the full path finds it.
