package transport

import (
	"bytes"
	"testing"
)

func decodeFrame(encoded []byte) (frame, error) {
	decoder := frameDecoder{input: bytes.NewReader(encoded), maxPayloadSize: 1 << 16}
	return decoder.readFrame()
}

func TestEveryBitFlipAndTruncationIsDetected(t *testing.T) {
	encoded := appendFrame(nil, frame{channel: ChannelRouter, sendTime: 12345, payload: []byte("payload")})
	for bit := range 8 * len(encoded) {
		damaged := bytes.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := decodeFrame(damaged); err == nil {
			t.Errorf("frame with bit %d flipped was accepted", bit)
		}
		if _, err := decodeFrame(encoded[:bit/8]); err == nil {
			t.Errorf("frame truncated to %d bytes was accepted", bit/8)
		}
	}
}

func FuzzFrameDecoder(f *testing.F) {
	f.Add(appendFrame(nil, frame{channel: ChannelProbe, sendTime: -1, payload: []byte("payload")}))
	f.Add(appendFrame([]byte("ONETRIP\x01"), frame{channel: channelControl}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded, err := decodeFrame(input); err == nil && !bytes.HasPrefix(input, appendFrame(nil, decoded)) {
			t.Errorf("decoded %+v, which is not a prefix of the input", decoded)
		}
		if payload, err := readHandshake(bytes.NewReader(input)); err == nil && len(payload) > maxHandshakeSize {
			t.Errorf("accepted a handshake of %d bytes", len(payload))
		}
		if decoded, err := decodeFrame(appendFrame(nil, frame{payload: input})); len(input) <= 1<<16 && !bytes.Equal(decoded.payload, input) {
			t.Errorf("payload did not survive encoding: %v", err)
		}
	})
}
