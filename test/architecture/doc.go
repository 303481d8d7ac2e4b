// Package architecture checks the source against docs/architecture.md: the direction of imports, the
// functions on the write path, and the absence of I/O from the protocol core. It also checks the links of all docs.
package architecture
