package security

import (
	"os"
	"slices"
)

// FileWatcher detects changes of a set of files by polling.
type FileWatcher struct {
	paths []string
	// polled is the state at the last poll, and reported that at the last reported change.
	polled, reported []os.FileInfo
	// hasFailed is set while the last call of a reload function has failed.
	hasFailed bool
}

// NewFileWatcher returns a watcher that also reports the files' first state, which may differ from what
// the caller has read.
func NewFileWatcher(paths ...string) *FileWatcher { return &FileWatcher{paths: paths} }

// PollChange reports a change once two consecutive polls agree, so that a file that is being written is
// not read.
func (w *FileWatcher) PollChange() bool {
	previous := w.polled
	w.polled = make([]os.FileInfo, len(w.paths))
	for index, path := range w.paths {
		w.polled[index], _ = os.Stat(path) // An inaccessible file is nil, and its reader reports the error.
	}
	if !slices.EqualFunc(w.polled, previous, isSameVersion) || slices.EqualFunc(w.polled, w.reported, isSameVersion) {
		return false
	}
	w.reported = w.polled
	return true
}

// PollAndReload calls reload after a change, and after a failure at each poll at which the files are unchanged: the cause
// may lie outside their content, as with an owner or a certificate's validity. isNewResult is false for a repeated failure.
func (w *FileWatcher) PollAndReload(reload func() error) (isNewResult bool, err error) {
	hasChanged := w.PollChange()
	shouldRetry := w.hasFailed && slices.EqualFunc(w.polled, w.reported, isSameVersion)
	if !hasChanged && !shouldRetry {
		return false, nil
	}
	err = reload()
	w.hasFailed = err != nil
	return hasChanged || err == nil, err
}

func isSameVersion(left, right os.FileInfo) bool {
	if left == nil || right == nil {
		return left == right
	}
	return os.SameFile(left, right) && left.ModTime().Equal(right.ModTime()) && left.Size() == right.Size() && left.Mode() == right.Mode()
}
