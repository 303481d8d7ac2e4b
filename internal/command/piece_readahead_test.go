package command_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestAlternatingReadsOfTwoCollectionsNeedFewRounds(t *testing.T) {
	const maxRoundCount = 12
	d := newPartitionedDatabase(t, 3)
	for batch := range 40 {
		var members strings.Builder
		for index := range 500 {
			fmt.Fprintf(&members, " seat:%05d", 500*batch+index)
		}
		d.runScript("SADD a" + members.String())
		d.runScript("SADD b" + members.String())
		if batch == 7 { // This frees page numbers.
			d.runScript("SREM b" + members.String())
		}
	}
	for _, line := range []string{"SINTERCARD 2 a b => :19500", "MULTI RENAME a c; SINTERSTORE b b c; SCARD c => *3 +OK :19500 :20000"} {
		if d.runScript(line); d.roundCount > maxRoundCount {
			t.Errorf("%s: %d rounds, expected at most %d", line, d.roundCount, maxRoundCount)
		}
	}
}
