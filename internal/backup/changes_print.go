package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/vurelia/onetrip/internal/backup/changefeed"
)

// cursorSaveInterval bounds the lines that a restart after a kill repeats.
const cursorSaveInterval = 250 * time.Millisecond

// changePrinter implements changefeed.Sink.
type changePrinter struct {
	output      io.Writer
	cursorPath  string
	onFollowing func()
	// file is output, if that is a regular file.
	file   *os.File
	buffer []byte
	// unsaved, unless nil, has exactly the printed changes.
	unsaved  *changefeed.Cursor
	saveTime time.Time
}

// PrintChanges writes the change feed to output as JSON Lines until ctx ends, which is no error. The file at cursorPath records
// what it has written. It calls onFollowing once every partition has answered.
func PrintChanges(ctx context.Context, options ChangeOptions, cursorPath string, output io.Writer, onFollowing func()) error {
	p := &changePrinter{output: output, cursorPath: cursorPath, onFollowing: onFollowing}
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			p.file = file
		}
	}
	cursor, err := changefeed.LoadCursor(cursorPath)
	if err != nil {
		return err
	}
	if cursor != nil && p.file != nil {
		if err := truncateIncompleteLine(p.file); err != nil {
			return fmt.Errorf("remove the incomplete last line of the output: %w", err)
		}
	}
	switch err = FollowChanges(ctx, options, cursor, p); {
	case errors.Is(err, changefeed.ErrNotRetained):
		err = fmt.Errorf("%w; discard your copy, and start again with --snapshot and a new --cursor-file", err)
	case ctx.Err() != nil && errors.Is(err, context.Cause(ctx)), ctx.Err() != nil && errors.Is(err, context.Canceled):
		err = nil
	}
	return cmp.Or(err, p.saveCursor())
}

// truncateIncompleteLine removes the bytes after the last newline of output, which a kill, a power loss or a full disk can leave.
// The saved cursor precedes that line, so it is printed again. An output that cannot be reopened for reading, as on macOS, is unchanged.
func truncateIncompleteLine(output *os.File) error {
	reader, err := os.Open(fmt.Sprint("/dev/fd/", output.Fd()))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	info, err := reader.Stat()
	if err != nil {
		return err
	}
	completeSize := info.Size()
	for buffer, newlineIndex := make([]byte, exportBufferSize), -1; completeSize > 0 && newlineIndex < 0; {
		offset := max(0, completeSize-int64(len(buffer)))
		chunk := buffer[:completeSize-offset]
		if _, err := reader.ReadAt(chunk, offset); err != nil {
			return err
		}
		newlineIndex = bytes.LastIndexByte(chunk, '\n')
		completeSize = offset + int64(newlineIndex) + 1
	}
	if completeSize == info.Size() {
		return nil
	}
	if err := output.Truncate(completeSize); err != nil {
		return err
	}
	_, err = output.Seek(completeSize, io.SeekStart) // A descriptor that successive runs inherit may lack O_APPEND.
	return err
}

func (p *changePrinter) ApplyChange(change *changefeed.Change) (err error) {
	if p.buffer, err = appendChangeLine(p.buffer, change); err == nil && len(p.buffer) >= exportBufferSize {
		err = p.flushLines()
	}
	p.unsaved = nil
	return err
}

// flushLines writes whole lines at once, so that a kill cuts no short line in a pipe.
func (p *changePrinter) flushLines() error {
	for lines := p.buffer; len(lines) > 0; {
		size := len(lines)
		if p.file == nil && size > atomicWriteBytes {
			size = cmp.Or(bytes.LastIndexByte(lines[:atomicWriteBytes], '\n')+1, bytes.IndexByte(lines, '\n')+1)
		}
		if _, err := p.output.Write(lines[:size]); err != nil {
			return err
		}
		lines = lines[size:]
	}
	p.buffer = p.buffer[:0]
	return nil
}

func (p *changePrinter) Checkpoint(cursor *changefeed.Cursor, isFollowing bool) error {
	if err := p.flushLines(); err != nil {
		return err
	}
	// The cursors around a snapshot precede the first one that is following.
	if p.unsaved = cursor; p.onFollowing != nil || time.Since(p.saveTime) >= cursorSaveInterval {
		if err := p.saveCursor(); err != nil {
			return err
		}
	}
	if isFollowing && p.onFollowing != nil {
		p.onFollowing()
		p.onFollowing = nil
	}
	return nil
}

// saveCursor first makes the printed lines durable, if they are in a file.
func (p *changePrinter) saveCursor() error {
	if p.unsaved == nil {
		return nil
	}
	if p.file != nil {
		if err := p.file.Sync(); err != nil {
			return err
		}
	}
	cursor := p.unsaved
	p.unsaved, p.saveTime = nil, time.Now()
	return changefeed.SaveCursor(p.cursorPath, cursor)
}
