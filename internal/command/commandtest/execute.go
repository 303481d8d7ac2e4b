package commandtest

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// ApplyPayload is command.Execute at a replica that needs no reply. It panics at a payload that would stop the replica.
func ApplyPayload(state command.State, position order.Position, declared []order.KeyHash, payload []byte) {
	if _, _, err := command.Execute(state, position, declared, payload, false); err != nil {
		panic(err)
	}
}
