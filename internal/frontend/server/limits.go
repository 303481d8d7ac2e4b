package server

// A connection stops reading requests while it is at one of these limits, so TCP flow control
// blocks its client. See journal/design/client-connections.md.
const (
	// maxInFlightCount operations allow 63,000 requests/s at a latency of 130 ms.
	maxInFlightCount = 8192
	// maxWriteCost bounds the sum of Operation.GetCost over the writes in flight. An idle partition admits an
	// eighth of that, and the rest waits there for up to two round trips.
	maxWriteCost = 16384
	// maxInFlightBytes bounds payloads plus the predicted sizes of their replies.
	maxInFlightBytes = 32 << 20
	// storedByteWeight lets the operations in flight touch 8 MiB of stored values. A partition always admits that much.
	storedByteWeight = 4
	// maxBufferedBytes bounds complete replies that are not sent yet, with requestOverheadBytes
	// for each. It is what a client can pipeline before it has to read.
	maxBufferedBytes     = 64 << 20
	requestOverheadBytes = 128
)

// The size of a reply is only predicted when its request is admitted. After a misprediction, a
// large reply that would take its connection past discardThresholdBytes is replaced by an error.
const (
	// initialReplyEstimate admits 256 reads before the first reply has been seen.
	initialReplyEstimate = maxInFlightBytes / 256
	// replyEstimateDecay is the number of small replies that reduce an estimate by a factor of e.
	replyEstimateDecay = 32
	// discardThresholdBytes allows 256 values of the maximum size above maxBufferedBytes.
	discardThresholdBytes = maxBufferedBytes + 256<<20
	// discardLimitFactor times Options.MaxClientBytes is the same threshold for the node.
	discardLimitFactor = 2
	// minDiscardedBytes is the size of the smallest reply that may be replaced.
	minDiscardedBytes = 1 << 10
)

var (
	replyReadDiscarded = []byte("-OVERLOADED the reply exceeds the limit on unread replies " +
		"of the connection or the node; pipeline fewer large reads\r\n")
	replyWriteDiscarded = []byte("-UNKNOWN the reply to this write exceeds the limit on unread replies of the connection or the node\r\n")
)
