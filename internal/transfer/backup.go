package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/diskfile"
	"github.com/vurelia/onetrip/internal/progress"
)

// CreateBackup writes a backup to directory, which must be absent or empty. The backup has every write
// that was acknowledged before this call. After an error it removes its files.
func CreateBackup(ctx context.Context, options Options, directory string) (*Manifest, error) {
	if err := checkOutputDirectory(directory); err != nil {
		return nil, err
	}
	c, keyCount, err := prepareDownload(ctx, options)
	if err != nil {
		return nil, err
	}
	return writeBackup(ctx, download{cluster: c, openStream: readFromCluster}, directory, keyCount, false)
}

func checkOutputDirectory(directory string) error {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; a backup needs a new or empty directory", directory)
	}
	return nil
}

func writeBackup(ctx context.Context, d download, directory string, keyCount int64, isSalvage bool) (*Manifest, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	target := d.cluster.target
	b := &backup{directory: directory, manifest: Manifest{Version: backupVersion, Cluster: target.Name, StartTime: target.Time.UTC(), IsSalvage: isSalvage}}
	d.createFile, d.usePart, d.bar = b.createFile, b.addFile, progress.StartBar(d.cluster.Progress, "backup", keyCount, "keys")
	err := d.readSegments(ctx)
	if err == nil {
		err = b.writeManifest()
	}
	if d.bar.Finish(err); err != nil {
		for _, path := range b.createdPaths {
			_ = os.Remove(path) // A restore refuses what remains.
		}
		return nil, err
	}
	return &b.manifest, nil
}

// prepareDownload connects, refuses a half-restored cluster, and returns the number of keys.
func prepareDownload(ctx context.Context, options Options) (*cluster, int64, error) {
	c, err := connectCluster(ctx, options)
	if err != nil {
		return nil, 0, err
	}
	if j, err := c.loadJob(ctx, restoreJobName); err != nil || !j.IsFinished && !j.isExpired() {
		return nil, 0, cmp.Or(err, errors.New("a restore into this cluster has not finished; run it again to complete it"))
	}
	keyCount, err := c.countKeys(ctx)
	return c, keyCount, err
}

// backup collects the files of a backup in progress.
type backup struct {
	directory    string
	mutex        sync.Mutex
	manifest     Manifest
	createdPaths []string
}

func (b *backup) createFile(firstSlot uint16) (*os.File, error) {
	file, err := os.OpenFile(getPartPath(b.directory, firstSlot), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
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

func (b *backup) writeManifest() error {
	slices.SortFunc(b.manifest.Files, func(x, y backupFile) int { return cmp.Compare(x.FirstSlot, y.FirstSlot) })
	if err := diskfile.SyncDirectory(vfs.Default, b.directory); err != nil {
		return err
	}
	if err := b.manifest.writeFile(b.directory); err != nil {
		return err
	}
	return diskfile.SyncDirectory(vfs.Default, filepath.Join(b.directory, ".."))
}
