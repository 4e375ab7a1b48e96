# `get -r` showed more than a directory's name keeps

**How it showed.** With a name for `/runs/42`, `get -r --at NAME /runs` and `sync --get` copied all of `/runs`. Whoever checked a name so would think that it kept all that. A day later the rest is gone.

**Cause.** Both turn the name into its number first. By its number, a version shows everything for as long as it is in the history.

**Fix.** They first ask about the path by the name.

**Test.** `cli/testdata/directory_names.txt`.
