package stream

import (
	"cmp"
	"math"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
)

// claim is one run of XCLAIM or XAUTOCLAIM.
type claim struct {
	*call
	group        *collection.Group
	consumer     *collection.Consumer
	minIdleTime  int64
	deliveryTime int64
	// deliveryCount replaces that of each claimed entry, unless it is negative.
	deliveryCount        int64
	isForced, hasOnlyIDs bool
	// deletedIDs are those that were pending without an entry.
	claimedIDs, deletedIDs []streamID
	claimedBytes           int
}

func (c *call) newClaim() *claim {
	return &claim{call: c, deliveryTime: c.tx.GetUnixTime(), deliveryCount: collection.Unknown}
}

func (c *claim) claimEntry(id streamID) {
	byteCount, hasEntry := c.stream.GetEntryLength(id)
	if !hasEntry {
		if c.stream.RemovePending(c.group, id) {
			c.deletedIDs = append(c.deletedIDs, id)
		}
		return
	}
	pending, isPending := c.stream.FindPending(c.group, id)
	switch {
	case isPending && c.getIdleTime(pending.DeliveryTime) < c.minIdleTime, !isPending && !c.isForced:
		return
	case !isPending:
		pending.DeliveryCount = 1
	}
	if c.deliveryCount >= 0 {
		pending.DeliveryCount = c.deliveryCount
	} else if !c.hasOnlyIDs {
		pending.DeliveryCount = incrementCount(pending.DeliveryCount)
	}
	c.putPending(c.group, c.consumer, id, c.deliveryTime, pending.DeliveryCount)
	if c.claimedIDs = append(c.claimedIDs, id); !c.hasOnlyIDs {
		c.claimedBytes += byteCount
	}
}

// finishClaim writes the array of the claimed entries.
func (c *claim) finishClaim() {
	if len(c.claimedIDs) > 0 {
		c.touchConsumer(c.group, c.consumer.Name, true)
	}
	if c.hasOnlyIDs {
		c.writeIDs(c.claimedIDs)
	} else {
		c.writeEntriesByID(c.claimedIDs)
	}
}

// parseClaimOptions returns the value of LASTID, or zero.
func (c *claim) parseClaimOptions(options [][]byte) (lastID streamID, err error) {
	now := c.tx.GetUnixTime()
	for ; err == nil && len(options) > 0; options = options[1:] {
		consumeKeyword := func(keyword string) bool {
			isMatch := len(options) > 1 && registry.IsKeyword(options[0], keyword)
			if isMatch {
				options = options[1:]
			}
			return isMatch
		}
		switch {
		case registry.IsKeyword(options[0], "force"):
			c.isForced = true
		case registry.IsKeyword(options[0], "justid"):
			c.hasOnlyIDs = true
		case consumeKeyword("idle"):
			c.deliveryTime, err = parseInteger(options[0], "Invalid IDLE option argument for XCLAIM")
			c.deliveryTime = now - c.deliveryTime
		case consumeKeyword("time"):
			c.deliveryTime, err = parseInteger(options[0], "Invalid TIME option argument for XCLAIM")
		case consumeKeyword("retrycount"):
			c.deliveryCount, err = parseInteger(options[0], "Invalid RETRYCOUNT option argument for XCLAIM")
		case consumeKeyword("lastid"):
			lastID, err = parseID(options[0], 0)
		default:
			err = newRefusal("Unrecognized XCLAIM option '" + quoteName(options[0]) + "'")
		}
	}
	if c.deliveryTime < 0 || c.deliveryTime > now {
		c.deliveryTime = now
	}
	return lastID, err
}

// runClaim runs XCLAIM key group consumer min-idle-time id [id ...] [options].
func (c *call) runClaim(arguments [][]byte) (err error) {
	run := c.newClaim()
	if run.group, err = c.openGroup(arguments[1], arguments[2], ""); err != nil {
		return err
	}
	if run.minIdleTime, err = parseInteger(arguments[4], "Invalid min-idle-time argument for XCLAIM"); err != nil {
		return err
	}
	ids, _ := parseIDs(arguments[5:]) // The first other argument starts the options.
	lastID, err := run.parseClaimOptions(arguments[5+len(ids):])
	if err != nil {
		return err
	}
	if run.group.LastID.IsBefore(lastID) {
		run.group.LastID = lastID
		c.stream.PutGroup(run.group)
	}
	run.consumer = c.touchConsumer(run.group, arguments[3], false)
	for _, id := range ids {
		run.claimEntry(id)
	}
	run.finishClaim()
	return nil
}

const (
	defaultAutoClaimCount = 100
	// autoClaimScanFactor times the count bounds the pending entries that XAUTOCLAIM examines.
	autoClaimScanFactor = 10
	maxAutoClaimCount   = math.MaxInt64 / 16
)

var errAutoClaimCount = newRefusal("COUNT must be > 0")

func (c *claim) parseAutoClaimOptions(options [][]byte) (count int, err error) {
	for count = defaultAutoClaimCount; err == nil && len(options) > 0; options = options[1:] {
		switch {
		case len(options) > 1 && registry.IsKeyword(options[0], "count"):
			options = options[1:]
			if count, err = registry.ParseAtLeast(options[0], 1, errAutoClaimCount); count > maxAutoClaimCount {
				err = errAutoClaimCount
			}
		case registry.IsKeyword(options[0], "justid"):
			c.hasOnlyIDs = true
		default:
			err = registry.ErrBadOption
		}
	}
	return min(count, maxReadEntryCount/2), err
}

// runAutoClaim runs XAUTOCLAIM key group consumer min-idle-time start [COUNT count] [JUSTID].
func (c *call) runAutoClaim(arguments [][]byte) (err error) {
	run := c.newClaim()
	run.minIdleTime, err = parseInteger(arguments[4], "Invalid min-idle-time argument for XAUTOCLAIM")
	first, startErr := parseStart(arguments[5])
	count, optionErr := run.parseAutoClaimOptions(arguments[6:])
	if err = cmp.Or(err, startErr, optionErr); err == nil {
		run.group, err = c.openGroup(arguments[1], arguments[2], "")
	}
	if err != nil {
		return err
	}
	run.consumer = c.touchConsumer(run.group, arguments[3], false)
	var nextID streamID
	scanCount := min(count*autoClaimScanFactor, maxReadEntryCount)
	for index, id := range c.stream.ListPendingIDs(limitCount(c.stream.FindPendingRange(run.group, nil, first, collection.MaxStreamID), scanCount+1)) {
		if index == scanCount || len(run.claimedIDs)+len(run.deletedIDs) == count || run.claimedBytes >= maxReadBytes {
			nextID = id
			break
		}
		run.claimEntry(id)
	}
	c.reply.WriteArrayHeader(3)
	c.writeID(nextID)
	run.finishClaim()
	c.writeIDs(run.deletedIDs)
	return nil
}
