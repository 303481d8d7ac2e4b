package synthesis

import (
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
)

// GetFloor returns the round trip from site, which must be live in input, to its nearest live majority.
func GetFloor(input Input, site knowledge.Site) time.Duration { return newModel(input).floors[site] }
