package stream

import (
	"cmp"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// These decide what an approximate trim removes, so they are part of the log's format.
const (
	trimBatchCount   = 100
	defaultTrimLimit = 100 * trimBatchCount
)

// trimOptions are the options that XADD and XTRIM share.
type trimOptions struct {
	hasMaxLength, hasMinID, hasLimit, hasPolicy bool
	isApproximate, isAdd                        bool
	// needsStream is NOMKSTREAM.
	needsStream      bool
	maxLength, limit int64
	minID            streamID
	policy           referencePolicy
}

// parseOptions returns the arguments from the ID of an XADD on.
func (o *trimOptions) parseOptions(arguments [][]byte, isAdd bool) (rest [][]byte, err error) {
	o.isAdd = isAdd
	for rest = arguments; err == nil && len(rest) > 0; rest = rest[1:] {
		word, hasValue := rest[0], len(rest) > 1
		switch policy, isPolicy := parsePolicy(word); {
		case hasValue && (registry.IsKeyword(word, "maxlen") || registry.IsKeyword(word, "minid")):
			if o.isApproximate = len(rest) > 2 && isSymbol(rest[1], '~'); o.isApproximate || len(rest) > 2 && isSymbol(rest[1], '=') {
				rest = rest[1:]
			}
			rest = rest[1:]
			err = o.parseThreshold(word, rest[0])
		case hasValue && registry.IsKeyword(word, "limit"):
			rest, o.hasLimit = rest[1:], true
			if o.limit, err = registry.ParseInteger(rest[0]); o.limit < 0 {
				err = newRefusal("The LIMIT argument must be >= 0.")
			}
		case isPolicy && !o.hasPolicy:
			o.policy, o.hasPolicy = policy, true
		case !isAdd:
			err = registry.ErrBadOption
		case registry.IsKeyword(word, "nomkstream"):
			o.needsStream = true
		case registry.IsKeyword(word, "idmp"), registry.IsKeyword(word, "idmpauto"):
			err = newRefusal("Onetrip does not support the IDMP and IDMPAUTO options; use ONCE token XADD")
		default:
			return rest, nil
		}
	}
	return nil, err
}

func (o *trimOptions) parseThreshold(keyword, threshold []byte) (err error) {
	switch {
	case o.hasMaxLength || o.hasMinID:
		err = newRefusal("syntax error, MAXLEN and MINID options at the same time are not compatible")
	case registry.IsKeyword(keyword, "minid"):
		o.hasMinID = true
		o.minID, err = parseID(threshold, 0)
	default:
		o.hasMaxLength = true
		if o.maxLength, err = registry.ParseInteger(threshold); o.maxLength < 0 {
			err = newRefusal("The MAXLEN argument must be >= 0.")
		}
	}
	return err
}

func (o *trimOptions) checkOptions(isAdd bool) error {
	switch hasThreshold := o.hasMaxLength || o.hasMinID; {
	case o.limit != 0 && !hasThreshold:
		return newRefusal("syntax error, LIMIT cannot be used without specifying a trimming strategy")
	case !isAdd && !hasThreshold:
		return newRefusal("syntax error, XTRIM must be called with a trimming strategy")
	case o.hasLimit && !o.isApproximate:
		return newRefusal("syntax error, LIMIT cannot be used without the special ~ option")
	}
	return nil
}

// runTrim runs XTRIM key MAXLEN|MINID [=|~] threshold [LIMIT count] [KEEPREF|DELREF|ACKED].
func (c *call) runTrim(arguments [][]byte) error {
	var options trimOptions
	_, err := options.parseOptions(arguments[2:], false)
	if err = cmp.Or(err, options.checkOptions(false)); err == nil {
		err = c.openStream(arguments[1])
	}
	if err == nil {
		c.reply.WriteInteger(int64(c.trimStream(&options)))
	}
	return err
}

// countExcess returns how many entries a trim should remove, and the rank before which it may remove them.
func (c *call) countExcess(o *trimOptions) (excessCount, endRank int) {
	entryCount := c.stream.GetCount()
	if o.hasMaxLength {
		excessCount, endRank = max(entryCount-int(o.maxLength), 0), entryCount
	} else if o.hasMinID {
		endRank, _ = c.stream.FindEntry(o.minID)
		excessCount = endRank
	}
	if !o.isApproximate {
		return excessCount, endRank
	}
	if !o.hasLimit || o.limit > 0 {
		excessCount = min(excessCount, cmp.Or(int(o.limit), defaultTrimLimit))
	}
	if excessCount < entryCount {
		excessCount -= excessCount % trimBatchCount
	}
	return excessCount, endRank
}

func (c *call) trimStream(o *trimOptions) (removedCount int) {
	excessCount, endRank := c.countExcess(o)
	if excessCount == 0 {
		return 0
	}
	previousCount := c.stream.GetCount()
	if o.policy == deleteReferences {
		c.removeReferencesThrough(c.stream.GetID(excessCount - 1))
	}
	if o.policy == keepReferenced {
		c.trimAcknowledged(excessCount, endRank, o.isApproximate || o.isAdd)
	} else {
		c.stream.RemoveRange(collection.Range{End: excessCount})
	}
	if removedCount = previousCount - c.stream.GetCount(); removedCount > 0 {
		c.addEvent("xtrim")
	}
	return removedCount
}

// removeReferencesThrough removes each pending entry up to lastID whose entry exists.
func (c *call) removeReferencesThrough(lastID streamID) {
	for _, group := range c.stream.ListGroups() {
		for _, id := range c.stream.ListPendingIDs(c.stream.FindPendingRange(group, nil, c.stream.GetID(0), lastID)) {
			if !c.chargeBytes(pendingCostBytes) {
				return
			}
			if _, isFound := c.stream.FindEntry(id); isFound {
				c.stream.RemovePending(group, id)
			}
		}
	}
}

// trimAcknowledged removes the first excessCount entries before endRank that each group has read and acknowledged.
// Its cost depends on the pending entries that it passes, since it removes the entries between two of them as one range.
// From cluster version 3 on, it stops after half of the remaining work, since saving the pages can take the other half.
// Unless isOptional is set, it first removes an entry, so a result of zero means that none can be removed.
func (c *call) trimAcknowledged(excessCount, endRank int, isOptional bool) {
	groups, stepCost, reservedBytes := c.stream.ListGroups(), registry.UpdateCostBytes, 0
	if c.tx.GetClusterVersion() >= formats.Cluster3 {
		stepCost, reservedBytes = registry.LookupCostBytes, c.tx.GetRemainingBytes()/2
	}
	for _, group := range groups {
		endRank = min(endRank, c.stream.FindRangeAfter(group.LastID).Start)
	}
	for rank := 0; rank < endRank && excessCount > 0 && c.chargeBytes(stepCost*len(groups)); {
		if isOptional && c.tx.GetRemainingBytes() < reservedBytes {
			return
		}
		id, runCount, isPending := c.stream.GetID(rank), min(endRank-rank, excessCount), false
		for _, group := range groups {
			if positions := c.stream.FindPendingRange(group, nil, id, collection.MaxStreamID); positions.GetCount() > 0 {
				pendingID := c.stream.GetPendingID(positions.Start)
				pendingRank, _ := c.stream.FindEntry(pendingID)
				runCount, isPending = min(runCount, pendingRank-rank), isPending || pendingID == id
			}
		}
		if isPending {
			rank++
			continue
		}
		c.stream.RemoveRange(collection.Range{Start: rank, End: rank + runCount})
		excessCount, endRank, isOptional = excessCount-runCount, endRank-runCount, true
	}
}
