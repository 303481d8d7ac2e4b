package command

import (
	"testing"

	"github.com/vurelia/onetrip/internal/command/registry"
)

// RemoveKeyTable returns a compiled payload in the format of release 358d835.
func RemoveKeyTable(payload []byte) ([]byte, error) {
	var decoded program
	err := decoded.decodePayload(payload)
	decoded.hasTable = false
	return decoded.encodePayload(), err
}

// RegisterCommand adds spec for the duration of a test, which must not be parallel.
func RegisterCommand(t testing.TB, spec *registry.Spec) error {
	previousSpecs, previousBuckets := specs, specsByHash
	t.Cleanup(func() { specs, specsByHash = previousSpecs, previousBuckets })
	return registerCommand(spec)
}
