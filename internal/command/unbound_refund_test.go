package command_test

import "testing"

// The hold ends 100 ms before its counter, so its refund should end with that.
func TestUnboundRefundOfALaterCounterDoesNotRecreateIt(t *testing.T) {
	for version, expected := range map[uint8]string{0: "nil", fourthReleaseVersion: "4"} {
		d := newUnboundDatabase(t)
		d.runScript("above 30s \n MULTI SET {s}hold ann EX 1; ONEXPIRE {s}hold {s}stock 4")
		d.bindRefunds()
		d.version = version
		d.runScript("above 0s \n SET {s}stock 6 PX 1100 \n above 30s \n advance 2s \n GET {s}stock => nil \n advance 40s \n sweep \n GET {s}hold => nil")
		d.runScript("GET {s}stock => " + expected)
	}
}

func TestUnboundRefundRecreatesCounterThatCertainlyEndedEarlier(t *testing.T) {
	d := newUnboundDatabase(t)
	d.runScript("SET {s}stock 6 PX 900 \n above 30s \n MULTI SET {s}hold ann EX 1; ONEXPIRE {s}hold {s}stock 4")
	d.runScript("advance 2s \n GET {s}stock => nil \n advance 40s \n sweep \n GET {s}hold => nil \n GET {s}stock => 4")
}
