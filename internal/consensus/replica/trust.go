package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// TrustLog is Replica.TrustDisk for the log records of a replica that does not run. It returns the proof that replaces
// current, or an error if current shows that the log was rolled back.
func TrustLog(records [][]byte, siteCount int, current DiskProof) (DiskProof, error) {
	trusted := DiskProof{IsTrusted: true}
	for index, encoded := range slices.Backward(records) {
		var decoded record
		if err := codec.DecodeInto(encoded, &decoded, format{siteCount: siteCount}.serializeRecord); err != nil {
			return current, err
		}
		if index == len(records)-1 {
			trusted.Version = decoded.version
		}
		if decoded.metadata == nil {
			continue
		}
		trusted.Incarnation, trusted.Boot = decoded.metadata.incarnation, decoded.metadata.verification.writer
		if trusted.Incarnation == current.Incarnation && trusted.Version < current.Version {
			return current, errors.New("its log is behind its proof, so the disk was rolled back")
		}
		return trusted, nil
	}
	return current, fmt.Errorf("%w: no record has metadata", ErrIncompleteLog)
}
