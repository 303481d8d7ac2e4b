package rdb

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The tests of package backup compare the values of each encoding with those of a running server.

func decodeSnapshot(snapshot []byte) (entries []string, err error) {
	_, err = Decode(bufio.NewReader(bytes.NewReader(snapshot)), func(entry Entry) error {
		entries = append(entries, fmt.Sprintf("%d %s %v %d %t", entry.Database, entry.Name, entry.Type, entry.DeadlineMilliseconds, entry.Rejection != nil))
		return nil
	})
	slices.Sort(entries)
	return entries, err
}

func readSnapshot(t *testing.T) []byte {
	snapshot, err := os.ReadFile("testdata/redis-8.8.rdb")
	testutil.RequireNoError(t, err)
	return snapshot
}

func TestDecodeListsEveryKey(t *testing.T) {
	entries, err := decodeSnapshot(readSnapshot(t))
	expected := []string{
		"0 expiring hash 0 true", "0 hash hash 0 false", "0 integers set 0 false", "0 list list 0 false", "0 set set 0 false",
		"0 stream stream 0 false", "0 text string 4000000000000 false", "0 zset zset 0 false", "3 other string 0 false",
	}
	if err != nil || !slices.Equal(entries, expected) {
		t.Fatalf("the entries are %q, %v; expected %q", entries, err, expected)
	}
}

func TestDamagedSnapshotIsAnError(t *testing.T) {
	snapshot := readSnapshot(t)
	for index := range snapshot {
		if _, err := decodeSnapshot(snapshot[:index]); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", index, len(snapshot))
		}
		for bit := range 8 {
			damaged := slices.Clone(snapshot)
			damaged[index] ^= 1 << bit
			if _, err := decodeSnapshot(damaged); err == nil {
				t.Errorf("a change of bit %d of byte %d was accepted", bit, index)
			}
		}
	}
}

func TestUnknownContentIsNamed(t *testing.T) {
	for snapshot, expected := range map[string]string{
		"REDIS0015":                  "this binary reads up to REDIS0014",
		"REDIS0014\x1c\x05seats":     `key "seats": its type has the RDB code 28`,
		"REDIS0014\xf5\x03lua":       "Onetrip lacks FUNCTION",
		"VALKEY080\x18\x05seats\x00": "its type has the RDB code 24",
	} {
		_, err := decodeSnapshot([]byte(snapshot))
		testutil.RequireError(t, err, expected)
	}
}

func TestBothBackwardLengthsOf16383AreRead(t *testing.T) {
	text := strings.Repeat("x", 16383-5)
	for _, backwardLength := range []string{"\x7f\xff", "\x00\xff\xff"} {
		listpack := "header\xf0\xfa\x3f\x00\x00" + text + backwardLength + "\x07\x01\xff"
		encoded := append([]byte{0x80, 0, 0, byte(len(listpack) >> 8), byte(len(listpack))}, listpack...)
		d := &decoder{input: bufio.NewReader(bytes.NewReader(encoded))}
		if elements := d.readListpack(); d.err != nil || len(elements) != 2 || string(elements[0]) != text || string(elements[1]) != "7" {
			t.Errorf("the backward length %q gives %.20q, %v; expected the text and 7", backwardLength, elements, d.err)
		}
	}
}
