package command_test

import (
	"fmt"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// formatMembers returns count copies of format, each with its index for "%[1]d".
func formatMembers(format string, count int) string {
	var members strings.Builder
	for index := range count {
		fmt.Fprintf(&members, " "+format, index)
	}
	return members.String()
}

// pagedReplacer expands arguments that give a collection dozens of pages.
var pagedReplacer = strings.NewReplacer("MEMBERS", formatMembers("member%[1]d", 2000), "PAIRS", formatMembers("%[1]d member%[1]d", 2000))

func (d *database) countRows(kind byte) (rowCount int) {
	d.state.Scan([]byte{kind}, []byte{kind + 1}, func(_, _ []byte) bool {
		rowCount++
		return true
	})
	return rowCount
}

func (d *database) collectPageSweeps() []command.Operation {
	operations, _ := new(command.GarbageSearch).CollectSteps(d.state, d.state, slotmap.Table{{Last: slotmap.SlotCount - 1, Version: 1}}, d.now)
	return operations
}

// sweepPages runs the sweep of pages until it has nothing to propose.
func (d *database) sweepPages() {
	d.t.Helper()
	for range 100 {
		operations := d.collectPageSweeps()
		if len(operations) == 0 {
			return
		}
		for _, operation := range operations {
			d.proposeOperation(operation)
			d.verifyPages()
		}
	}
	d.t.Fatal("the sweep of pages has not ended after 100 searches")
}

func (d *database) verifyPages() {
	d.t.Helper()
	testutil.RequireNoError(d.t, commandtest.VerifyCollections(d.state))
}

// runPagedScript is runScript with pagedReplacer and the directive "free", for sweepPages. It verifies all pages after each line.
func (d *database) runPagedScript(script string) {
	d.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		if strings.TrimSpace(line) == "free" {
			d.sweepPages()
		} else {
			d.runScript(pagedReplacer.Replace(line))
			d.verifyPages()
		}
	}
}
