package statemachine

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/store"
)

// stopOnUnknownPayload never returns for a payload that this binary cannot decode. Replicas of another release may
// apply it, so an error reply or an ignored option would make this one differ from them.
func (m *Machine) stopOnUnknownPayload(position order.Position, payload []byte) {
	if err := command.CheckPayload(&m.overlay.journal.lookahead, payload); err != nil {
		m.options.OnFailure(fmt.Errorf("%w: partition %d cannot decode the write committed at %v: %w; run the release that wrote it",
			store.ErrVersion, m.options.Partition, position, err))
		select {}
	}
}
