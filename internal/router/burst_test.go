package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/transport"
)

func TestPipelineWaitsForBrieflySaturatedDetour(t *testing.T) {
	s := startDetour(t)
	s.setCapacity(0, saturatedCapacity)
	var writes []*call
	for range 1000 {
		writes = append(writes, s.submitOperation(s.nodes[0], 1, command.KindWrite, 1))
	}
	s.runFor(300 * time.Millisecond)
	s.setCapacity(0, transport.Capacity{})
	s.runFor(time.Second)
	knownissue.ExpectFailure(t, func() error {
		for index, write := range writes {
			if !write.isSuccessful() {
				return fmt.Errorf("write %d got %q; expected a success once the link has a budget", index, write.reply)
			}
		}
		return nil
	})
}
