package replicaset

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// This file carries the exchange messages of transactions across partitions. An input is the same at every replica that
// has ever had it, so these frames need no membership version.

// exchangeHeader precedes the message in a frame.
type exchangeHeader struct{ sender, receiver placement.PartitionID }

func serializeExchangeHeader(c *codec.Coder, clusterVersion formats.Cluster, h *exchangeHeader) {
	formats.ExchangeMessage.Serialize(c, clusterVersion)
	codec.Unsigned(c, &h.sender)
	codec.Unsigned(c, &h.receiver)
}

// sendExchange implements partition.Options.SendExchange.
func (s *Set) sendExchange(h exchangeHeader, site knowledge.Site, message []byte) bool {
	const maxHeaderBytes = 7
	v := s.Views.Load()
	if !v.Placement.HasPartition(h.receiver) {
		return false
	}
	node := v.Placement.GetNode(h.receiver, site)
	if node == s.Self {
		return s.deliverExchange(h, site, bytes.Clone(message))
	}
	encoder := codec.NewEncoder(make([]byte, 0, maxHeaderBytes+len(message)))
	serializeExchangeHeader(encoder, s.Views.ClusterVersion.Get(), &h)
	wasSent := s.Transport.Send(node, transport.ChannelExchange, append(encoder.GetBytes(), message...))
	if !wasSent {
		s.Transport.Connect(node)
	}
	return wasSent
}

func (s *Set) deliverExchange(h exchangeHeader, senderSite knowledge.Site, message []byte) (isHosted bool) {
	receiver := s.Views.Load().Partitions[h.receiver]
	if receiver != nil {
		receiver.ReceiveExchange(h.sender, senderSite, message)
	}
	return receiver != nil
}

// ReceiveExchangeFrame passes the message of a frame to its replica.
func (s *Set) ReceiveExchangeFrame(from config.NodeID, frame []byte) {
	var h exchangeHeader
	decoder := codec.NewDecoder(frame)
	serializeExchangeHeader(decoder, formats.MaxCluster, &h)
	if message := decoder.GetBytes(); len(message) > 0 {
		s.deliverExchange(h, s.Views.GetCluster().GetSite(from), message)
	} else if err := decoder.Finish(); err != nil {
		s.Transport.ReportInvalidFrame(from, err)
	}
}

// isRetired is false for a partition that was added after this node's membership.
func (s *Set) isRetired(id placement.PartitionID) bool {
	return s.Views.GetMembership().IsRetired(id)
}
