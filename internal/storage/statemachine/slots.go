package statemachine

import "github.com/vurelia/onetrip/internal/command"

// IsRandomRead implements replica.StateMachine.
func (*Machine) IsRandomRead(payload []byte) bool { return command.IsRandomRead(payload) }

// ListSlots returns the distinct hash slots of the keys of payload. Any goroutine may call it.
func (*Machine) ListSlots(payload []byte) []uint16 { return command.ListSlots(payload) }
