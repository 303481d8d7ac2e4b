package backup

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	// exportBufferSize is the amount of whole lines that a part writes at once.
	exportBufferSize = 256 << 10
	// atomicWriteBytes is PIPE_BUF on Linux. A signal can cut a longer write to a pipe at the end of a line.
	atomicWriteBytes = 4096
	lineEnd          = "}\n"
)

// export turns parts into lines. All parts go to temporary files first, so that a lost cut can be
// replaced before any line is out, and a slow consumer holds no snapshot open.
type export struct {
	lineCount atomic.Int64
	mutex     sync.Mutex // guards output and withheld
	output    io.Writer
	// withheld is the end of the latest line. It is written with the next lines or after the last, so that the
	// output of an export that failed or was killed ends in an invalid line, which an import reports.
	withheld []byte
}

// Export writes the keys that start with prefix to output as JSON Lines, from one consistent
// cut, and returns their number.
func Export(ctx context.Context, options Options, prefix []byte, output io.Writer) (lineCount int64, err error) {
	e := &export{output: output}
	unlockFile, err := lockFile(ctx, output)
	defer unlockFile()
	defer func() {
		if err != nil && e.withheld == nil {
			_, _ = io.WriteString(output, "{") // The output may be appended to that of another export.
		}
	}()
	if err != nil {
		return 0, err
	}
	restoreFlags, err := suspendAppendMode(output)
	if err != nil {
		return 0, err
	}
	defer restoreFlags()
	var files partFiles
	defer files.closeFiles()
	err = downloadCut(ctx, options, func(d download) error { return files.downloadKeys(ctx, d, prefix) })
	if err == nil {
		err = e.writeParts(ctx, &files, options.Progress)
	}
	if err == nil {
		_, err = output.Write(e.withheld)
	}
	return e.lineCount.Load(), err
}

// partFiles has the temporary files of one download.
type partFiles struct {
	mutex    sync.Mutex
	parts    map[*os.File]part
	keyCount int64
}

// downloadKeys replaces the files by those of d, with the keys that start with prefix.
func (f *partFiles) downloadKeys(ctx context.Context, d download, prefix []byte) error {
	f.closeFiles()
	f.parts, f.keyCount = map[*os.File]part{}, 0
	keyCount := d.cut.KeyCount
	if len(prefix) > 0 {
		keyCount = 0
	}
	d.read, d.createFile, d.usePart, d.keepsFilesOpen = admin.RowRead{IsKeysOnly: true, Prefix: prefix}, f.createFile, f.recordPart, true
	d.bar = progress.StartBar(d.cluster.Progress, "download", keyCount, "keys")
	err := d.readSegments(ctx)
	d.bar.Finish(err)
	return err
}

func (f *partFiles) createFile(firstSlot uint16) (*os.File, error) {
	file, err := createTemporaryFile(firstSlot)
	if err != nil {
		return nil, err
	}
	return file, f.recordPart(part{}, file)
}

func (f *partFiles) recordPart(received part, file *os.File) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.parts[file], f.keyCount = received, f.keyCount+received.KeyCount
	return nil
}

func (f *partFiles) closeFiles() {
	for file := range f.parts {
		_ = file.Close() // The file has no name.
	}
}

func (e *export) writeParts(ctx context.Context, files *partFiles, progressOutput io.Writer) error {
	bar := progress.StartBar(progressOutput, "export", files.keyCount, "keys")
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSegments)
	for file, received := range files.parts {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			defer bar.AddDone(received.KeyCount)
			return e.writePart(received, file)
		})
	}
	err := group.Wait()
	bar.Finish(err)
	return err
}

// createTemporaryFile returns a file without a name, which disappears however the process ends.
func createTemporaryFile(uint16) (*os.File, error) {
	file, err := os.CreateTemp("", "onetrip-export-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// writePart writes the keys with refunds last, so that an import has their counters first.
func (e *export) writePart(received part, file *os.File) error {
	dueCounters, err := findDueCounters(received, file)
	if err != nil {
		return err
	}
	if err := e.writeKeys(received, file, dueCounters, false); err != nil || received.RefundCount == 0 {
		return err
	}
	return e.writeKeys(received, file, dueCounters, true)
}

// findDueCounters returns the names of the counters of a part's expired keys. An export keeps those counters even
// if they have expired, because the refund would otherwise recreate them after an import (rule T10).
func findDueCounters(received part, file *os.File) (map[string]bool, error) {
	names := map[string]bool{}
	if received.RefundCount == 0 {
		return names, nil
	}
	_, err := scanPart(file, func(row rowformat.Row) error {
		if !row.HasRefunds() {
			return nil
		}
		key, err := row.DecodeKey()
		if isExpired(key, received.ClockMilliseconds) {
			for _, refund := range key.Refunds {
				names[string(refund.Counter)] = true
			}
		}
		return err
	})
	return names, err
}

func (e *export) writeKeys(received part, file *os.File, dueCounters map[string]bool, hasRefunds bool) error {
	var buffer []byte
	var lineCount int64
	flushBuffer := func() error {
		err := e.writeLines(buffer)
		buffer = buffer[:0]
		return err
	}
	isSelected := func(row rowformat.Row) bool { return row.HasRefunds() == hasRefunds }
	err := scanPartKeys(file, isSelected, func(key rowformat.Key, _ rowformat.Row) error {
		if isObsolete(key, received.ClockMilliseconds) && !dueCounters[string(key.Name)] {
			return nil
		}
		lineCount++
		if buffer = appendLine(buffer, key); len(buffer) >= exportBufferSize {
			return flushBuffer()
		}
		return nil
	})
	if e.lineCount.Add(lineCount); err != nil {
		return err
	}
	return flushBuffer()
}

func (e *export) writeLines(lines []byte) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(lines) == 0 {
		return nil
	}
	if err := extendFile(e.output, len(e.withheld)+len(lines)-len(lineEnd)); err != nil {
		return err
	}
	for e.withheld = append(e.withheld, lines...); len(e.withheld) > len(lineEnd); {
		size := min(len(e.withheld)-len(lineEnd), atomicWriteBytes)
		for e.withheld[size-1] == '\n' || e.withheld[size] == '\n' {
			size--
		}
		if _, err := e.output.Write(e.withheld[:size]); err != nil {
			return err
		}
		e.withheld = e.withheld[size:]
	}
	return nil
}

// isObsolete reports whether key is past its deadline and has no refund.
func isObsolete(key rowformat.Key, nowMilliseconds int64) bool {
	return isExpired(key, nowMilliseconds) && len(key.Refunds) == 0
}

func isExpired(key rowformat.Key, nowMilliseconds int64) bool {
	return key.DeadlineMilliseconds != 0 && key.DeadlineMilliseconds < nowMilliseconds
}
