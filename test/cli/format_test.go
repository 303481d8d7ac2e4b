package cli

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/storage/wal"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// unknownVersion is the format version of a later release.
const unknownVersion = 99

func (d *deployment) findFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(d.directory, pattern))
	testutil.RequireNoError(d.t, err)
	return paths
}

func (d *deployment) expectNothingQuarantined() {
	d.t.Helper()
	if paths := d.findFiles("*/*.damaged"); len(paths) > 0 {
		d.t.Errorf("intact data was quarantined: %v", paths)
	}
}

// raiseFileVersion returns a change to a checksummed file of package diskfile.
func raiseFileVersion(path string) func(d *deployment, directory string) {
	return func(d *deployment, directory string) {
		content, err := os.ReadFile(filepath.Join(directory, path))
		testutil.RequireNoError(d.t, err)
		content[4] = unknownVersion
		binary.LittleEndian.PutUint32(content, crc32.Checksum(content[4:], diskfile.ChecksumTable))
		testutil.RequireNoError(d.t, os.WriteFile(filepath.Join(directory, path), content, 0o600))
	}
}

// Only an upgraded data directory has a clock file.
func writeClockFileOfUnknownVersion(d *deployment, directory string) {
	testutil.RequireNoError(d.t, diskfile.Write(vfs.Default, filepath.Join(directory, "clock"), formats.New("later clock file", unknownVersion, unknownVersion), func(*codec.Coder) {}))
}

func raiseCheckpointVersion(d *deployment, directory string) {
	rows, header, err := store.Open(filepath.Join(directory, "partition-0"), store.Options{})
	testutil.RequireNoError(d.t, err)
	rows.Apply(nil, append([]byte{unknownVersion}, header[1:]...))
	testutil.RequireNoError(d.t, rows.Close())
}

func appendRecordOfUnknownVersion(d *deployment, directory string) {
	log, err := wal.Open(filepath.Join(directory, "wal"), wal.Options{}, func(uint16, wal.Offset, []byte) error { return nil })
	testutil.RequireNoError(d.t, err)
	synced := make(chan struct{})
	log.Append(0, []byte{unknownVersion}, func() { close(synced) })
	<-synced
	testutil.RequireNoError(d.t, log.Close())
}

func TestUnknownDiskFormatsAreRefusedAndKept(t *testing.T) {
	d := startDeployment(t)
	d.storeSeat(0)
	d.stopNodes(0, 1, 2)
	directory, original := filepath.Join(d.directory, "tokyo"), t.TempDir()
	testutil.RequireNoError(d.t, os.CopyFS(original, os.DirFS(directory)))
	for expected, change := range map[string]func(*deployment, string){
		"layout has version 99":                    raiseFileVersion("layout"),
		"clock has version 99":                     writeClockFileOfUnknownVersion,
		"MANIFEST has version 99":                  raiseFileVersion("wal/MANIFEST"),
		"membership has version 99":                raiseFileVersion("membership"),
		"STATE has version 99":                     raiseFileVersion("partition-0/STATE"),
		"checkpoint header has format version 99":  raiseCheckpointVersion,
		"replica log record has format version 99": appendRecordOfUnknownVersion,
	} {
		change(d, directory)
		d.expectOutput(1, expected, getServeArguments(0)...)
		d.expectNothingQuarantined()
		testutil.RequireNoError(d.t, os.RemoveAll(directory))
		testutil.RequireNoError(d.t, os.CopyFS(directory, os.DirFS(original)))
	}
}

func (d *deployment) waitForLog(index int, expected string, trigger func()) {
	d.t.Helper()
	d.waitUntil(func(context.Context) error {
		trigger()
		content, err := os.ReadFile(d.getLogPath(index))
		if err == nil && !bytes.Contains(content, []byte(expected)) {
			err = fmt.Errorf("the log of %s lacks %q", siteNames[index], expected)
		}
		return err
	})
}

func (d *deployment) listenAsPeer(index int) net.Listener {
	listener, err := net.Listen("tcp", d.getAddress(3+index))
	testutil.RequireNoError(d.t, err)
	d.t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func TestUnknownProtocolVersionIsRefusedInBothDirections(t *testing.T) {
	d := newDeployment(t)
	listener := d.listenAsPeer(2) // The node at milan dials it.
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = connection.Write(append([]byte("ONETRIP"), unknownVersion))
			_, _ = io.Copy(io.Discard, connection)
			_ = connection.Close()
		}
	}()
	d.startNodes(1)
	d.waitForLog(1, "it uses protocol version 99", func() {})
	d.waitForLog(1, "it uses protocol version 98", func() {
		connection, err := net.Dial("tcp", d.getAddress(3+1))
		testutil.RequireNoError(d.t, err)
		defer func() { _ = connection.Close() }()
		_, err = connection.Write(append([]byte("ONETRIP"), unknownVersion-1))
		testutil.RequireNoError(d.t, err)
	})
}

func TestUnknownMessageFormatsAreLogged(t *testing.T) {
	d := newDeployment(t)
	cluster, err := config.Load(filepath.Join(d.directory, "cluster.toml"))
	testutil.RequireNoError(d.t, err)
	const target config.NodeID = 1
	peer := transport.New(transport.Options{Cluster: cluster, Self: 0, Peers: []config.NodeID{target}, Logger: slog.New(slog.DiscardHandler)})
	listener := d.listenAsPeer(0)
	go func() { _ = peer.Serve(listener) }()
	defer func() { _ = peer.Close() }()
	for format, send := range map[string]func(){
		"replica message": func() { peer.Send(target, transport.ChannelReplica, []byte{0, 0, unknownVersion}) },
		"router message":  func() { peer.Send(target, transport.ChannelRouter, []byte{unknownVersion}) },
		"probe":           func() { peer.Send(target, transport.ChannelProbe, []byte{unknownVersion}) },
		"call": func() {
			if stream, err := peer.OpenStream(t.Context(), target); err == nil {
				fmt.Fprintf(stream, "{\"version\": %d}\n", unknownVersion)
				_ = stream.Close()
			}
		},
	} {
		d.startNodes(int(target)) // A process limits the rate of these log lines.
		d.waitForLog(int(target), format+" has format version 99", send)
		d.stopNodes(int(target))
	}
}
