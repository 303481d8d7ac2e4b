package node

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"golang.org/x/sync/singleflight"

	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// This file passes a stopped log, and its proof, to the node on which the replica continues. The source marks its log
// as a copy before the destination stores it.

const (
	methodFetchStoppedLog rpc.Method = "fetch-stopped-log"
	// On the stream of methodSendStoppedLog the source sends the record count and the records, the destination their checksum,
	// and the source sends the logProvenance.
	methodSendStoppedLog rpc.Method = "send-stopped-log"
)

type logTransfer struct {
	Partition placement.PartitionID `json:"partition"`
	// Version is that of the membership in which the replica is stopped.
	Version membership.Version `json:"version"`
	// Sources are asked in turn, until one has the log.
	Sources []string `json:"sources"`
}

// logProvenance is what the source knows of the disk that held a log.
type logProvenance struct {
	Proof replica.DiskProof
	// IsCopy is the source's wal.Log.IsCopy.
	IsCopy bool
}

func (n *node) setUpLogTransfer() {
	rpc.AddStreamMethod(n.calls, methodSendStoppedLog, n.sendStoppedLog)
	// A transfer outlives the call that started it, and a repeated call waits for the same one.
	var transfers singleflight.Group
	rpc.AddMethod(n.calls, methodFetchStoppedLog, func(ctx context.Context, transfer logTransfer) (membership.LogCopyID, error) {
		select {
		case result := <-transfers.DoChan(fmt.Sprint(transfer.Partition, transfer.Version), func() (any, error) {
			return n.prepareLogCopy(context.WithoutCancel(ctx), transfer)
		}):
			return result.Val.(membership.LogCopyID), result.Err
		case <-ctx.Done():
			return 0, errors.New("its log is being copied")
		}
	})
}

// useStoppedLog runs operation while the node has the membership of transfer, so that no replica uses the log.
func (n *node) useStoppedLog(transfer logTransfer, operation func() error) error {
	n.replicas.WaitUntilOpened()
	n.replicas.LockView()
	defer n.replicas.UnlockView()
	if n.replicas.HasStopped() {
		return replicaset.ErrStopping
	} else if n.views.GetMembership().Version != transfer.Version {
		return agreement.ErrMembershipChanged
	}
	return operation()
}

func (n *node) sendStoppedLog(_ context.Context, transfer logTransfer, stream io.ReadWriter) error {
	var records [][]byte
	err := n.useStoppedLog(transfer, func() (err error) {
		records, err = n.storage.ReadStoppedLog(transfer.Partition)
		return err
	})
	encoder := gob.NewEncoder(stream)
	if err == nil {
		err = encoder.Encode(len(records))
	}
	for index := 0; index < len(records) && err == nil; index++ {
		err = encoder.Encode(records[index])
	}
	if err != nil || len(records) == 0 {
		return err
	}
	var checksum uint32
	if err := gob.NewDecoder(stream).Decode(&checksum); err != nil {
		return err
	} else if expected := computeLogChecksum(records); checksum != expected {
		return fmt.Errorf("the destination's copy has the checksum %08x, expected %08x", checksum, expected)
	}
	var proof replica.DiskProof
	if err := n.useStoppedLog(transfer, func() (err error) {
		proof, err = n.storage.MarkLogCopy(n.views.GetMembership().FindPartition(transfer.Partition))
		return n.replicas.StopOnError(err)
	}); err != nil {
		return err
	}
	return encoder.Encode(logProvenance{proof, n.storage.Log.IsCopy()})
}

// prepareLogCopy fetches the log unless this node has an intact copy under the same fence. It returns the copy's ID, or zero if no source has the log.
func (n *node) prepareLogCopy(ctx context.Context, transfer logTransfer) (membership.LogCopyID, error) {
	id := transfer.Partition
	var hasCopy bool
	err := n.useStoppedLog(transfer, func() (err error) {
		hasCopy, err = n.storage.CheckLogCopy(id) // An unfinished vote may name its ID.
		return err
	})
	if err == nil && !hasCopy {
		err = n.fetchStoppedLog(ctx, transfer)
	}
	if err != nil {
		return 0, err
	}
	var copyID membership.LogCopyID
	err = n.useStoppedLog(transfer, func() (err error) {
		if !n.storage.HasStoppedLog(id) {
			return nil
		}
		if _, err = n.storage.MarkLogCopy(n.views.GetMembership().FindPartition(id)); err == nil {
			copyID, err = n.storage.ReadLogCopyID(id)
		}
		return n.replicas.StopOnError(err)
	})
	return copyID, err
}

func (n *node) fetchStoppedLog(ctx context.Context, transfer logTransfer) error {
	for _, name := range transfer.Sources {
		source, err := n.views.GetCluster().FindNode(name)
		if err != nil {
			return err
		}
		var isFound bool
		if source == n.self {
			isFound = n.storage.HasStoppedLog(transfer.Partition)
		} else if isFound, err = n.receiveStoppedLog(ctx, source, transfer); errors.Is(err, os.ErrDeadlineExceeded) &&
			n.storage.CheckRedundancy([]placement.PartitionID{transfer.Partition}) == nil {
			// A node whose disk hangs still answers other calls, but is as useless as an unreachable one.
			n.logger.Warn("continuing without the stopped log of a node that sends nothing", "partition", transfer.Partition, "peer", name, "error", err)
		} else if err != nil {
			return fmt.Errorf("copy its log from node %s, which must be stopped if it cannot send it: %w", name, err)
		}
		if isFound {
			break
		}
	}
	return nil
}

func (n *node) receiveStoppedLog(ctx context.Context, source config.NodeID, transfer logTransfer) (isFound bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := n.calls.OpenStream(ctx, source, methodSendStoppedLog, transfer)
	if err != nil {
		return false, err
	}
	decoder := gob.NewDecoder(stream)
	var recordCount int
	if err := decoder.Decode(&recordCount); err != nil || recordCount == 0 {
		return false, err
	}
	var records [][]byte
	for range recordCount {
		var record []byte
		if err := decoder.Decode(&record); err != nil {
			return false, err
		}
		records = append(records, record)
	}
	if err := gob.NewEncoder(stream).Encode(computeLogChecksum(records)); err != nil {
		return false, err
	}
	var provenance logProvenance
	if err := decoder.Decode(&provenance); err != nil {
		return false, err
	}
	return true, n.useStoppedLog(transfer, func() error {
		if provenance.IsCopy {
			if err := n.storage.Log.SetCopy(true); err != nil {
				return n.replicas.StopOnError(err)
			}
		}
		return n.replicas.StopOnError(n.storage.WriteLogCopy(n.views.GetMembership().FindPartition(transfer.Partition), records, provenance.Proof))
	})
}

func computeLogChecksum(records [][]byte) (checksum uint32) {
	for _, record := range records {
		checksum = crc32.Update(checksum, diskfile.ChecksumTable, record)
	}
	return checksum
}
