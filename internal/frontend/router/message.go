package router

import (
	"math/bits"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// token identifies one incarnation of one end of a link. It is drawn at random.
type token uint64

// requestNumber counts the requests of a link. With the sender's token it forms a request ID that
// is never reused.
type requestNumber uint64

// partitionSet has one bit for each partition.
type partitionSet []byte

// newPartitionSet returns a set of at least one byte, which a header can tell from an absent one.
func newPartitionSet(partitionCount int) partitionSet {
	return make(partitionSet, partitionCount/8+1)
}

func (s *partitionSet) addPartition(partition placement.PartitionID) {
	for int(partition/8) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[partition/8] |= 1 << (partition % 8)
}

func (s partitionSet) hasPartition(partition placement.PartitionID) bool {
	return int(partition/8) < len(s) && s[partition/8]&(1<<(partition%8)) != 0
}

func (s partitionSet) countPartitions() (count int) {
	for _, element := range s {
		count += bits.OnesCount8(element)
	}
	return count
}

// header starts each message, and entryCount entries follow it. A message without entries is a heartbeat.
type header struct {
	senderToken token
	// receiverToken is the receiver's token as the sender last saw it.
	receiverToken token
	// sequence counts the messages sent under senderToken, from 0.
	sequence uint64

	// isReceiving is set if the sender is getting the receiver's heartbeats.
	isReceiving bool
	// isInUse is set if the sender needs the receiver's heartbeats.
	isInUse bool
	// heartbeatInterval is the time within which the next message follows.
	heartbeatInterval time.Duration
	// The sender accepts requests that echo leaseExpiry until its own clock reaches that value,
	// which is in leaseDuration.
	leaseExpiry       time.Duration
	leaseDuration     time.Duration
	echoedLeaseExpiry time.Duration
	// echoedSendTime is the sender's link.peerSendTime.
	echoedSendTime time.Duration
	// clockOffset is the sender's link.clockOffset.
	clockOffset time.Duration

	// The advertisement is unchanged if its served set has no byte.
	advertisement
	// requested holds the partitions for which the sender needs a route through the receiver's site.
	requested partitionSet
	// keyCounts describes the sender's serving replicas. At most one message in each tickInterval has it.
	keyCounts  []partitionKeyCount
	entryCount uint32
}

func serializeHeader(c *codec.Coder, clusterVersion formats.Cluster, h *header) {
	formats.RouterMessage.Serialize(c, clusterVersion)
	codec.Fixed(c, &h.senderToken)
	codec.Fixed(c, &h.receiverToken)
	codec.Unsigned(c, &h.sequence)
	codec.Bool(c, &h.isReceiving)
	needsWatches := true // No release since 0.5.0 reads this flag.
	codec.Flags(c, &h.isInUse, &needsWatches)
	codec.Signed(c, &h.heartbeatInterval, 0)
	codec.Signed(c, &h.leaseExpiry, 0)
	codec.Signed(c, &h.leaseDuration, 0)
	codec.Signed(c, &h.echoedLeaseExpiry, 0)
	codec.Signed(c, &h.echoedSendTime, h.echoedLeaseExpiry)
	codec.Signed(c, &h.clockOffset, 0)
	codec.Bytes(c, (*[]byte)(&h.served))
	if c.ClusterVersion >= 3 {
		codec.Bytes(c, (*[]byte)(&h.redirected))
		codec.Slice(c, &h.delays, serializeDelay)
	}
	codec.Bytes(c, (*[]byte)(&h.requested))
	codec.Slice(c, &h.keyCounts, serializeKeyCount)
	codec.Unsigned(c, &h.entryCount)
}

// entry is a reply if isReply is set, and otherwise a request.
type entry struct {
	isReply bool
	number  requestNumber
	reply   operation.Reply

	session   operation.Session
	operation command.Operation
	deadline  time.Duration // by the sender's clock
	// isLastHop restricts the request to a replica on the receiver, which checks the link's lease.
	isLastHop bool
}

func serializeEntry(c *codec.Coder, e *entry) {
	codec.Bool(c, &e.isReply)
	codec.Unsigned(c, &e.number)
	if e.isReply {
		operation.SerializeReply(c, &e.reply)
		return
	}
	codec.Fixed(c, &e.session.Origin)
	codec.Unsigned(c, &e.session.Number)
	codec.Signed(c, &e.deadline, 0)
	codec.Bool(c, &e.isLastHop)
	command.SerializeOperation(c, &e.operation)
}

// decodeMessage appends the entries of payload, which they alias, to entries. A reply is copied unless it is nearly all of
// payload, since a client that does not read it is charged only its length.
func decodeMessage(payload []byte, entries []entry) (header, []entry, error) {
	var decoded header
	decoder := codec.NewDecoder(payload)
	serializeHeader(decoder, formats.MaxCluster, &decoded)
	for range decoded.entryCount {
		if len(decoder.GetBytes()) == 0 {
			decoder.Fail("message ends before its %d entries", decoded.entryCount)
			break
		}
		entries = append(entries, entry{})
		last := &entries[len(entries)-1]
		if serializeEntry(decoder, last); !operation.IsRefusalReply(last.reply.Data) && len(last.reply.Data) < len(payload)-len(payload)/8 {
			last.reply.Data = slices.Clone(last.reply.Data)
		}
	}
	return decoded, entries, decoder.Finish()
}
