package transport

import "github.com/vurelia/onetrip/internal/cluster/config"

// FoundingID distinguishes clusters of the same name. It is zero until SetFounding.
type FoundingID uint64

// SetFounding sets the ID that each sent frame carries. A received frame with any other ID is dropped, so a node
// receives only from its own founding, and one without a founding receives only from others without one. Streams are not checked.
func (t *Transport) SetFounding(id FoundingID) { t.founding.Store(uint64(id)) }

func (t *Transport) getFounding() FoundingID { return FoundingID(t.founding.Load()) }

// HandleOtherFounding registers the handler that is called with the FoundingID of each frame that is dropped for it.
// It runs on a fiber, so it should not block.
func (t *Transport) HandleOtherFounding(handler func(from config.NodeID, founding FoundingID)) {
	t.foundingHandler = handler
}
