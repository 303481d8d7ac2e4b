// Package logtransfer passes a stopped log, and its proof, to the node on which the replica continues. The source marks
// its log as a copy before the destination stores it.
package logtransfer

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"

	"golang.org/x/sync/singleflight"

	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/datadir"
)

const (
	methodFetchStoppedLog rpc.Method = "fetch-stopped-log"
	// On the stream of methodSendStoppedLog the source sends the record count and the records, the destination their checksum,
	// and the source sends the logProvenance.
	methodSendStoppedLog rpc.Method = "send-stopped-log"
)

// Request names a stopped log, and the nodes that may have it.
type Request struct {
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

// Dependencies are the parts of a node that the Service uses.
type Dependencies struct {
	Self     config.NodeID
	Logger   *slog.Logger
	Storage  *datadir.Directory
	Views    *view.Holder
	Calls    *rpc.Endpoint
	Replicas *replicaset.Set
}

// Service sends and receives the stopped logs of one node.
type Service struct {
	Dependencies
}

// New returns the Service of a node, and registers its call methods.
func New(dependencies Dependencies) *Service {
	s := &Service{Dependencies: dependencies}
	s.registerMethods()
	return s
}

func (s *Service) registerMethods() {
	rpc.AddStreamMethod(s.Calls, methodSendStoppedLog, s.sendStoppedLog)
	// A transfer outlives the call that started it, and a repeated call waits for the same one.
	var transfers singleflight.Group
	rpc.AddMethod(s.Calls, methodFetchStoppedLog, func(ctx context.Context, transfer Request) (membership.LogCopyID, error) {
		select {
		case result := <-transfers.DoChan(fmt.Sprint(transfer.Partition, transfer.Version), func() (any, error) {
			return s.prepareLogCopy(context.WithoutCancel(ctx), transfer)
		}):
			return result.Val.(membership.LogCopyID), result.Err
		case <-ctx.Done():
			return 0, errors.New("its log is being copied")
		}
	})
}

// RequestLogCopy has the named destination fetch a stopped log. It returns the ID of the copy, or zero if no source has the log.
func RequestLogCopy(ctx context.Context, calls *rpc.Endpoint, destination string, transfer Request) (membership.LogCopyID, error) {
	return rpc.CallNamedNode[membership.LogCopyID](ctx, calls, destination, methodFetchStoppedLog, transfer)
}

// useStoppedLog runs operation while the node has the membership of transfer, so that no replica uses the log.
func (s *Service) useStoppedLog(transfer Request, operation func() error) error {
	s.Replicas.WaitUntilOpened()
	s.Replicas.LockView()
	defer s.Replicas.UnlockView()
	if s.Replicas.HasStopped() {
		return replicaset.ErrStopping
	} else if s.Views.GetMembership().Version != transfer.Version {
		return agreement.ErrMembershipChanged
	}
	return operation()
}

func (s *Service) sendStoppedLog(_ context.Context, transfer Request, stream io.ReadWriter) error {
	var records [][]byte
	err := s.useStoppedLog(transfer, func() (err error) {
		records, err = s.Storage.ReadStoppedLog(transfer.Partition)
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
	if err := s.useStoppedLog(transfer, func() (err error) {
		proof, err = s.Storage.MarkLogCopy(s.Views.GetMembership().FindPartition(transfer.Partition))
		return s.Replicas.StopOnError(err)
	}); err != nil {
		return err
	}
	return encoder.Encode(logProvenance{proof, s.Storage.Log.IsCopy()})
}

// prepareLogCopy fetches the log unless this node has an intact copy under the same fence. It returns the copy's ID, or zero if no source has the log.
func (s *Service) prepareLogCopy(ctx context.Context, transfer Request) (membership.LogCopyID, error) {
	id := transfer.Partition
	var hasCopy bool
	err := s.useStoppedLog(transfer, func() (err error) {
		hasCopy, err = s.Storage.CheckLogCopy(id) // An unfinished vote may name its ID.
		return err
	})
	if err == nil && !hasCopy {
		err = s.fetchStoppedLog(ctx, transfer)
	}
	if err != nil {
		return 0, err
	}
	var copyID membership.LogCopyID
	err = s.useStoppedLog(transfer, func() (err error) {
		if !s.Storage.HasStoppedLog(id) {
			return nil
		}
		if _, err = s.Storage.MarkLogCopy(s.Views.GetMembership().FindPartition(id)); err == nil {
			copyID, err = s.Storage.ReadLogCopyID(id)
		}
		return s.Replicas.StopOnError(err)
	})
	return copyID, err
}

func (s *Service) fetchStoppedLog(ctx context.Context, transfer Request) error {
	for _, name := range transfer.Sources {
		source, err := s.Views.GetCluster().FindNode(name)
		if err != nil {
			return err
		}
		var isFound bool
		if source == s.Self {
			isFound = s.Storage.HasStoppedLog(transfer.Partition)
		} else if isFound, err = s.receiveStoppedLog(ctx, source, transfer); errors.Is(err, os.ErrDeadlineExceeded) &&
			s.Storage.CheckRedundancy([]placement.PartitionID{transfer.Partition}) == nil {
			// A node whose disk hangs still answers other calls, but is as useless as an unreachable one.
			s.Logger.Warn("continuing without the stopped log of a node that sends nothing", "partition", transfer.Partition, "peer", name, "error", err)
		} else if err != nil {
			return fmt.Errorf("copy its log from node %s, which must be stopped if it cannot send it: %w", name, err)
		}
		if isFound {
			break
		}
	}
	return nil
}

func (s *Service) receiveStoppedLog(ctx context.Context, source config.NodeID, transfer Request) (isFound bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := s.Calls.OpenStream(ctx, source, methodSendStoppedLog, transfer)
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
	return true, s.useStoppedLog(transfer, func() error {
		if provenance.IsCopy {
			if err := s.Storage.Log.SetCopy(true); err != nil {
				return s.Replicas.StopOnError(err)
			}
		}
		return s.Replicas.StopOnError(s.Storage.WriteLogCopy(s.Views.GetMembership().FindPartition(transfer.Partition), records, provenance.Proof))
	})
}

func computeLogChecksum(records [][]byte) (checksum uint32) {
	for _, record := range records {
		checksum = crc32.Update(checksum, diskfile.ChecksumTable, record)
	}
	return checksum
}
