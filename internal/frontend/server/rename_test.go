package server

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestEachRenameOfAChainPaysForItsLongValue(t *testing.T) {
	lengths, firstKey := new(rowformat.LengthTable), []byte("{a}0")
	lengths.RecordRow(string(rowformat.AppendRecordKey(nil, firstKey, order.HashKey(firstKey))), rowformat.MaxValueBytes)
	var p pipeline
	checkCharge := func(line string) error {
		operation, err := command.Compile(bytes.Fields([]byte(line)), command.Options{})
		testutil.RequireNoError(t, err)
		var r request
		if p.chargeStoredValues(&r, &operation, lengths); r.inFlightBytes < rowformat.MaxValueBytes {
			return fmt.Errorf("%s is charged %d bytes, expected at least %d", line, r.inFlightBytes, rowformat.MaxValueBytes)
		}
		return nil
	}
	testutil.RequireNoError(t, checkCharge("RENAME {a}0 {a}1"))
	knownissue.ExpectFailure(t, func() error { return checkCharge("RENAME {a}1 {a}2") })
}
