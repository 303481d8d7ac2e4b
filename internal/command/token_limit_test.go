package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// checkLimitIsFinal runs line, which has the token t in the slot of {e} and exceeds a limit until after cleanup.
func checkLimitIsFinal(t *testing.T, newTestDatabase func() *database, setup, line, cleanup string) {
	for clusterVersion, isRecorded := range map[formats.Cluster]bool{1: false, 2: true} {
		setClusterVersion(t, clusterVersion)
		d := newTestDatabase()
		d.runScript(setup)
		refusal := d.runLine(line)
		if !strings.HasPrefix(refusal, "-ERR") || !strings.Contains(refusal, "limit") {
			t.Fatalf("the reply is %.100q, expected the error of a limit", refusal)
		}
		if d.runScript(cleanup); (d.runLine(line) == refusal) != isRecorded {
			t.Errorf("at cluster version %d, the duplicate repeats the refusal: %t, expected %t", clusterVersion, !isRecorded, isRecorded)
		} else if isRecorded {
			d.runScript("RESOLVE {e} t 1 => *1 aborted")
		}
	}
}

func TestLimitErrorUnderOnceIsRecorded(t *testing.T) {
	createDatabase := func() *database { return newDatabase(t) }
	checkLimitIsFinal(t, createDatabase, "SET {e}a "+strings.Repeat("v", rowformat.MaxValueBytes), "ONCE t APPEND {e}a x", "SET {e}a v")
	checkLimitIsFinal(t, createDatabase, "SET {e}a v"+repeatFormat("\nONEXPIRE {e}a {e}%d 1", 16), "ONCE t ONEXPIRE {e}a {e}b 1", "SET {e}a v")
}

func TestLimitsOfInputsAreRecordedUnderTheToken(t *testing.T) {
	createDatabase := func() *database { return newPartitionedDatabase(t, 5) }
	checkLimitIsFinal(t, createDatabase, repeatFormat("SETRANGE {b}%d 1048575 x\n", 9),
		"MULTI TOKEN {e} t; INCR {e}stock"+repeatFormat("; GETRANGE {b}%d 0 9", 9), "DEL"+repeatFormat(" {b}%d", 9))
	// Each key's name depends on a value in the other partition.
	var setup []string
	for index := range 40 {
		setup = append(setup, fmt.Sprintf("MSET {e}%d {b}%[1]d {b}%[1]d {e}%d", index, index+1))
	}
	chain := strings.Repeat("redis.call('GET',", 60) + "KEYS[1]" + strings.Repeat(")", 60)
	checkLimitIsFinal(t, createDatabase, strings.Join(setup, "\n"), "ONCE t EVAL return("+chain+") 2 {e}0 {b}", "SET {e}0 {e}0")
}
