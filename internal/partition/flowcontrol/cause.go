package flowcontrol

// Cause says why a router or a replica refuses an operation for load.
type Cause uint8

// The causes of a refusal. docs/overload.md explains each.
const (
	// CauseStall is for an operation that has passed admission, and then waited too long for processors, links, pieces or a route.
	CauseStall Cause = iota
	CauseQueueFull
	CauseTimeout
	// CauseDeadline is for an operation that would start too late. It may have spent its time elsewhere.
	CauseDeadline
	CauseStoreBacklog
	CauseDiskBacklog
	CauseLinkBacklog
	CauseKeyBacklog
	CauseRefundBacklog
	CauseMemory
	// CausePartner is for a piece whose transaction another participant has refused.
	CausePartner
	CauseThrottle
	CauseCount
)

var causeNames = [CauseCount]string{
	"stall", "queue_full", "timeout", "deadline", "store_backlog", "disk_backlog", "link_backlog", "key_backlog", "refund_backlog", "memory", "partner", "throttle",
}

// String returns the name of c in metrics.
func (c Cause) String() string { return causeNames[c] }
