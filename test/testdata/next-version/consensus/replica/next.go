package replica

import (
	"fmt"
	"os"
	"sync"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

var reportNextField = sync.OnceFunc(func() { fmt.Fprintln(os.Stderr, "received the next version's message field") })

// serializeNextField serializes the complement of the message's number.
func serializeNextField(c *codec.Coder, h *header) {
	if formats.Cluster(c.ClusterVersion) < formats.MaxCluster {
		return
	}
	complement := ^h.number
	if codec.Unsigned(c, &complement); complement != ^h.number {
		c.Fail("message %d has the complement %d", h.number, complement)
	} else if c.IsDecoding() {
		reportNextField()
	}
}
