package transport

import "github.com/vurelia/onetrip/internal/cluster/config"

// BootstrapID distinguishes clusters of the same name. It is zero until SetBootstrap.
type BootstrapID uint64

// SetBootstrap sets the ID that each sent frame carries. A received frame with any other ID is dropped, so a node
// receives only from its own bootstrap, and one without a bootstrap receives only from others without one. Streams are not checked.
func (t *Transport) SetBootstrap(id BootstrapID) { t.bootstrap.Store(uint64(id)) }

func (t *Transport) getBootstrap() BootstrapID { return BootstrapID(t.bootstrap.Load()) }

// HandleOtherBootstrap registers the handler that is called with the BootstrapID of each frame that is dropped for it.
// It runs on a fiber, so it should not block.
func (t *Transport) HandleOtherBootstrap(handler func(from config.NodeID, bootstrap BootstrapID)) {
	t.bootstrapHandler = handler
}
