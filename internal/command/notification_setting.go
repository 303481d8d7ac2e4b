package command

import (
	"cmp"
	"errors"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file stores notify-keyspace-events in an internal row, so that it applies at every node and survives restarts.

const notificationSlot = 0

var notificationRowKey = rowformat.BuildInternalTokenKey(notificationSlot, rowformat.InternalNotifications)

var notificationOpcodes = map[registry.Opcode]registry.Definition{
	registry.OpcodeGetNotifications: {Traits: registry.TraitInternal | registry.TraitReadOnly, Run: bindExecutor((*executor).runGetNotifications)},
	registry.OpcodeSetNotifications: {WordCount: 1, Traits: registry.TraitInternal, Run: bindExecutor((*executor).runSetNotifications)},
}

// CompileNotificationRead returns the read, of KindRead or KindStaleRead, whose reply ParseNotificationReply takes.
func CompileNotificationRead(kind Kind) Operation {
	return buildNotificationOperation(kind, registry.Instruction{Opcode: registry.OpcodeGetNotifications})
}

// CompileNotificationWrite returns the write that stores flags, and replies like CompileNotificationRead.
func CompileNotificationWrite(flags string) Operation {
	return buildNotificationOperation(KindWrite, registry.Instruction{Opcode: registry.OpcodeSetNotifications, Words: [][]byte{[]byte(flags)}})
}

func buildNotificationOperation(kind Kind, i registry.Instruction) Operation {
	compiled := program{instructions: []registry.Instruction{i}}
	return compiled.buildOperation(kind, notificationSlot, []order.KeyHash{order.HashKey(notificationRowKey)})
}

// ParseNotificationReply returns the setting in reply, or the RESP error.
func ParseNotificationReply(reply []byte) (feed.Setting, error) {
	token, _, err := resp.CutToken(reply)
	if err != nil || token.Type == resp.TypeError {
		return feed.Setting{}, cmp.Or(err, errors.New(string(token.Text)))
	}
	return feed.DecodeSetting(token.Text)
}

func (x *executor) loadNotificationSetting() (setting feed.Setting) {
	if row, isStored := x.getToken(notificationRowKey); isStored {
		var err error
		setting, err = feed.DecodeSetting(row.Reply)
		x.failure = cmp.Or(x.failure, err)
	}
	return setting
}

func (x *executor) runGetNotifications(*registry.Instruction) {
	x.reply.WriteBulk(feed.EncodeSetting(x.loadNotificationSetting()))
}

func (x *executor) runSetNotifications(i *registry.Instruction) {
	if encoded := x.storeNotificationFlags(string(i.Words[0])); x.failure == nil {
		x.reply.WriteBulk(encoded)
	}
}

// restoreNotificationSetting stores the flags of a backup's valid row as a new revision, which running subscribers receive.
// It ignores a malformed setting.
func (x *executor) restoreNotificationSetting(row rowformat.Row) {
	var token rowformat.TokenRecord
	rowformat.SerializeTokenRecord(codec.NewDecoder(row.Value), &token)
	if setting, err := feed.DecodeSetting(token.Reply); err == nil {
		x.storeNotificationFlags(setting.Flags)
	}
}

func (x *executor) storeNotificationFlags(flags string) (encoded []byte) {
	encoded = feed.EncodeSetting(feed.Setting{Revision: x.loadNotificationSetting().Revision + 1, Flags: flags})
	if x.failure != nil {
		return nil
	}
	x.writeTokenRow(rowformat.NewInternalRow(notificationSlot, rowformat.InternalNotifications, encoded, int64(order.ConvertTimestamp(order.MaxTimestamp))))
	if x.events.buffer != nil {
		x.events.buffer.AddEvent(feed.Event{Class: feed.ClassSetting, Slot: notificationSlot, Payload: encoded})
	}
	return encoded
}
