package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/vurelia/onetrip/internal/platform/timer"
)

const lockTimeout = 10 * time.Second

// lockDirectory takes the exclusive lock of a data directory. Nodes inherit the returned file, so after
// a supervisor is killed, its successor waits here until the last of the old nodes has exited.
func lockDirectory(ctx context.Context, directory string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	errInUse := fmt.Errorf("%s is in use by another 'onetrip local'", directory)
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	err = timer.PollUntil(ctx, pollInterval, func() (bool, error) {
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
			return true, err
		}
		if callSupervisor(ctx, directory, http.MethodGet, pingPath, controlRequest{}) == nil {
			return false, errInUse
		}
		return false, nil
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = errInUse
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
