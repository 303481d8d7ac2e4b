package slowlog

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

func TestLogKeepsTheLatestEntriesAtEachCapacity(t *testing.T) {
	log, nextID := New(), int64(0)
	var expectedIDs []int64
	for _, capacity := range []int{3, 20, 2, 0, 1, 5} {
		log.SetCapacity(int64(capacity))
		for range 7 {
			log.AddEntry(&Entry{})
			expectedIDs = slices.Insert(expectedIDs, 0, nextID)
			expectedIDs, nextID = expectedIDs[:min(len(expectedIDs), capacity)], nextID+1
			if entries := log.ListEntries(MaxCapacity); !slices.EqualFunc(entries, expectedIDs, func(entry Entry, id int64) bool { return entry.id == id }) {
				t.Fatalf("at capacity %d the entries are %v, expected the IDs %v", capacity, entries, expectedIDs)
			}
		}
	}
}

func TestArgumentsMarkOmissions(t *testing.T) {
	longest := strings.Repeat("k", excerptBytes-len("SET")-2)
	for line, expected := range map[string]string{
		"SET,,v":                    "SET,,v",
		"SET," + longest:            "SET," + longest,
		"SET," + longest[1:] + ",v": "SET," + longest[1:] + ",... (1 more arguments)",
		"SET," + longest + "kk,v,w": "SET," + longest + "... (2 more bytes),... (2 more arguments)",
	} {
		var copied Arguments
		arguments := bytes.Split([]byte(line), []byte(","))
		copied.CopyCommand(arguments, len(arguments))
		if actual := strings.Join(copied.listWords(), ","); actual != expected {
			t.Errorf("the words are %q, expected %q", actual, expected)
		}
	}
}
