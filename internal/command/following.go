package command

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file has the execution of 'import --follow', which replays the replication stream of a Redis server. Its rules are:
//
//   - A replay is a transaction that first advances one or more offsets, and has no effect if any of its commands fails.
//     So each command of the stream takes effect once, in whichever run it is sent.
//   - No key expires in a replay, nor in a slot with a row of rowformat.NewExpirySuspensionRow. The source sends a DEL instead.

// AnyOffset omits a field of an OffsetChange.
const AnyOffset = -1

// The reasons, besides ErrRunSuperseded, for which an OffsetChange refuses a replay.
var (
	// ErrOffsetPassed means that the replay has already taken effect.
	ErrOffsetPassed = errors.New("ERR the stored offset has passed this replay")
	// ErrOffsetMismatch means that an earlier replay has not.
	ErrOffsetMismatch = errors.New("ERR the stored offset is absent, or is not the one that precedes this replay")
)

// OffsetChange reads and writes a position in a replication stream. That is stored as the watch marker of an absent
// key, so it moves with its slot, and no client, export or backup sees it. The reply is the resulting
// offset, and the name sum before the replay: the KeyHashes of the keys that its replays have created, less those that they have deleted.
type OffsetChange struct {
	Key []byte
	// Generation is that of the run's Fence. The change stores it, and fails if a higher one is stored.
	Generation uint32
	// The offset must be Previous, and becomes Next. If Previous is AnyOffset, the first change of a Generation stores Next,
	// and keeps the marker until DeadlineMilliseconds. If both are, the stored offset remains.
	Previous, Next       int64
	DeadlineMilliseconds int64
}

type storedOffset struct {
	generation uint32
	offset     int64
	nameSum    uint64
}

// offsetMarkerPrefix distinguishes a storedOffset from the marker of a WATCH.
const offsetMarkerPrefix = "offset"

func serializeStoredOffset(c *codec.Coder, stored *storedOffset) {
	codec.Unsigned(c, &stored.generation)
	codec.Signed(c, &stored.offset, 0)
	codec.Fixed(c, &stored.nameSum)
}

func (x *executor) readOffset(e *entry) storedOffset {
	stored := storedOffset{offset: AnyOffset}
	if encoded, isOffset := bytes.CutPrefix(e.WatchMarker, []byte(offsetMarkerPrefix)); isOffset {
		decoder := codec.NewDecoder(encoded)
		serializeStoredOffset(decoder, &stored)
		x.failure = cmp.Or(x.failure, decoder.Finish())
	}
	return stored
}

func (e *entry) writeOffset(stored storedOffset) {
	encoder := codec.NewEncoder([]byte(offsetMarkerPrefix))
	serializeStoredOffset(encoder, &stored)
	e.WatchMarker, e.isDirty = encoder.GetBytes(), true
}

// updateNameSum follows the commands of a replay. From the sums, a later copy knows whether clients have created keys.
func (x *executor) updateNameSum() {
	first := x.loadOnlyEntry(&x.program.instructions[0])
	stored := x.readOffset(first)
	for _, e := range x.entries.list {
		if e.HasValue && !e.hadValue {
			stored.nameSum += uint64(e.hash)
		} else if e.hadValue && !e.HasValue {
			stored.nameSum -= uint64(e.hash)
		}
	}
	first.writeOffset(stored)
}

// AddOffsetChange appends an instruction that makes the transaction a replay. All such precede its commands, and need cluster version 3.
func (t *Transaction) AddOffsetChange(change OffsetChange) error {
	if t.options.ClusterVersion.Get() < formats.Cluster3 {
		return errUnknownClusterVersion
	}
	t.program.addInstruction(&registry.Instruction{
		Opcode: registry.OpcodeChangeOffset, Options: offsetChangeOptions, Words: [][]byte{change.Key},
		Amount: int64(change.Generation), LowerBound: change.Previous, UpperBound: change.Next, Expiry: order.Milliseconds(change.DeadlineMilliseconds),
	})
	return nil
}

const offsetChangeOptions = registry.OptionAmount | registry.OptionLowerBound | registry.OptionUpperBound | registry.ExpiryOptions

func (x *executor) changeOffset(i *registry.Instruction) {
	e, generation, previous, next := x.loadOnlyEntry(i), uint32(i.Amount), i.LowerBound, i.UpperBound
	stored := x.readOffset(e)
	var refusal error
	switch {
	case e.HasValue:
		refusal = fmt.Errorf("ERR a client has written the reserved key %q", i.Words[0])
	case stored.generation > generation:
		refusal = ErrRunSuperseded
	case previous == AnyOffset && stored.generation < generation:
		x.setDeadline(e, i.GetDeadline(0, x.now.unixOffset))
		if stored.generation = generation; next != AnyOffset {
			stored.offset, stored.nameSum = next, 0
		}
	case previous == AnyOffset:
	case stored.generation == generation && stored.offset == previous:
		stored.offset = next
	case stored.generation == generation && stored.offset >= next:
		refusal = ErrOffsetPassed
	default:
		refusal = ErrOffsetMismatch
	}
	if refusal != nil {
		x.reply.WriteError(refusal)
		return
	}
	e.writeOffset(stored)
	x.reply.WriteArrayHeader(2)
	x.reply.WriteInteger(stored.offset)
	x.reply.WriteInteger(int64(stored.nameSum))
}

func (p *program) isReplay() bool {
	return len(p.instructions) > 0 && p.instructions[0].Opcode == registry.OpcodeChangeOffset
}

// isExpirySuspended reports whether e, which is past its deadline, must stay. A replay sets only absolute deadlines, so no other
// costs a read. The participants of a transaction must read the same rows as release 0.5.0 until cluster version 3.
func (x *executor) isExpirySuspended(e *entry) bool {
	if !e.HasValue || !e.HasAbsoluteDeadline || x.program.isReplay() {
		return e.HasValue && x.program.isReplay()
	}
	if x.piece != nil && x.GetClusterVersion() < formats.Cluster3 {
		return false
	}
	_, isSuspended := x.state.Get(rowformat.BuildInternalTokenKey(rowformat.DecodeSlot(e.row.Key), rowformat.InternalSuspension))
	return isSuspended
}

// appendSuspendedSlot makes a row write slot-wide if row starts or ends a suspension, which any command of its slot may read.
func appendSuspendedSlot(keys []order.KeyHash, row rowformat.Row) []order.KeyHash {
	if !rowformat.IsExpirySuspension(row.StorageKey) {
		return keys
	}
	return append(keys, order.GetSlotKey(row.GetSlot()))
}
