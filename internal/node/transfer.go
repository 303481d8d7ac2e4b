package node

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/machine"
	"github.com/vurelia/onetrip/internal/placement"
)

// snapshotBytesPerSecond throttles the rows of one snapshot transfer, to leave the sender's disk, processor
// and link to commits.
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
	snapshot, err := source.TakeSnapshotWithChanges(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	resumeTime := time.Now()
	_, err = snapshot.WriteThrottled(output, func(byteCount int) {
		time.Sleep(time.Until(resumeTime))
		resumeTime = resumeTime.Add(time.Duration(byteCount) * time.Second / snapshotBytesPerSecond)
	})
	return err
}
