package statemachine

import (
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/store"
)

// stopOnExecutionError never returns. Other replicas may apply a payload that this binary cannot decode, or whose pages
// are corrupt here, so an error reply or an ignored option would make this one differ from them.
func (m *Machine) stopOnExecutionError(position order.Position, err error) {
	if errors.Is(err, command.ErrCorruptCollection) {
		m.flushBeforeFailure()
		m.store.StopOnMalformedRow(fmt.Errorf("partition %d cannot execute the write committed at %v: %w", m.options.Partition, position, err))
	}
	if errors.Is(err, command.ErrWrongVerdict) {
		err = fmt.Errorf("partition %d has an internal error at the transaction committed at %v: %w; keep the data directory and report this message",
			m.options.Partition, position, err)
	} else {
		err = fmt.Errorf("%w: partition %d cannot decode the write committed at %v: %w; run the release that wrote it",
			store.ErrVersion, m.options.Partition, position, err)
	}
	m.options.OnFailure(err)
	select {}
}

// flushBeforeFailure makes the last checkpoint durable. If the write fails at every replica, a salvage can read only their stores.
func (m *Machine) flushBeforeFailure() {
	flushed := make(chan struct{})
	m.Flush(func(order.Position) { close(flushed) })
	<-flushed // A flush that fails reports its own error.
}
