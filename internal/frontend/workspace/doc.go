// Package workspace runs a command on a private view of one version, and then publishes all that it did in one commit.
//
// The view is overlayfs over a pinned mount, so the command's changes gather in a local directory, the upper layer:
//
//	begin ─▶ mount (view.go) ─▶ run (family.go) ─▶ read the layer (scan.go) ─▶ upload (upload.go)
//	      ─▶ compare with the newest version (rebase.go) ─▶ stage, if it is large (stage.go) ─▶ commit (publish.go)
//
// Invariants:
//   - One write makes all of a task's changes, and its guards prove that they meet what the task saw.
//   - That write also marks the task as published, in its directory's entry. So nobody guesses whether it landed,
//     and it never lands twice.
//   - The local work is removed only once it is published, or is empty, or its owner drops it.
//   - What a task has changed is always worked out against the version that it saw, under force too.
//   - All the bytes that a failed task wrote are unfinished. So is a file that a killed writer or a failing disk may have spoilt.
//   - Nothing can write to the layer while it is read.
package workspace
