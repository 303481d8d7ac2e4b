package rowstream

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func encodeStream(t *testing.T, valueSizes ...int) (stream []byte, rows []rowformat.Row) {
	var output bytes.Buffer
	writer := NewWriter(&output, Header{SlotRange: AllSlots})
	for index, size := range valueSizes {
		row, err := rowformat.EncodeKey(rowformat.Key{Name: fmt.Append(nil, index), Value: make([]byte, size)})
		if err = errors.Join(err, writer.WriteRow(row), writer.SendKeepAlive()); err != nil {
			t.Fatal(err)
		}
		rows = append(rows, row)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return output.Bytes(), rows
}

func decodeStream(stream []byte) (rows []rowformat.Row, err error) {
	_, err = Read(bytes.NewReader(stream), func(row rowformat.Row) error {
		rows = append(rows, row.Clone())
		return nil
	})
	return rows, err
}

func TestReadReturnsTheWrittenRows(t *testing.T) {
	stream, expected := encodeStream(t, 0, bufferSize, 1, rowformat.MaxValueBytes, 100)
	if rows, err := decodeStream(stream); err != nil || !reflect.DeepEqual(rows, expected) {
		t.Errorf("Read returned %d rows and %v, expected the %d written rows", len(rows), err, len(expected))
	}
}

func TestReadReturnsTheWrittenHeader(t *testing.T) {
	var stream bytes.Buffer
	expected := Header{SlotRange: SlotRange{FirstSlot: 3, LastSlot: 700}, ClockMilliseconds: 1_800_000_000_000, LegacyDelayMilliseconds: 7_200_000}
	closeErr := NewWriter(&stream, expected).Close()
	if header, err := Read(&stream, nil); closeErr != nil || err != nil || header != expected {
		t.Errorf("Read returned %+v and %v, expected %+v", header, errors.Join(closeErr, err), expected)
	}
}

func TestReadRefusesEveryTruncationAndBitFlip(t *testing.T) {
	stream, _ := encodeStream(t, 0, 5, 200)
	for index := range stream {
		if _, err := decodeStream(stream[:index]); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", index, len(stream))
		}
		for bit := range 8 {
			damaged := slices.Clone(stream)
			damaged[index] ^= 1 << bit
			if _, err := decodeStream(damaged); err == nil || index == len(magic) && !errors.Is(err, diskfile.ErrVersion) {
				t.Errorf("bit %d of byte %d was flipped, and Read returned %v", bit, index, err)
			}
		}
	}
	if _, err := decodeStream(append(stream, 0)); err == nil {
		t.Error("a trailing byte was accepted")
	}
}
