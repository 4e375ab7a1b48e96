// Package kernel tells which Linux this is, and says so when that is why something cannot work.
//
// Distributions add features to old versions. So where the kernel announces a feature, ask for that instead.
package kernel
