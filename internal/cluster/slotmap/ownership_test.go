package slotmap

import (
	"bytes"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

func TestOnlyPhaseZeroOfEarlierReleasesIsUnknown(t *testing.T) {
	encodeOwnership := func(o *Ownership) []byte {
		encoder := codec.NewEncoder(nil)
		SerializeOwnership(encoder, o)
		return encoder.GetBytes()
	}
	for name, test := range map[string]struct {
		encoded   []byte
		phase     RestorePhase
		isUnknown bool
	}{
		"released phase 0":         {[]byte{0, 0, 0, 0, 0, 0}, 0, true},
		"released phase 0, closed": {[]byte{0, 0, 0, 0, 0, 1}, 0, true},
		"released phase 2":         {[]byte{0, 0, 0, 0, 0, 4}, 2, false},
		"current phase 0":          {encodeOwnership(&Ownership{}), 0, false},
	} {
		var decoded Ownership
		decoder := codec.NewDecoder(test.encoded)
		SerializeOwnership(decoder, &decoded)
		if err := decoder.Finish(); err != nil || decoded.RestorePhase != test.phase || decoded.IsRestoreUnknown != test.isUnknown || !bytes.Equal(encodeOwnership(&decoded), test.encoded) {
			t.Errorf("%s decodes as %+v, %v; expected %+v, and the same encoding", name, decoded, err, test)
		}
	}
}
