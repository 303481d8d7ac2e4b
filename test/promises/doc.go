// Package promises checks the documented guarantees from outside: it records what RESP clients send and
// receive while a seeded schedule of faults and membership changes runs on real processes, and checks that
// history together with concurrent backups, exports and imports. The booking scenarios run the flow of docs/booking.md
// under rolled-back disks, power-offs and wrong clocks. It shares no recorder or checker with the product.
//
//	go test -count=1 ./test/promises                                   # short delays, three scenarios
//	go test -count=1 -v ./test/promises -long -seed 2 -duration 4m     # ring7, six scenarios, time limits enforced
//	go test -count=1 -v ./test/promises -rounds grow,overload,shrink   # one cluster with these kinds of rounds
//	go test -count=1 -v ./test/promises -long -rounds limit-all        # links that carry less than the load
package promises
