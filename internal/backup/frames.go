package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/changestream"
)

// streamIdleTimeout ends a stream of changes, which has five batches a second, so that it continues at another node.
const streamIdleTimeout = 2 * time.Second

// idleReader runs a timer only during each Read, so that a slow consumer causes no timeout.
type idleReader struct {
	io.Reader
	expiry *time.Timer
}

func (r idleReader) Read(buffer []byte) (int, error) {
	r.expiry.Reset(streamIdleTimeout)
	defer r.expiry.Stop()
	return r.Reader.Read(buffer)
}

// receiveFrames passes each frame of the stream that openStream requests from client to visit. It returns the error that ends the stream.
func receiveFrames(ctx context.Context, client admin.Client, openStream func(context.Context) (io.ReadCloser, error), visit func(frame []byte) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	expiry := time.AfterFunc(streamIdleTimeout, func() { cancel(fmt.Errorf("no response for %v", streamIdleTimeout)) })
	defer expiry.Stop()
	if err := client.CheckHealth(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	expiry.Reset(admin.IdleTimeout) // A running node may ask every replica before it responds.
	stream, err := openStream(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	for {
		frame, err := changestream.ReadEncodedBatch(idleReader{stream, expiry})
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if err := visit(frame); err != nil {
			return err
		}
	}
}
