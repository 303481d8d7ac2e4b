package transport

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"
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

func TestOnlyASlowFrameReportsProgress(t *testing.T) {
	for byteGap, expected := range map[time.Duration]bool{slowFrameDuration / 100: false, slowFrameDuration / 4: true} {
		synctest.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			go func() {
				for _, next := range appendFrame(nil, frame{payload: []byte("ten bytes.")}) {
					time.Sleep(byteGap)
					_, _ = writer.Write([]byte{next})
				}
			}()
			hasProgress := false
			decoder := frameDecoder{input: reader, maxPayloadSize: 100, notifySlowProgress: func(time.Time) { hasProgress = true }}
			if _, err := decoder.readFrame(); err != nil || hasProgress != expected {
				t.Errorf("with %v between bytes the error is %v, and hasProgress is %t; expected nil and %t", byteGap, err, hasProgress, expected)
			}
		})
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
