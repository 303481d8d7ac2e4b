package rowformat

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestDeltaRestoresValueAndGrowsOnlyWithItsChanges(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	generateBytes := func(length int) []byte {
		generated := make([]byte, length)
		_, _ = source.Read(generated) // never fails
		return generated
	}
	for range 2000 {
		base := generateBytes(random.IntN(1 << random.IntN(14)))
		if random.IntN(4) == 0 {
			base = bytes.Repeat([]byte("v"), len(base))
		}
		value, changeCount := slices.Clone(base), random.IntN(5)
		for range changeCount {
			start := random.IntN(len(value) + 1)
			value = slices.Replace(value, start, min(start+random.IntN(10), len(value)), generateBytes(random.IntN(10))...)
		}
		delta := EncodeDelta(base, value)
		if actual, err := ApplyDelta(base, delta); err != nil || !bytes.Equal(actual, value) || len(delta) > 40*(changeCount+1) {
			t.Fatalf("%d changes of %d bytes have a delta of %d bytes, which gives the error %v or another value", changeCount, len(base), len(delta), err)
		}
		otherBase, corrupted := generateBytes(random.IntN(2*len(base)+1)), slices.Clone(delta)
		corrupted[random.IntN(len(corrupted))] ^= 1 << random.IntN(8)
		for _, arguments := range [][2][]byte{{otherBase, delta}, {base, corrupted}, {base, delta[:random.IntN(len(delta))]}} {
			if actual, err := ApplyDelta(arguments[0], arguments[1]); !errors.Is(err, ErrDeltaMismatch) && !bytes.Equal(actual, value) {
				t.Fatalf("another base or a damaged delta gives another value and the error %v; expected ErrDeltaMismatch", err)
			}
		}
	}
}
