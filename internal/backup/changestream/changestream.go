// Package changestream is the format in which the changes of a partition are sent to a backup that follows them, and stored in it.
//
// A stream is a sequence of batches. Each is its length in four bytes, its encoding, and a CRC-32C of that.
package changestream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/changehistory"
)

const (
	// A batch has tailVersion only if a change has a KeptTailLength, which needs cluster version 2.
	firstVersion, tailVersion = 1, 2
	lengthBytes               = 4
	// MaxBatchBytes exceeds the encoding of a replica's whole history.
	MaxBatchBytes = 512 << 20
)

// Requirement is the position of a piece of a proposal's transaction. Any state with the proposal must include it.
type Requirement struct {
	Partition slotmap.PartitionID
	Position  order.Position
}

// Proposal is the effect of one proposal.
type Proposal struct {
	Position order.Position
	// Time is the Unix time of Position.
	Time         order.Timestamp
	Requirements []Requirement
	Changes      []changehistory.RowChange
}

// Batch has every proposal of one partition in a Range that has changed a row, in position order.
type Batch struct {
	Partition slotmap.PartitionID
	changehistory.Range
	// UnixOffset and LegacyDelay are those of order.Interval. They have not been applied to the rows.
	UnixOffset, LegacyDelay time.Duration
	Proposals               []Proposal
}

func (b *Batch) selectVersion() uint8 {
	for _, proposal := range b.Proposals {
		if slices.ContainsFunc(proposal.Changes, func(change changehistory.RowChange) bool { return change.KeptTailLength > 0 }) {
			return tailVersion
		}
	}
	return firstVersion
}

func (b *Batch) serializeFields(c *codec.Coder) {
	serializePosition := func(position *order.Position, base order.Timestamp) {
		codec.Unsigned(c, &position.Epoch)
		codec.Signed(c, &position.Timestamp, base)
	}
	version := b.selectVersion()
	codec.Unsigned(c, &version) // DecodeBatch has checked it.
	codec.Unsigned(c, &b.Partition)
	serializePosition(&b.After, 0)
	serializePosition(&b.Through, 0)
	codec.Signed(c, &b.AfterTime, 0)
	codec.Signed(c, &b.ThroughTime, 0)
	codec.Signed(c, &b.UnixOffset, 0)
	codec.Signed(c, &b.LegacyDelay, 0)
	previous := &Proposal{}
	codec.Slice(c, &b.Proposals, func(c *codec.Coder, p *Proposal) {
		serializePosition(&p.Position, previous.Position.Timestamp)
		codec.Signed(c, &p.Time, previous.Time+p.Position.Timestamp-previous.Position.Timestamp)
		codec.Slice(c, &p.Requirements, func(c *codec.Coder, required *Requirement) {
			codec.Unsigned(c, &required.Partition)
			serializePosition(&required.Position, p.Position.Timestamp)
		})
		codec.Slice(c, &p.Changes, changehistory.SerializeRowChange)
		previous = p
	})
}

// DecodeBatch returns a batch whose rows refer to encoded.
func DecodeBatch(encoded []byte) (*Batch, error) {
	if len(encoded) > 0 && encoded[0] != firstVersion && encoded[0] != tailVersion {
		return nil, fmt.Errorf("%w: the changes have version %d; this binary reads versions %d to %d", diskfile.ErrVersion, encoded[0], firstVersion, barrierVersion)
	}
	b, decoder := new(Batch), codec.NewDecoder(encoded)
	b.serializeFields(decoder)
	return b, decoder.Finish()
}

// EncodeBatch is the inverse of DecodeBatch.
func EncodeBatch(b *Batch) []byte { return b.appendEncoding(nil) }

func (b *Batch) appendEncoding(buffer []byte) []byte {
	encoder := codec.NewEncoder(buffer)
	b.serializeFields(encoder)
	return encoder.GetBytes()
}

// ShiftTimes adds offset to the times of the positions of b. It changes no row.
func (b *Batch) ShiftTimes(offset time.Duration) {
	if b.AfterTime = b.AfterTime.Add(offset); b.ThroughTime != 0 {
		b.ThroughTime = b.ThroughTime.Add(offset)
	}
	for index := range b.Proposals {
		b.Proposals[index].Time = b.Proposals[index].Time.Add(offset)
	}
}

// WriteBatch appends b to a stream.
func WriteBatch(output io.Writer, b *Batch) error {
	_, err := WriteFrame(output, nil, b.appendEncoding)
	return err
}

// WriteFrame is WriteBatch for any encoding. It overwrites buffer, and returns one for the next call.
func WriteFrame(output io.Writer, buffer []byte, appendEncoding func([]byte) []byte) ([]byte, error) {
	frame := appendEncoding(append(buffer[:0], make([]byte, lengthBytes)...))
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-lengthBytes))
	frame = binary.BigEndian.AppendUint32(frame, crc32.Checksum(frame[lengthBytes:], diskfile.ChecksumTable))
	_, err := output.Write(frame)
	return frame, err
}

// ReadEncodedBatch returns the next batch of a stream, for DecodeBatch.
func ReadEncodedBatch(input io.Reader) ([]byte, error) {
	var length uint32
	if err := binary.Read(input, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	if length > MaxBatchBytes {
		return nil, fmt.Errorf("a batch of changes has %d bytes; the limit is %d", length, MaxBatchBytes)
	}
	frame := make([]byte, length+crc32.Size)
	if _, err := io.ReadFull(input, frame); err != nil {
		return nil, err
	}
	if binary.BigEndian.Uint32(frame[length:]) != crc32.Checksum(frame[:length], diskfile.ChecksumTable) {
		return nil, errors.New("a batch of changes has an invalid checksum")
	}
	return frame[:length], nil
}
