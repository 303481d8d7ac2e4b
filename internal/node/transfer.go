package node

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/machine"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/placement"
)

// snapshotBytesPerSecond throttles one snapshot transfer, to leave the sender's disk, processor and
// link to commits. It ends once the log that the receiver needs afterwards fills half of its limit.
const snapshotBytesPerSecond = 48 << 20

// fetchSnapshot stages a snapshot from the replica at source.
func (n *node) fetchSnapshot(ctx context.Context, id placement.PartitionID, source knowledge.Site) (*machine.Staged, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection, err := n.openCall(ctx, source, callRequest{Method: methodSnapshot, Partition: id})
	if err != nil {
		return nil, fmt.Errorf("request a snapshot from %s: %w", n.getCluster().Sites[source].Name, err)
	}
	receiver := n.getMachine(id)
	if receiver == nil {
		return nil, fmt.Errorf("partition %d has left this node", id)
	}
	return receiver.ReceiveSnapshot(bufio.NewReader(connection))
}

func (n *node) sendSnapshot(ctx context.Context, id placement.PartitionID, output io.Writer) error {
	source := n.getPartitions()[id]
	if source == nil {
		return fmt.Errorf("partition %d is not placed on this node", id)
	}
	return source.UseSnapshot(ctx, order.Position{}, func(snapshot *machine.Snapshot) error {
		_, err := snapshot.WriteTo(&throttledWriter{output: output, start: time.Now(), isUrgent: source.IsRetentionHalfFull})
		return err
	})
}

// throttledWriter keeps the mean rate since start within snapshotBytesPerSecond, unless isUrgent.
type throttledWriter struct {
	output    io.Writer
	start     time.Time
	byteCount int64
	isUrgent  func() bool
}

func (w *throttledWriter) Write(data []byte) (int, error) {
	if !w.isUrgent() {
		time.Sleep(time.Until(w.start.Add(time.Duration(float64(w.byteCount) / snapshotBytesPerSecond * float64(time.Second)))))
	}
	w.byteCount += int64(len(data))
	return w.output.Write(data)
}
