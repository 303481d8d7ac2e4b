package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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
	switch err = FollowChanges(ctx, options, cursor, p); {
	case errors.Is(err, changefeed.ErrNotRetained):
		err = fmt.Errorf("%w; discard your copy, and start again with --snapshot and a new --cursor-file", err)
	case ctx.Err() != nil && errors.Is(err, context.Cause(ctx)), ctx.Err() != nil && errors.Is(err, context.Canceled):
		err = nil
	}
	return cmp.Or(err, p.saveCursor())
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
