package replicaset

import (
	"encoding/binary"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/transport"
)

// This file carries the messages between replicas. A frame has the partition's ID, the version of the
// sender's membership, and the message.

// newFrameSender returns the partition.datadir.Options.Send of a partition.
func (s *Set) newFrameSender(id placement.PartitionID) func(to knowledge.Site, message []byte) {
	var frame []byte // Only the log's writer sends.
	return func(to knowledge.Site, message []byte) {
		v := s.Views.Load()
		if _, isHosted := v.Replicas[id]; !isHosted {
			return
		}
		frame = binary.AppendUvarint(binary.AppendUvarint(frame[:0], uint64(id)), uint64(v.Membership.Version))
		frame = append(frame, message...)
		s.Metrics.SentBytes.Add(float64(len(frame)))
		s.Transport.Send(v.Placement.GetNode(id, to), transport.ChannelReplica, frame)
	}
}

// getSendBudget returns the bytes that the link to a partition's replica at a site can take now.
func (s *Set) getSendBudget(id placement.PartitionID, to knowledge.Site) int {
	v := s.Views.Load()
	if _, isHosted := v.Replicas[id]; !isHosted {
		return 0
	}
	return s.Transport.MeasureCapacity(v.Placement.GetNode(id, to)).Budget
}

// hasSlowFrame is transport.HasSlowFrame for the link from a partition's replica at a site.
func (s *Set) hasSlowFrame(id placement.PartitionID, from knowledge.Site, period time.Duration) bool {
	v := s.Views.Load()
	_, isHosted := v.Replicas[id]
	return isHosted && s.Transport.HasSlowFrame(v.Placement.GetNode(id, from), period)
}

// ReceiveReplicaFrame passes the message of a frame to its replica.
func (s *Set) ReceiveReplicaFrame(from config.NodeID, frame []byte) {
	v := s.Views.Load()
	id, idSize := binary.Uvarint(frame)
	version, versionSize := binary.Uvarint(frame[max(idSize, 0):])
	if idSize <= 0 || versionSize <= 0 {
		s.Logger.Error("dropped a replica message", "from", v.Cluster.Nodes[from].Name, "error", "the frame has an invalid header")
	} else if target, site := v.FindReceiver(placement.PartitionID(id), from, membership.Version(version)); target != nil {
		target.Receive(site, frame[idSize+versionSize:])
	}
	if membership.Version(version) > v.Membership.Version {
		s.RequestMembership(from)
	}
}
