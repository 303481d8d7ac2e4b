package command

import (
	"bytes"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestPrecomputedFingerprintEqualsThatOfAReplica(t *testing.T) {
	single, err := Compile(bytes.Fields([]byte("ONCE token INCR {e}stock")), Options{})
	testutil.RequireNoError(t, err)
	transaction := NewTransaction(Options{})
	for _, line := range []string{"TOKEN {e} token", "SET {e}seat held"} {
		arguments := bytes.Fields([]byte(line))
		testutil.RequireNoError(t, transaction.AddCommand(Lookup(arguments[0]), arguments))
	}
	watched, err := transaction.Compile([]Watch{{Key: []byte("{e}stock"), Reply: []byte("$1\r\nm\r\n")}})
	testutil.RequireNoError(t, err)
	for _, payload := range [][]byte{single.Payload, watched.Payload} {
		timeBounded, _ := AddTimeBounds(formats.MaxCluster, order.NewInstant(order.Timestamp(time.Hour)), payload)
		var plain, precomputed program
		testutil.RequireNoError(t, plain.decodePayload(payload))
		testutil.RequireNoError(t, precomputed.decodePayload(timeBounded))
		if precomputed.tokenFingerprint == 0 {
			t.Fatalf("payload %q has no fingerprint", timeBounded)
		}
		for delay := range order.Milliseconds(2) { // A tombstone can raise the creation time.
			record := rowformat.TokenRecord{HasDigest: true, CreatedAt: precomputed.timeBounds.latest + delay}
			if actual, expected := precomputed.computeTokenFingerprint(&record), plain.computeTokenFingerprint(&record); actual != expected {
				t.Errorf("payload %q has the fingerprint %x after %d ms; expected %x", payload, actual, delay, expected)
			}
		}
	}
}
