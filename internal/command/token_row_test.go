package command_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
)

func TestOversizedTokenOfEarlierReleaseKeepsItsOutcomeInBackup(t *testing.T) {
	const maxRowBytes = 2 * registry.MaxReplyBytes
	commands := append([][][]byte{bytes.Fields([]byte("TOKEN {s} batch"))}, slices.Repeat([][][]byte{bytes.Fields([]byte("INCR {s}"))}, 200_000)...)
	source, target := newDatabase(t), newDatabase(t)
	source.isLegacy = true
	source.runScript("SET {s} text")
	if reply := source.runTransaction(commands); len(reply) <= maxRowBytes {
		t.Fatalf("the reply is %.80q; expected more than %d bytes", reply, maxRowBytes)
	}
	rows := source.collectRows()
	for index, row := range rows {
		if rows[index] = row.LimitRecordedReply(maxRowBytes); rows[index].GetSize() > maxRowBytes {
			t.Fatalf("row %q has %d bytes; expected at most %d", row.StorageKey, rows[index].GetSize(), maxRowBytes)
		}
	}
	target.writeRows(rows, command.RowOptions{Mode: command.RowModeInsert}, ":0")
	target.runScript("SET {s} 0")
	if reply := target.runTransaction(commands); !strings.Contains(reply, "has run") {
		t.Fatalf("the repeated transaction replied %.80q; expected its outcome", reply)
	}
	target.runScript("GET {s} => 0")
}
