package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

const (
	changeFilePrefix = "changes-"
	// unfinishedFileName is the name of a change file until it is synced.
	unfinishedFileName = changeFilePrefix + "unfinished"
	changeBlockBytes   = 64 << 10
)

// changeFile describes the file with the rows that consecutive batches changed. Its content is an S2 stream of
// rowVersions in the order of their batches, of which the last is the header, and then a checksum of the file's name and that stream.
type changeFile struct {
	firstBatchCount uint64
	headerValue     []byte // of its last batch
	byteCount       int    // before compression
}

func (f changeFile) getName() string { return fmt.Sprint(changeFilePrefix, f.firstBatchCount) }

func (f changeFile) newChecksum() hash.Hash32 {
	checksum := crc32.New(diskfile.ChecksumTable)
	checksum.Write([]byte(f.getName()))
	return checksum
}

// rowVersion is a row of a run or of a change file.
type rowVersion struct {
	key, value []byte
	rowFlags
}

// A row is encoded as its flags in one byte, the sizes of its key and its value as varints, the key and the value.
const (
	deletedFlag, insertionFlag uint8 = 1, 2
	maxRowHeaderSize                 = 1 + 2*binary.MaxVarintLen32
)

func (f rowFlags) encodeFlags() byte {
	return codec.SelectFlag(f.isDeleted, deletedFlag) | codec.SelectFlag(f.isInsertion, insertionFlag)
}

func decodeRowFlags(encoded byte) rowFlags {
	return rowFlags{isDeleted: encoded&deletedFlag != 0, isInsertion: encoded&insertionFlag != 0}
}

func appendRowHeader(buffer []byte, flags rowFlags, keySize, valueSize int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(buffer, flags.encodeFlags()), uint64(keySize)), uint64(valueSize))
}

// splitRow returns the first row of encoded, which has an empty key if it is malformed, and the rest.
func splitRow(encoded []byte) (row rowVersion, rest []byte) {
	var flags uint8
	var keySize, valueSize uint32
	decoder := codec.NewDecoder(encoded)
	codec.Unsigned(decoder, &flags)
	codec.Unsigned(decoder, &keySize)
	codec.Unsigned(decoder, &valueSize)
	if rest = decoder.GetBytes(); int(keySize)+int(valueSize) > len(rest) {
		return row, nil
	}
	return rowVersion{rest[:keySize], rest[keySize:][:valueSize], decodeRowFlags(flags)}, rest[keySize:][valueSize:]
}

// writeContent writes the rows of runs to output, and sets byteCount.
func (f *changeFile) writeContent(output io.Writer, runs []*run) (err error) {
	checksum := f.newChecksum()
	compressor := s2.NewWriter(io.MultiWriter(checksum, output), s2.WriterConcurrency(1), s2.WriterBlockSize(changeBlockBytes))
	writeRows := func(encoded []byte) {
		_, writeErr := compressor.Write(encoded)
		f.byteCount, err = f.byteCount+len(encoded), cmp.Or(err, writeErr)
	}
	f.byteCount = 0
	for _, r := range runs {
		slices.Sort(r.obsoleteIndexes)
		start := 0
		for _, omitted := range append(r.obsoleteIndexes, r.getRowCount()-1) {
			writeRows(r.data[start:r.rows[omitted].offset])
			start = r.rows[omitted+1].offset
		}
	}
	writeRows(newRun(nil, f.headerValue).data)
	if err = cmp.Or(err, compressor.Close()); err == nil {
		_, err = output.Write(binary.LittleEndian.AppendUint32(nil, checksum.Sum32()))
	}
	return err
}

// writeChangeFile makes runs a durable part of the store. After an error the store stops, and the next Open deletes the file.
func (g *generation) writeChangeFile(description *changeFile, runs []*run) error {
	file, err := g.createFile(g.getPath(unfinishedFileName))
	if err != nil {
		return err
	}
	if err := errors.Join(description.writeContent(file, runs), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := g.store.raiseStateVersion(); err != nil {
		return err
	}
	if err := g.store.options.FileSystem.Rename(g.getPath(unfinishedFileName), g.getPath(description.getName())); err != nil {
		return err
	}
	return g.syncDirectory()
}

// replayChangeFile applies the rows of the file that starts with firstBatchCount.
// The error wraps fs.ErrNotExist if there is no such file.
func (g *generation) replayChangeFile(firstBatchCount uint64) (changeFile, error) {
	description := changeFile{firstBatchCount: firstBatchCount}
	path := g.getPath(description.getName())
	file, err := g.store.options.FileSystem.Open(path)
	if err != nil {
		return description, err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return description, err
	}
	if err := description.decodeContent(content, g.replayRow); err != nil {
		return description, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	return description, nil
}

// decodeContent passes each row but the header to visit, and sets headerValue and byteCount.
func (f *changeFile) decodeContent(content []byte, visit func(rowVersion)) error {
	stream, checksum := content[:max(len(content)-crc32.Size, 0)], f.newChecksum()
	if checksum.Write(stream); len(stream) == 0 || checksum.Sum32() != binary.LittleEndian.Uint32(content[len(stream):]) {
		return errors.New("invalid checksum")
	}
	encoded, err := io.ReadAll(s2.NewReader(bytes.NewReader(stream), s2.ReaderMaxBlockSize(changeBlockBytes)))
	if err != nil {
		return err
	}
	row, rest := splitRow(encoded)
	for ; getKind(row.key) == rowPrefix; row, rest = splitRow(rest) {
		visit(row)
	}
	if !bytes.Equal(row.key, headerKey) || len(rest) > 0 {
		return errors.New("the rows do not end with a header")
	}
	f.headerValue, f.byteCount = bytes.Clone(row.value), len(encoded)
	return nil
}
