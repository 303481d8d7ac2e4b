package stream

import (
	"cmp"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
)

// referencePolicy says how the removal of an entry treats the consumer groups.
type referencePolicy int

// The policies KEEPREF, DELREF and ACKED.
const (
	keepReferences referencePolicy = iota
	deleteReferences
	keepReferenced
)

var policyKeywords = []string{keepReferences: "keepref", deleteReferences: "delref", keepReferenced: "acked"}

func parsePolicy(word []byte) (_ referencePolicy, isPolicy bool) {
	index := registry.FindKeyword(word, policyKeywords)
	return referencePolicy(index), index >= 0
}

// The results of XDELEX and XACKDEL for one ID.
const (
	resultNotFound   = -1
	resultDeleted    = 1
	resultReferenced = 2
)

// countRemovals parses IDs, and replies with the number of them for which remove returns true.
func (c *call) countRemovals(arguments [][]byte, remove func(streamID) bool) error {
	ids, err := parseIDs(arguments)
	if err != nil {
		return err
	}
	removedCount := int64(0)
	for _, id := range ids {
		if remove(id) {
			removedCount++
		}
	}
	c.reply.WriteInteger(removedCount)
	return nil
}

func (c *call) deleteEntry(id streamID) (isFound bool) {
	if isFound = c.stream.DeleteEntry(id); isFound {
		c.addEvent("xdel")
	}
	return isFound
}

// runDelete runs XDEL key id [id ...].
func (c *call) runDelete(arguments [][]byte) error {
	if err := c.openStream(arguments[1]); err != nil || !c.stream.Exists() {
		c.reply.WriteInteger(0)
		return err
	}
	return c.countRemovals(arguments[2:], c.deleteEntry)
}

// runAcknowledge runs XACK key group id [id ...].
func (c *call) runAcknowledge(arguments [][]byte) error {
	if err := c.openStream(arguments[1]); err != nil {
		return err
	}
	group := c.stream.FindGroup(arguments[2])
	if group == nil {
		c.reply.WriteInteger(0)
		return nil
	}
	return c.countRemovals(arguments[3:], func(id streamID) bool { return c.stream.RemovePending(group, id) })
}

// parseDeletion parses "[KEEPREF|DELREF|ACKED] IDS count id [id ...]".
func parseDeletion(options [][]byte) (policy referencePolicy, idArguments [][]byte, err error) {
	for hasPolicy := false; len(options) > 0; options = options[1:] {
		if parsed, isPolicy := parsePolicy(options[0]); isPolicy && !hasPolicy {
			policy, hasPolicy = parsed, true
			continue
		}
		if len(options) < 2 || !registry.IsKeyword(options[0], "ids") {
			return policy, nil, registry.ErrBadOption
		}
		idCount, err := registry.ParseAtLeast(options[1], 1, errIDCount)
		if err != nil || idCount > len(options)-2 {
			return policy, nil, cmp.Or(err, newRefusal("The `numids` parameter must match the number of arguments"))
		}
		idArguments, options = options[2:2+idCount], options[1+idCount:]
	}
	if idArguments == nil {
		err = newRefusal("IDS option is required")
	}
	return policy, idArguments, err
}

var errIDCount = newRefusal("Number of IDs must be a positive integer")

// runDeleteWithPolicy runs XDELEX key [KEEPREF|DELREF|ACKED] IDS count id [id ...].
func (c *call) runDeleteWithPolicy(arguments [][]byte) error {
	if err := c.openStream(arguments[1]); err != nil {
		return err
	}
	return c.deleteEntries(arguments[2:], c.stream.Exists(), nil)
}

// runAcknowledgeAndDelete runs XACKDEL key group [KEEPREF|DELREF|ACKED] IDS count id [id ...].
func (c *call) runAcknowledgeAndDelete(arguments [][]byte) error {
	if err := c.openStream(arguments[1]); err != nil {
		return err
	}
	group := c.stream.FindGroup(arguments[2])
	return c.deleteEntries(arguments[3:], group != nil, group)
}

// deleteEntries finds no ID unless hasTarget. With a group, it deletes only the entries that it can acknowledge in that.
func (c *call) deleteEntries(options [][]byte, hasTarget bool, group *collection.Group) error {
	policy, idArguments, err := parseDeletion(options)
	if err != nil {
		return err
	}
	ids, err := parseIDs(idArguments)
	if err != nil && hasTarget {
		return err
	}
	var groups []*collection.Group
	if policy != keepReferences {
		groups = c.stream.ListGroups()
	}
	c.reply.WriteArrayHeader(len(idArguments))
	for index := range idArguments {
		switch {
		case !c.chargeBytes(registry.UpdateCostBytes * len(groups)):
			return nil
		case !hasTarget || group != nil && !c.stream.RemovePending(group, ids[index]):
			c.reply.WriteInteger(resultNotFound)
		case !c.applyPolicy(policy, groups, ids[index]):
			c.reply.WriteInteger(resultReferenced)
		case c.deleteEntry(ids[index]) || group != nil:
			c.reply.WriteInteger(resultDeleted)
		default:
			c.reply.WriteInteger(resultNotFound)
		}
	}
	return nil
}

// applyPolicy prepares the deletion of id. groups is empty for keepReferences.
func (c *call) applyPolicy(policy referencePolicy, groups []*collection.Group, id streamID) (mayDelete bool) {
	for _, group := range groups {
		if policy == deleteReferences {
			c.stream.RemovePending(group, id)
		} else if _, isPending := c.stream.FindPending(group, id); isPending || group.LastID.IsBefore(id) {
			return false
		}
	}
	return true
}
