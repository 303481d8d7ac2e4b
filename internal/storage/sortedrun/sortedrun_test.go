package sortedrun

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func newTestDirectory(descriptorCount int64) *Directory {
	return &Directory{FileSystem: vfs.NewMem(), Descriptors: semaphore.NewWeighted(descriptorCount), OnUnused: func(string, int64) {}}
}

// drawKey returns keys that repeat, share long prefixes and end in zeros.
func drawKey(random *rand.Rand) (key string) {
	for range random.IntN(5) {
		key += strings.Repeat([]string{"\x00", "a", "\xff"}[random.IntN(3)], 1+4*random.IntN(3))
	}
	return key
}

func drawRows(random *rand.Rand) (rows []Row) {
	keys := map[string]bool{}
	for range random.IntN(1 + random.IntN(400)) {
		keys[drawKey(random)] = true
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		row := Row{Key: []byte(key), IsDeleted: random.IntN(3) == 0, ReplacedSize: random.Uint32N(300)}
		if maxSize := 300; !row.IsDeleted {
			if random.IntN(50) == 0 {
				maxSize = 2 * chunkSize
			}
			row.Value = bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(maxSize))
		}
		rows = append(rows, row)
	}
	return rows
}

func buildMemoryLayer(stack *MemoryStack, rows []Row) *Layer {
	maxBytes := 0
	for _, row := range rows {
		maxBytes += ComputeMaxSize(len(row.Key), len(row.Value))
	}
	writer := stack.NewWriter(len(rows), maxBytes)
	for index := range rows {
		writer.AddRow(&rows[index], rowkey.HashKey(rows[index].Key))
	}
	layer, _ := writer.FinishLayer()
	return layer
}

// buildFileLayer ends a file after every rowsPerFile rows, and returns the layer as a restart opens it.
func buildFileLayer(t testing.TB, d *Directory, rows []Row, rowsPerFile int, from []byte) *Layer {
	writer, layer := d.NewWriter(rowsPerFile%2 == 0), NewEmptyLayer()
	defer writer.Close()
	var err error
	for fileRows := range slices.Chunk(rows, rowsPerFile) {
		for index := range fileRows {
			testutil.RequireNoError(t, writer.AddRow(&fileRows[index]))
		}
		layer, err = writer.GetLayer()
		testutil.RequireNoError(t, err)
	}
	encoder, descriptor := codec.NewEncoder(nil), LayerDescriptor{}
	SerializeDescriptor(encoder, new(layer.OmitKeysBelow(from).GetDescriptor()))
	SerializeDescriptor(codec.NewDecoder(encoder.GetBytes()), &descriptor)
	layer, err = d.OpenLayer(descriptor)
	testutil.RequireNoError(t, err)
	return layer
}

func isEqualRow(a, b Row) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.IsDeleted == b.IsDeleted
}

func TestLayersMatchMap(t *testing.T) {
	var stack MemoryStack
	for seed := range uint64(30) {
		random, directory, model := rand.New(rand.NewPCG(seed, 1)), newTestDirectory(int64(seed)), map[string]Row{}
		layers := make([]*Layer, random.IntN(3*layersPerGroup))
		fileLayerCount := random.IntN(len(layers) + 1)
		for index := range layers {
			rows, from := drawRows(random), ""
			if index >= fileLayerCount {
				layers[index] = buildMemoryLayer(&stack, rows)
			} else {
				from = drawKey(random)
				layers[index] = buildFileLayer(t, directory, rows, 1+random.IntN(200), []byte(from))
			}
			for _, row := range rows {
				if older, exists := model[string(row.Key)]; exists {
					row.ReplacedSize = older.ReplacedSize
				}
				if string(row.Key) >= from {
					model[string(row.Key)] = row
				}
			}
		}
		requireScan(t, layers, model, "", nil)
		reader := Reader{Layers: layers}
		for range 100 {
			key := drawKey(random)
			requireScan(t, layers, model, key, []byte(key+drawKey(random)))
			actual, isFound, err := reader.FindRow([]byte(key))
			if expected, exists := model[key]; err != nil || isFound != exists || !isEqualRow(actual, expected) {
				t.Fatalf("seed %d: %q is %.10q (found: %t, error: %v), expected %.10q", seed, key, actual.Value, isFound, err, expected.Value)
			}
		}
		reader.Close()
		for _, layer := range layers {
			layer.ReleaseReference()
		}
		if !directory.Descriptors.TryAcquire(int64(seed)) {
			t.Fatalf("seed %d: a file is open after the release of its layer", seed)
		}
	}
}

func requireScan(t *testing.T, layers []*Layer, model map[string]Row, from string, to []byte) {
	t.Helper()
	merger := NewMerger(layers, []byte(from), to)
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if key >= from && (to == nil || key < string(to)) && (!merger.Advance() || !isEqualRow(merger.Row, model[key]) || merger.Row.ReplacedSize != model[key].ReplacedSize) {
			t.Fatalf("the scan from %q to %q has a wrong row %q in place of %q", from, to, merger.Row.Key, key)
		}
	}
	if merger.Advance() {
		t.Fatalf("the scan from %q to %q has the further row %q", from, to, merger.Row.Key)
	}
	testutil.RequireNoError(t, merger.Close())
}

// readAllRows opens a layer and reads it to its end.
func readAllRows(directory *Directory, descriptor LayerDescriptor) error {
	layer, err := directory.OpenLayer(descriptor)
	if err != nil {
		return err
	}
	merger, reader := NewMerger([]*Layer{layer}, nil, nil), Reader{Layers: []*Layer{layer}}
	defer reader.Close()
	for err == nil && merger.Advance() {
		_, _, err = reader.FindRow(merger.Row.Key)
	}
	return errors.Join(err, merger.Close())
}

func TestFault04ChecksumsCoverTheWholeFile(t *testing.T) {
	directory, disk := newTestDirectory(0), disktest.New(1)
	directory.FileSystem = disk
	rows := []Row{{Key: []byte("a"), Value: make([]byte, fileBlockSize)}, {Key: []byte("b"), IsDeleted: true}, {Key: []byte("c"), Value: make([]byte, minExternalSize)}}
	descriptor := buildFileLayer(t, directory, rows, 4, nil).GetDescriptor()
	path, size := descriptor.ListFileNames()[0], int(descriptor.files[0].trailer.getEnd())
	for index := size - 1; index >= 0; index -= 1 + (size-index)/200 {
		disk.FlipBit(t, path, index)
		if err := readAllRows(directory, descriptor); !errors.Is(err, ErrCorrupted) {
			t.Fatalf("after a bit flip in byte %d, the error is %v", index, err)
		}
		disk.FlipBit(t, path, index)
	}
	testutil.RequireNoError(t, readAllRows(directory, descriptor))
	testutil.RequireNoError(t, disk.Rename(buildFileLayer(t, directory, rows, 4, nil).GetDescriptor().ListFileNames()[0], path))
	if err := readAllRows(directory, descriptor); !errors.Is(err, ErrCorrupted) {
		t.Fatalf("with the content of another file, the error is %v", err)
	}
}

// FuzzReadFile checks that no block or trailer with a valid checksum causes a panic.
func FuzzReadFile(f *testing.F) {
	block, encoder := appendRow(nil, &Row{Key: []byte("a"), Value: []byte("value")}), codec.NewEncoder(nil)
	index := runIndex{fences: []fence{{extent{0, uint32(len(block) + crc32.Size)}, 1}}, fenceKeys: []byte("a"), lastKey: []byte("a")}
	index.serializeFields(encoder)
	f.Add(block, encoder.GetBytes())
	f.Fuzz(func(t *testing.T, block, trailer []byte) {
		directory, file, content := newTestDirectory(0), fileDescriptor{}, []byte(nil)
		for _, part := range [][]byte{block, trailer} {
			file.trailer = extent{uint32(len(content)), uint32(len(part) + crc32.Size)}
			content = binary.LittleEndian.AppendUint32(append(content, part...), file.computeChecksum(part, file.trailer.offset))
		}
		testutil.RequireNoError(t, diskfile.Replace(directory.FileSystem, file.getName(), content))
		if err := readAllRows(directory, LayerDescriptor{files: []fileDescriptor{file}}); err != nil && !errors.Is(err, ErrCorrupted) {
			t.Fatal(err)
		}
	})
}
