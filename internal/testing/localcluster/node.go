package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
)

const (
	logTailBytes     = 64 << 10
	logTailLineCount = 30
)

// node is one member of the cluster and its most recent process.
type node struct {
	clusterfile.Node
	site    knowledge.Site
	logPath string
	// logOffset is where the output of process begins in the log.
	logOffset int64
	process   *process
	// executable is empty until an upgrade replaces that of the cluster.
	executable string
}

// GetLogPath returns the file to which the named node's output is appended.
func GetLogPath(dataDirectory, nodeName string) string {
	return filepath.Join(dataDirectory, logsDirectoryName, nodeName+".log")
}

// getThreadLimit returns GOMAXPROCS for one node. The nodes oversubscribe the CPUs by a factor of two,
// which absorbs bursts without every runtime spinning on every CPU.
func getThreadLimit(cpuCount, nodeCount int) int {
	return min(cpuCount, max(2, (2*cpuCount+nodeCount-1)/nodeCount))
}

// startNode starts a new process for n.
func (c *Cluster) startNode(n *node) error {
	log, err := os.OpenFile(n.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }() // The child has its own descriptor.
	logOffset, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	configPath := filepath.Join(c.directory, configName)
	if !c.manifest.hasNode(n.Name) {
		configPath = filepath.Join(c.directory, previousConfigName)
	}
	command := exec.Command(cmp.Or(n.executable, c.executable), "serve", "--config", configPath, "--node", n.Name)
	command.Stdout, command.Stderr = log, log
	// The last value of a variable wins, so the user's GOMAXPROCS overrides this one.
	threadLimit := getThreadLimit(runtime.GOMAXPROCS(0), len(c.manifest.Nodes))
	command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(threadLimit)}, os.Environ()...)
	command.Env = append(command.Env, diskproof.DirectoryVariable+"="+c.getRuntimeDirectory(n))
	command.ExtraFiles = []*os.File{c.lock}
	started, err := startProcess(command, func(state *os.ProcessState) {
		c.progress.Printf("node %s exited (%s); its log is %s", n.Name, state, n.logPath)
	})
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.Name, err)
	}
	n.process, n.logOffset = started, logOffset
	return nil
}

// checkRunning returns an error that quotes the log of the first of nodes that has exited.
func checkRunning(nodes []*node) error {
	for _, n := range nodes {
		if n.process.hasExited() {
			output, err := n.readLogTail()
			return errors.Join(fmt.Errorf("node %s exited during start-up (%s); %s ends with:\n%s", n.Name, n.process.command.ProcessState, n.logPath, output), err)
		}
	}
	return nil
}

// readLogTail returns the last lines of the output of n's process.
func (n *node) readLogTail() (string, error) {
	log, err := os.Open(n.logPath)
	if err != nil {
		return "", err
	}
	defer func() { _ = log.Close() }()
	size, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return "", err
	}
	content, err := io.ReadAll(io.NewSectionReader(log, max(n.logOffset, size-logTailBytes), logTailBytes))
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return "  " + strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n  "), err
}

func signalNodes(nodes []*node, signal syscall.Signal) error {
	var err error
	for _, n := range nodes {
		err = errors.Join(err, n.process.sendSignal(signal))
	}
	return err
}

// terminateNodes sends signal to all nodes, then waits until they have exited.
func terminateNodes(ctx context.Context, nodes []*node, signal syscall.Signal) error {
	// A paused process handles SIGTERM only after SIGCONT.
	if err := errors.Join(signalNodes(nodes, signal), signalNodes(nodes, syscall.SIGCONT)); err != nil {
		return err
	}
	for _, n := range nodes {
		if err := n.process.waitForExit(ctx); err != nil {
			return fmt.Errorf("wait for node %s to exit: %w", n.Name, err)
		}
	}
	return nil
}

// getRuntimeDirectory returns the directory of the files that a reboot of the node would discard.
func (c *Cluster) getRuntimeDirectory(n *node) string {
	return filepath.Join(c.directory, "run", n.Name)
}

// RemoveRuntimeDirectories frees the memory that the proofs of a stopped cluster occupy. Its next start counts as a reboot.
func (c *Cluster) RemoveRuntimeDirectories() error {
	directories, err := filepath.Glob(filepath.Join(c.directory, "run", "*"))
	for _, directory := range directories {
		err = errors.Join(err, diskproof.RemoveDirectory(directory))
	}
	return err
}
