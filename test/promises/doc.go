// Package promises checks the documented guarantees from outside: it records what RESP clients send and
// receive while a seeded schedule of faults runs on real processes, and checks that history. It shares no
// recorder or checker with the product.
//
//	go test -count=1 ./test/promises                                   # short delays, one pass over the faults
//	go test -count=1 -v ./test/promises -long -seed 2 -duration 4m     # ring7, with the time limits enforced
package promises
