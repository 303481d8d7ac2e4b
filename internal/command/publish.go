package command

import (
	"bytes"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file has PUBLISH and SPUBLISH. A message is an event of a proposal, and is stored in no row.

// MaxChannelBytes bounds the name of a channel, and a pattern.
const MaxChannelBytes = rowformat.MaxKeyBytes

// ErrChannelTooLarge is the error for a name above MaxChannelBytes.
var ErrChannelTooLarge = registry.NewLimitError("channel", MaxChannelBytes, "bytes (4 KiB)")

func newPubSubFamily() registry.Family {
	newSpec := func(name string, arity int, flags string, keys registry.KeyRange) *registry.Spec {
		return &registry.Spec{Name: name, Class: registry.ClassConnection, Arity: arity, Flags: strings.Fields(flags), KeyRange: keys}
	}
	const subscribeFlags, unsubscribeFlags = "denyoom pubsub noscript loading stale", "pubsub noscript loading stale"
	publishFlags := strings.Fields("pubsub loading stale fast")
	return registry.Family{
		Commands: []*registry.Spec{
			{Name: "publish", Class: registry.ClassWrite, Arity: 3, Flags: publishFlags, Run: newPublishCommand(feed.ClassMessage), Traits: registry.TraitPublishes},
			{
				Name: "spublish", Class: registry.ClassWrite, Arity: 3, Flags: publishFlags, KeyRange: registry.OneKey,
				Run: newPublishCommand(feed.ClassShardMessage), Traits: registry.TraitPublishes,
			},
			newSpec("subscribe", -2, subscribeFlags, registry.KeyRange{}),
			newSpec("psubscribe", -2, subscribeFlags, registry.KeyRange{}),
			newSpec("ssubscribe", -2, subscribeFlags, registry.AllKeys),
			newSpec("unsubscribe", -1, unsubscribeFlags, registry.KeyRange{}),
			newSpec("punsubscribe", -1, unsubscribeFlags, registry.KeyRange{}),
			newSpec("sunsubscribe", -1, unsubscribeFlags, registry.AllKeys),
			newSpec("pubsub", -2, "", registry.KeyRange{}),
		},
		Opcodes: notificationOpcodes,
	}
}

// newPublishCommand returns a function that replies 0, since the number of subscribers differs between nodes.
func newPublishCommand(class feed.Class) registry.RunFunction {
	return func(tx registry.Transaction, arguments [][]byte) error {
		x := tx.(*executor)
		if len(arguments[1]) > MaxChannelBytes {
			return ErrChannelTooLarge
		}
		if x.events.buffer != nil {
			slot := x.program.getFirstSlot()
			if x.GetClusterVersion() >= 2 { // The replicas must agree on the partition whose feed has the message.
				slot = x.program.selectMessageSlot(arguments[1])
			}
			x.events.buffer.AddEvent(feed.Event{Class: class, Slot: slot, Subject: arguments[1], Payload: arguments[2]})
		}
		x.reply.WriteInteger(0)
		return nil
	}
}

// selectMessageSlot returns the slot of channel if the program has that, so that the message is in one feed with the channel's others.
func (p *program) selectMessageSlot(channel []byte) uint16 {
	slot := slotmap.GetSlot(channel)
	if _, hasSlot := slices.BinarySearch(p.listSlots(), slot); hasSlot || p.tokenKey != nil && rowformat.DecodeSlot(p.tokenKey) == slot {
		return slot
	}
	return p.getFirstSlot()
}

// getFirstSlot returns the slot of the first key, or else that of the token. A script without either runs in slot 0.
func (p *program) getFirstSlot() uint16 {
	for key := range p.iterateKeys() {
		return slotmap.GetSlot(key)
	}
	if p.tokenKey != nil {
		return rowformat.DecodeSlot(p.tokenKey)
	}
	return 0
}

// getChannel truncates a channel that the execution will refuse.
func getChannel(i *registry.Instruction) []byte {
	channel := i.Invocation.Arguments[1]
	return channel[:min(len(channel), MaxChannelBytes)]
}

// useChannelAsKey routes and orders a PUBLISH outside a transaction like a write of its channel.
func useChannelAsKey(i *registry.Instruction) {
	if hasTrait(i, registry.TraitPublishes) {
		i.Words = [][]byte{getChannel(i)}
	}
}

// publishedChannels has the channels of a transaction that is being compiled. They conflict like keys, but may be of any slot.
type publishedChannels struct {
	hashes []order.KeyHash
	names  [][]byte
	// areKeys is set if the transaction has no other keys.
	areKeys bool
}

func (c *publishedChannels) addInstruction(i *registry.Instruction) {
	if !hasTrait(i, registry.TraitPublishes) {
		return
	}
	channel := getChannel(i)
	c.hashes, c.names = append(c.hashes, order.HashKey(channel)), append(c.names, bytes.Clone(channel))
}

// finishChannels limits the channels, and makes them the keys of a transaction that has no other and no token.
func (p *program) finishChannels() error {
	channels := &p.added.channels
	if channels.hashes = sortDistinct(channels.hashes); len(channels.hashes) > MaxWriteKeys {
		return registry.NewLimitError("transaction", MaxWriteKeys, "channels")
	}
	if channels.areKeys = len(channels.hashes) > 0 && len(p.table.keys)+len(p.watches) == 0 && p.tokenKey == nil; channels.areKeys {
		for _, name := range channels.names {
			p.table.internKey(name)
		}
	}
	return nil
}
