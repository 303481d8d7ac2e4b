// Package faults tests the promises of docs/safety.md on real onetrip processes, under a load whose
// answers are checked, while nodes crash, pause, lose their links and lose their disks.
//
// The number in a name such as TestFault04 is a fault class; journal/design/fault-tests.md lists them.
// The tests assert outcomes, never speeds. The benchmarks measure recovery times on wide-area delays:
//
//	go test ./test/faults -run '^$' -bench . -benchtime 1x
package faults
