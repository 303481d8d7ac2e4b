package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"
)

// A request whose duration depends on the amount of data has no deadline. While it runs, the node sends
// keep-alive bytes, and the client gives up after IdleTimeout without any, as at a paused node.
const (
	IdleTimeout       = 15 * time.Second
	keepAliveInterval = time.Second
)

// RunWithKeepAlive returns the result of compute, and meanwhile writes a line feed to output every
// keepAliveInterval. If a write fails, it returns that error without waiting for compute.
func RunWithKeepAlive[Result any](output io.Writer, compute func() Result) (result Result, err error) {
	results := make(chan Result, 1)
	go func() { results <- compute() }()
	for err == nil {
		select {
		case result = <-results:
			return result, nil
		case <-time.After(keepAliveInterval):
			_, err = fmt.Fprintln(output)
		}
	}
	return result, err
}

// WithIdleTimeout returns a context that ends with cause after timeout without a write to activity.
func WithIdleTimeout(parent context.Context, timeout time.Duration, cause error) (ctx context.Context, activity io.Writer, cancel func()) {
	ctx, cancelWithCause := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancelWithCause(cause) })
	return ctx, idleTimer{timer, timeout}, func() {
		timer.Stop()
		cancelWithCause(nil)
	}
}

// idleTimer restarts at each write.
type idleTimer struct {
	timer   *time.Timer
	timeout time.Duration
}

func (t idleTimer) Write(data []byte) (int, error) {
	t.timer.Reset(t.timeout)
	return len(data), nil
}

// flushingWriter sends each write at once, so that keep-alive bytes arrive.
type flushingWriter struct{ response http.ResponseWriter }

func (w flushingWriter) Write(data []byte) (int, error) {
	size, err := w.response.Write(data)
	if err == nil {
		err = http.NewResponseController(w.response).Flush()
	}
	return size, err
}

// acknowledgingReader reads the body of a request. While bytes arrive, it sends the status 102 every keepAliveInterval
// and extends the read deadline, so that a slow upload does not count as a stall at either end.
type acknowledgingReader struct {
	body     io.Reader
	response http.ResponseWriter
	lastTime time.Time
}

func newAcknowledgingReader(body io.Reader, response http.ResponseWriter) io.Reader {
	return &acknowledgingReader{body, response, time.Now()}
}

func (r *acknowledgingReader) Read(buffer []byte) (int, error) {
	size, err := r.body.Read(buffer)
	if err == nil && time.Since(r.lastTime) >= keepAliveInterval {
		r.lastTime = time.Now()
		r.response.WriteHeader(http.StatusProcessing)
		err = http.NewResponseController(r.response).SetReadDeadline(r.lastTime.Add(stallTimeout))
	}
	return size, err
}

// traceAcknowledgements returns the context of a request, which writes to activity for each status 102.
func traceAcknowledgements(ctx context.Context, activity io.Writer) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		_, err := activity.Write(nil)
		return err
	}})
}
