package command_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

func TestStreamEntryOfDocumentedSizeIsAccepted(t *testing.T) {
	knownissue.ExpectFailure(t, func() error {
		if reply := newDatabase(t).runLine("XADD stream 1-1 f " + strings.Repeat("v", 1<<20-1)); reply != "1-1" {
			return errors.New(reply)
		}
		return nil
	})
}
