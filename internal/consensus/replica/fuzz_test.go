package replica

import (
	"bytes"
	"errors"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// addMessageSeeds adds one message of each length from runRecordedHistory.
func addMessageSeeds(f *testing.F) {
	n, _ := runRecordedHistory(f)
	lengths := map[int]bool{}
	for _, encoded := range n.network.messages {
		if !lengths[len(encoded)] {
			lengths[len(encoded)] = true
			f.Add(encoded)
		}
	}
}

// FuzzDecodeMessage checks that input is either refused as malformed, or has a stable encoding.
func FuzzDecodeMessage(f *testing.F) {
	addMessageSeeds(f)
	code := format{siteCount: testSiteCount}.serializeMessage
	f.Fuzz(func(t *testing.T, input []byte) {
		message, err := decodeTestMessage(input)
		if err != nil {
			requireCondition(t, errors.Is(err, codec.ErrMalformed), "the error wraps codec.ErrMalformed")
			return
		}
		encoded := codec.AppendEncoded(nil, message, code)
		if message, err = decodeTestMessage(encoded); err != nil || !bytes.Equal(codec.AppendEncoded(nil, message, code), encoded) {
			t.Fatalf("the encoding %x is not stable; its decoding error is %v", encoded, err)
		}
	})
}

// FuzzReceive checks that no decodable message makes a serving replica panic. The replica holds no
// proposal, because a seal that contradicts a decision is meant to stop it.
func FuzzReceive(f *testing.F) {
	addMessageSeeds(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		message, err := decodeTestMessage(input)
		if err != nil {
			return
		}
		a, b, _ := startNodes(t, buildTestPlan(true))
		// The header fields that would have the message ignored are taken from a real one.
		h, previous := &message.header, &b.peers[a.site].header
		h.cluster, h.member, h.number = previous.cluster, previous.member, previous.number+1
		b.receiveMessage(b.getClock(), a.site, message)
		b.submitRequest("")
		b.submitRequest("x")
		for range 3 {
			b.sendTo()
		}
	})
}

// FuzzReplayRecords replaces the checkpoint metadata and one record of a real disk. New must return an
// error that names the cause, or a replica that can flush.
func FuzzReplayRecords(f *testing.F) {
	image := loadGoldenImage(f, oldestRecordFormatVersion)
	for index, encoded := range image.Records {
		f.Add(uint(index), encoded, image.Checkpoint.Metadata)
	}
	f.Fuzz(func(t *testing.T, index uint, encoded, metadata []byte) {
		records := image.getRecords()
		records = records[:index%uint(len(records))+1]
		records[len(records)-1].Data = encoded
		r, _, err := openImage(Checkpoint{image.Checkpoint.Position, metadata}, records)
		if err != nil {
			requireCondition(t, errors.Is(err, codec.ErrMalformed) || errors.Is(err, ErrIncompleteLog), "the error wraps codec.ErrMalformed or ErrIncompleteLog")
			return
		}
		requireCondition(t, r.Step(Clock{Monotonic: flushInterval, Timestamp: 1}) != nil, "the replica flushes")
	})
}
