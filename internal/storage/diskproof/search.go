package diskproof

import (
	"os"
	"path/filepath"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// This file finds the files of directories whose paths are unknown.

// VoidMatchingProofs voids each proof, of any store, that matches, and reports whether there was one.
func (m *Memory) VoidMatchingProofs(matches func(replica.DiskProof) bool) (isFound bool, _ error) {
	err := visitFiles(m, proofExtension, func(mapped *mappedFile[content]) {
		if file := (*File)(mapped); matches(file.LoadProof()) {
			file.StoreProof(replica.DiskProof{})
			isFound = true
		}
	})
	return isFound, err
}

// VoidAllVotes is VoidVote for every data directory.
func (m *Memory) VoidAllVotes() error {
	return visitFiles(m, voteExtension, func(file *mappedFile[voteContent]) { file.content.stamp.Store(0) })
}

// CountVotes counts the data directories whose votes have a proof.
func (m *Memory) CountVotes() (count int, _ error) {
	err := visitFiles(m, voteExtension, func(file *mappedFile[voteContent]) {
		if file.content.stamp.Load() == file.stamp {
			count++
		}
	})
	return count, err
}

// visitFiles skips a file that cannot be mapped, such as another user's, since that has verified no run of this node.
func visitFiles[Content any](memory *Memory, extension string, visit func(*mappedFile[Content])) error {
	if memory != nil {
		for name, mapping := range memory.files.Range {
			if filepath.Ext(name.(string)) == "."+extension {
				visit(wrapMapping[Content](mapping.([]byte), formatVersion))
			}
		}
		return nil
	}
	found, err := findLocation()
	if err != nil {
		return err
	}
	directory, prefix := filepath.Split(found.pathPrefix)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		hash, hasPrefix := strings.CutPrefix(entry.Name(), prefix)
		if !hasPrefix || filepath.Ext(hash) != "."+extension || strings.Contains(hash, "-") { // That is a file of getRedirectedPrefix.
			continue
		}
		if mapping, err := mapFile(filepath.Join(directory, entry.Name()), int(unsafe.Sizeof(*new(Content)))); err == nil {
			visit(wrapMapping[Content](mapping, found.stamp))
			_ = unix.Munmap(mapping)
		}
	}
	return err
}
