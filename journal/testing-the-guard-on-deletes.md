# An independent test of the guard on deletes
