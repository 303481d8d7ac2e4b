package replicaset

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// snapshotBytesPerSecond throttles the rows of one snapshot transfer, to leave the sender's disk, processor
// and link to commits.
const snapshotBytesPerSecond = 48 << 20

const methodSnapshot rpc.Method = "snapshot"

// registerMethods registers the call method that sends a snapshot to another replica.
func (s *Set) registerMethods() {
	rpc.AddStreamMethod(s.Calls, methodSnapshot, s.sendSnapshot)
	rpc.AddMethod(s.Calls, methodListUptimes, s.serveListUptimes)
}

// fetchSnapshot stages a snapshot from the replica at source, which sends only the rows that differ here.
func (s *Set) fetchSnapshot(ctx context.Context, id placement.PartitionID, source knowledge.Site) (*statemachine.Staged, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	target, err := s.Views.FindReplicaNode(id, source)
	if err != nil {
		return nil, err
	}
	local, err := s.Views.FindLocalPartition(id)
	if err != nil {
		return nil, err
	}
	rows, err := local.OpenView(ctx, statemachine.ViewOptions{})
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	connection, err := s.Calls.OpenStream(ctx, target, methodSnapshot, id)
	if err != nil {
		return nil, fmt.Errorf("request a snapshot from %s: %w", s.Views.GetCluster().Sites[source].Name, err)
	}
	receiver := s.Views.GetMachine(id)
	if receiver == nil {
		return nil, fmt.Errorf("partition %d has left this node", id)
	}
	base := rows.NewTransferBase(connection)
	defer base.Close()
	return receiver.ReceiveSnapshot(bufio.NewReader(connection), base)
}

func (s *Set) sendSnapshot(ctx context.Context, id placement.PartitionID, connection io.ReadWriter) error {
	source, err := s.Views.FindLocalPartition(id)
	if err != nil {
		return err
	}
	snapshot, err := source.OpenView(ctx, statemachine.ViewOptions{StreamsChanges: true})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	resumeTime := time.Now()
	return snapshot.WriteThrottled(connection, connection, func(byteCount int) {
		time.Sleep(time.Until(resumeTime))
		resumeTime = resumeTime.Add(time.Duration(byteCount) * time.Second / snapshotBytesPerSecond)
	})
}
