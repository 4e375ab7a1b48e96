// Package registerpb holds the register's messages, on the wire and on disk.
package registerpb
