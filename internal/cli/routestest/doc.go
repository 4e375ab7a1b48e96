// Package routestest has only tests. They take every route by which a file can be removed or replaced,
// through the command line, the console, the S3 endpoint, a mount and the SDK, and look for it in the trash.
package routestest
