package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
)

func TestScanVisitsEachKeyOnceAcrossPartitions(t *testing.T) {
	const partitionCount, keyCount = 4, 400
	table := slotmap.DivideEvenly([]slotmap.PartitionID{0, 1, 2, 3})
	var partitions [partitionCount]*database
	for index := range partitions {
		partitions[index] = newDatabase(t)
	}
	runRouted := func(line string) string {
		operation := compileLine(t, line)
		owner := partitions[table.FindRun(operation.Slot).Owner]
		if !operation.MaySpanSlots() {
			return owner.runLine(line)
		}
		parts, _, err := command.SplitRead(operation, table)
		if err != nil {
			t.Fatal(err)
		}
		return formatReply(owner.submitOperation(parts[0], nil))
	}
	for index := range keyCount / 2 {
		runRouted(fmt.Sprintf("SET stable%d 1", index))
		runRouted(fmt.Sprintf("ONCE t%[1]d SET stable{hot}%[1]d 1 EX 60", index))
	}
	visitCounts := map[string]int{}
	for cursor, pageIndex := "", 0; cursor != "0"; pageIndex++ {
		words := strings.Fields(runRouted("SCAN 0" + cursor + " MATCH stable* COUNT 7 TYPE string"))
		if cursor = words[1]; len(words[3:]) > 7 {
			t.Fatalf("a page has %d keys, expected at most 7", len(words[3:]))
		}
		for _, key := range words[3:] {
			visitCounts[key]++
		}
		runRouted(fmt.Sprintf("SET added{hot}%d 1", pageIndex))
	}
	for key, visitCount := range visitCounts {
		if visitCount != 1 {
			t.Errorf("%s was returned %d times", key, visitCount)
		}
	}
	if len(visitCounts) != keyCount {
		t.Errorf("SCAN returned %d keys, expected %d", len(visitCounts), keyCount)
	}
}

func TestScanArguments(t *testing.T) {
	newDatabase(t).runScript(`
		SET a 1
		SCAN 0 => *2 0 *1 a
		SCAN 0 TYPE list => *2 0 *0
		SCAN x => -ERR invalid cursor
		SCAN 70368744177664 => -ERR invalid cursor
		SCAN 0 COUNT 0 => -ERR syntax error
		SCAN 0 COUNT x => -ERR value is not an integer or out of range
		SCAN 0 MATCH => -ERR syntax error`)
}
