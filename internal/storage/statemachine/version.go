package statemachine

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/store"
)

// stopOnUnknownPayload never returns for a payload of another release. That release's replicas apply it,
// so skipping it would make this one differ from them.
func (m *Machine) stopOnUnknownPayload(payload []byte) {
	if err := command.CheckPayloadVersion(payload); err != nil {
		m.options.OnFailure(fmt.Errorf("%w: cannot execute a committed write: %w", store.ErrVersion, err))
		select {}
	}
}
