package collection

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

// The values in this file are the row format. If one changes, a log replays to other rows than it did before.

// formatRows returns the descriptor, and the number and bytes of each page, in hexadecimal.
func (s *testStore) formatRows() string {
	text := fmt.Appendf(nil, "%x", s.descriptor)
	for _, id := range s.listPageIDs() {
		text = fmt.Appendf(text, ";%d:%x", id.Number, s.pages[id])
	}
	return string(text)
}

func TestRowsMatchGoldenBytes(t *testing.T) {
	const generation = "8877665544332211 0000000000000000"
	sortedSet, list, hash, set := new(SortedSet), new(List), new(Hash), new(Set)
	element, elementBody := []byte(strings.Repeat("e", 300)), "00"+strings.Repeat("65", 300)
	for _, test := range []struct {
		name       string
		collection anyCollection
		modify     func() error
		expected   string
	}{
		{"set", set, func() error { return discardResult(set.AddMember([]byte("a"))) }, "12 00 0c 11000100 f1c44ed2 0200 0161"},
		{"hash", hash, func() error { return discardResult(hash.SetValue([]byte("a"), []byte("v"))) }, "12 00 0d 11000100 f1c44ed2 0300 016176"},
		{"sorted set", sortedSet, func() error { return discardResult(sortedSet.SetScore([]byte("a"), -2)) },
			"16 00 14 11000100 f1c44ed2 0a00 0161 ffffffffffffff3f 10 12000100 ffffffffffffff3f 0200 0161"},
		{"list", list, func() error { return cmp.Or(list.PushElement(FromLast, []byte("a")), list.PushElement(FromFirst, nil)) },
			"11 00 0a 10000200 0000 0200 0061"},
		{"overflow page", list, func() error { return list.PushElement(FromLast, make([]byte, 330)) },
			"11 01" + generation + "01 11 10000100 0b00 80 010000000000 4a010000 ;1: 14" + strings.Repeat("00", 330)},
		{"branch", list, func() (err error) {
			for range 4 {
				err = cmp.Or(err, list.PushElement(FromLast, element))
			}
			return err
		}, "11 02" + generation + "02 1c 10010200 0000 010000000000 03000000 0000 020000000000 04000000" +
			";1: 10000300 2d01 5a02 8703" + strings.Repeat(elementBody, 3) + ";2: 10000100 2d01" + elementBody},
	} {
		store := newTestStore(t)
		store.runCommand(test.collection, test.modify)
		requireEqual(t, "rows of the "+test.name, store.formatRows(), strings.ReplaceAll(test.expected, " ", ""))
	}
}

func TestRowsOfLargeCollectionsMatchGoldenDigests(t *testing.T) {
	expectedDigests := map[string]string{"sorted set": "4a039c065778efaa", "list": "ca414356274cdafc", "hash": "c2f9ed22379fa955", "set": "7fded51382b79e6b"}
	for _, example := range createExamples(t) {
		if digest := fmt.Sprintf("%.8x", sha256.Sum256([]byte(example.store.formatRows()))); digest != expectedDigests[example.name] {
			t.Errorf("the rows of the %s have digest %s; expected %s", example.name, digest, expectedDigests[example.name])
		}
	}
}
