package statemachine

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/store"
)

// stopOnUnknownPayload never returns. Replicas of another release may apply a payload that this binary cannot decode,
// so an error reply or an ignored option would make this one differ from them.
func (m *Machine) stopOnUnknownPayload(position order.Position, err error) {
	m.options.OnFailure(fmt.Errorf("%w: partition %d cannot decode the write committed at %v: %w; run the release that wrote it",
		store.ErrVersion, m.options.Partition, position, err))
	select {}
}
