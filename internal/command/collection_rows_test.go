package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func (d *database) listRows() (rows []rowformat.Row) {
	rowformat.ScanRows(d.state, 0, slotmap.SlotCount-1, func(row rowformat.Row) bool {
		rows = append(rows, row.Clone())
		return true
	})
	return rows
}

// stagePages writes the pages of the list "a" as an import does, with a deadline in one second, and returns its record.
func stagePages(t *testing.T) (d *database, record []rowformat.Row) {
	source, d := newDatabase(t), newDatabase(t)
	source.runPagedScript("RPUSH a MEMBERS MEMBERS")
	rows := source.listRows()
	staged := rowformat.Garbage{Type: rowformat.TypeList, StagedPageCount: uint64(len(rows) - 1), StagingDeadline: order.ConvertTimestamp(d.now) + 1000}
	garbageKey := rowformat.BuildGarbageKey([]byte("a"), rowformat.Generation(rows[1].StorageKey[rowformat.SlotPrefixBytes:]))
	d.unixOffset = d.parseDuration("1h")
	rows = append(rows, rowformat.Row{StorageKey: garbageKey, Value: rowformat.EncodeGarbage(staged)}.ConvertToUnixTime(d.unixOffset))
	d.submitOperation(command.CompileRows(rows[1:], command.RowOptions{Mode: command.RowModeInsert}))
	return d, rows[:1]
}

func TestStagedPagesAreAdoptedOrFreed(t *testing.T) {
	t.Run("adopted", func(t *testing.T) {
		d, record := stagePages(t)
		d.runPagedScript("free\nadvance 2s")
		step := d.collectPageSweeps()[0]
		d.runScript("advance -2s")
		d.proposeOperation(step)
		d.submitOperation(command.CompileRows(record, command.RowOptions{Mode: command.RowModeInsert}))
		d.runPagedScript("advance 2s\nfree\nLINDEX a -1 => member1999")
	})
	for name, endImport := range map[string]func(*database, []rowformat.Row){
		"abandoned": func(d *database, _ []rowformat.Row) { d.runScript("advance 2s") },
		"another key is kept": func(d *database, record []rowformat.Row) {
			d.runScript("RPUSH a 1")
			d.submitOperation(command.CompileRows(record, command.RowOptions{Mode: command.RowModeInsert}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, record := stagePages(t)
			endImport(d, record)
			stagedCount := d.countRows(rowformat.RowPage)
			if d.sweepPages(); stagedCount == 0 || d.countRows(rowformat.RowPage)+d.countRows(rowformat.RowGarbage) > 0 {
				t.Errorf("%d of %d pages remain, or their garbage row", d.countRows(rowformat.RowPage), stagedCount)
			}
		})
	}
}

func TestSlotMigrationCopiesAndDeletesAllRowsOfCollections(t *testing.T) {
	source, destination := newDatabase(t), newDatabase(t)
	source.runPagedScript("SADD {e}a MEMBERS\nDEL {e}a\nZADD {e}b PAIRS\nZREMRANGEBYRANK {e}b 10 999")
	rows := source.listRows()
	step := command.SlotMigrationStep{Slots: slotmap.Table{{First: rows[0].GetSlot(), Last: rows[0].GetSlot(), Version: 2}}, Attempt: 1}
	destination.proposeOperation(command.CompileSlotMigrationStep(step, rows))
	destination.runPagedScript("ZRANK {e}b member1000 => :10\nfree")
	for index := range rows {
		rows[index].Value = nil
	}
	if source.proposeOperation(command.CompileSlotMigrationStep(step, rows[:2])); source.countRows(rowformat.RowGarbage) > 0 {
		t.Fatal("the garbage rows are not the first two")
	}
	step.Sequence++
	if source.proposeOperation(command.CompileSlotMigrationStep(step, rows[2:])); len(source.listRows()) > 0 {
		t.Errorf("the source keeps %d rows", len(source.listRows()))
	}
}

func TestConditionalDeletionNoticesAChangeInsideAPage(t *testing.T) {
	d := newDatabase(t)
	d.runPagedScript("HSET a PAIRS")
	deletion, err := command.CompileRows(d.listRows()[:1], command.RowOptions{Mode: command.RowModeDeleteEqual})
	d.runScript("HSET a 7 member8")
	d.submitOperation(deletion, err)
	d.runPagedScript("HGET a 7 => member8")
	d.submitOperation(command.CompileRows(d.listRows()[:1], command.RowOptions{Mode: command.RowModeDeleteEqual}))
	d.runPagedScript("EXISTS a => :0")
}

func TestImportAdoptsOnlyPagesThatAreAllStaged(t *testing.T) {
	for name, sweep := range map[string]func(*database){
		"one step":  func(d *database) { d.proposeOperation(d.collectPageSweeps()[0]) },
		"all steps": (*database).sweepPages,
	} {
		t.Run(name, func(t *testing.T) {
			d, record := stagePages(t)
			d.runScript("advance 2s")
			sweep(d)
			d.runScript("advance -2s")
			reply := d.submitOperation(command.CompileRows(record, command.RowOptions{Mode: command.RowModeKeepRefunds}))
			if expected := "-" + command.ErrPagesNotStaged.Error() + "\r\n"; reply != expected {
				t.Fatalf("the reply is %q, expected %q", reply, expected)
			}
			d.runPagedScript("EXISTS a => :0")
		})
	}
}
