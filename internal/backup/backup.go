package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// CreateBackup writes a backup to directory, which must be absent or empty. The backup is one consistent cut
// with every write that was acknowledged before this call. After an error it removes its files.
func CreateBackup(ctx context.Context, options Options, directory string) (*Manifest, error) {
	if err := checkOutputDirectory(directory); err != nil {
		return nil, err
	}
	var manifest *Manifest
	err := downloadCut(ctx, options, func(d download) (err error) {
		manifest, err = writeBackup(ctx, d, directory, d.cut.KeyCount, false)
		return err
	})
	return manifest, err
}

func checkOutputDirectory(directory string) error {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; a backup needs a new or empty directory", directory)
	}
	return nil
}

func writeBackup(ctx context.Context, d download, directory string, keyCount int64, isSalvage bool) (*Manifest, error) {
	fileSystem := cmp.Or(d.cluster.directories, vfs.Default)
	if err := diskfile.CreateDirectory(fileSystem, filepath.Clean(directory)); err != nil {
		return nil, err
	}
	target := d.cluster.target
	b := &backup{directory: directory, manifest: Manifest{
		Version: backupVersion, Cluster: target.Name, Bootstrap: d.cluster.Client.Bootstrap, StartTime: target.Time.UTC(), IsSalvage: isSalvage,
	}}
	if d.cut != nil {
		b.manifest.Cut = &d.cut.Cut
	}
	if d.hasChangeLog {
		b.manifest.ChangeByteCount = new(int64)
	}
	d.createFile, d.usePart, d.bar = b.createFile, b.addFile, progress.StartBar(d.cluster.Progress, "backup", keyCount, "keys")
	err := d.readSegments(ctx)
	if err == nil { // The cluster version never falls, so that after the last row bounds them all.
		_, err = d.cluster.fetchTarget(ctx)
	}
	if err == nil {
		b.manifest.ClusterVersion = d.cluster.getClusterVersion()
		err = b.writeManifest(fileSystem)
	}
	if d.bar.Finish(err); err != nil {
		for _, path := range slices.Backward(b.createdPaths) {
			_ = os.Remove(path) // A restore refuses what remains without the manifest.
		}
		return nil, err
	}
	return &b.manifest, nil
}

// checkNoAcceptance fails if a step has been accepted since target was read, since the parts would have deadlines on different clocks.
func (c *cluster) checkNoAcceptance(ctx context.Context) error {
	var current admin.DataTarget
	err := c.retryRequest(ctx, func(ctx context.Context, client admin.Client, _ io.Writer) (err error) {
		current, err = client.GetDataTarget(ctx)
		return err
	})
	if err == nil && current.UnixOffset != c.target.UnixOffset {
		return errors.New("accept-time changed the Unix time of every deadline meanwhile; repeat the command")
	}
	return err
}

// backup collects the files of a backup in progress.
type backup struct {
	directory    string
	mutex        sync.Mutex
	manifest     Manifest
	createdPaths []string
}

func (b *backup) createFile(firstSlot uint16) (*os.File, error) {
	return b.createPrivateFile(getPartPath(b.directory, firstSlot))
}

func (b *backup) createPrivateFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.createdPaths = append(b.createdPaths, file.Name())
	}
	return file, err
}

func (b *backup) addFile(received part, file *os.File) (err error) {
	added := backupFile{part: received}
	added.Checksum, added.ByteCount, err = computeChecksum(readFromStart(file))
	if err = cmp.Or(err, file.Sync()); err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.manifest.Files = append(b.manifest.Files, added)
	b.manifest.KeyCount += added.KeyCount
	b.manifest.ByteCount += added.ByteCount
	return nil
}

// writeManifest makes the manifest appear atomically, after the other files are durable.
func (b *backup) writeManifest(fileSystem vfs.FS) error {
	slices.SortFunc(b.manifest.Files, func(x, y backupFile) int { return cmp.Compare(x.FirstSlot, y.FirstSlot) })
	path := filepath.Join(b.directory, manifestName)
	file, err := b.createPrivateFile(path + ".tmp")
	if err != nil {
		return err
	}
	if err := cmp.Or(b.manifest.writeJSON(file), file.Sync(), file.Close(), diskfile.SyncDirectory(fileSystem, b.directory)); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	b.createdPaths = append(b.createdPaths, path)
	return diskfile.SyncDirectory(fileSystem, b.directory)
}
