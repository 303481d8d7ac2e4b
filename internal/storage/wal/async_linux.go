package wal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// The constants and structures of linux/aio_abi.h, for little-endian machines.
const (
	commandPwrite = 1 // IOCB_CMD_PWRITE
	flagEventFD   = 1 // IOCB_FLAG_RESFD
)

type controlBlock struct {
	_               uint64 // aio_data
	_               uint32 // aio_key
	_               uint32 // aio_rw_flags
	command         uint16
	_               int16 // aio_reqprio
	descriptor      uint32
	address         uint64
	size            uint64
	position        int64
	_               uint64 // aio_reserved2
	flags           uint32
	eventDescriptor uint32
}

type completionEvent struct {
	_      [2]uint64 // data, obj
	result int64
	_      int64 // res2
}

// asyncWriter writes with the kernel's asynchronous I/O, so that no thread waits for the disk. A write
// is durable when it completes, because of the O_DSYNC of openSegmentFile.
type asyncWriter struct {
	writer    *fiber.Fiber
	completed *fiber.Event
	context   uintptr
	// The kernel reads these by address, so they must not be on a stack, which can move.
	request  controlBlock
	requests [1]*controlBlock
}

// newAsyncWriter returns nil if the kernel refuses an I/O context, as it does past fs.aio-max-nr.
func newAsyncWriter(writer *fiber.Fiber) *asyncWriter {
	completed, err := fiber.NewEvent(writer)
	if err != nil {
		return nil
	}
	w := &asyncWriter{writer: writer, completed: completed}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		_ = completed.Close()
		return nil
	}
	w.requests[0] = &w.request
	return w
}

// submitWrite starts to append data, which is on the heap, to target. It reports false if the kernel refuses the
// request, which then has no effect. Otherwise the caller must call waitForCompletion.
func (w *asyncWriter) submitWrite(target *segment, data []byte) bool {
	w.request = controlBlock{
		command: commandPwrite, descriptor: uint32(target.file.Fd()),
		address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))), size: uint64(len(data)), position: target.usedSize,
		flags: flagEventFD, eventDescriptor: uint32(w.completed.GetDescriptor()),
	}
	// io_submit can block on the file system's journal. As a raw call it would then block garbage
	// collection, and with it the whole process.
	submittedCount, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&w.requests)))
	return errno == 0 && submittedCount == 1
}

// waitForCompletion suspends the writer fiber until the data of submitWrite is durable.
func (w *asyncWriter) waitForCompletion(target *segment, data []byte) error {
	defer runtime.KeepAlive(data)
	if err := w.waitForEvent(len(data)); err != nil {
		return fmt.Errorf("write %s with O_DSYNC: %w", target.getName(), err)
	}
	return nil
}

func (w *asyncWriter) waitForEvent(expectedSize int) error {
	var event completionEvent
	var zeroTimeout unix.Timespec
	for {
		w.writer.Suspend()
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&zeroTimeout)), 0)
		switch {
		case errno == unix.EINTR || errno == 0 && count == 0:
			continue
		case errno != 0:
			return os.NewSyscallError("io_getevents", errno)
		case event.result < 0:
			return syscall.Errno(-event.result)
		case event.result != int64(expectedSize):
			return io.ErrShortWrite
		}
		return nil
	}
}

func (w *asyncWriter) close() error {
	err := w.completed.Close()
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0); errno != 0 {
		err = errors.Join(err, os.NewSyscallError("io_destroy", errno))
	}
	return err
}
