package statemachine

import "github.com/vurelia/onetrip/internal/command"

// ListSlots returns the distinct hash slots of the keys of payload. Any goroutine may call it.
func (*Machine) ListSlots(payload []byte) []uint16 { return command.ListSlots(payload) }
