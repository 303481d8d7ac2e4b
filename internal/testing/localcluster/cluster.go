// Package localcluster runs a cluster of 'onetrip serve' processes on the loopback interface of one
// Linux machine, with a topology's delays injected, and injects faults into it.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/network/linkfault"
)

// stopTimeout is the time between SIGTERM and SIGKILL.
const stopTimeout = 5 * time.Second

// pollInterval is the period at which the supervisor checks on a node, a port or a lock.
const pollInterval = 20 * time.Millisecond

// Cluster is the supervisor of a running local cluster.
type Cluster struct {
	directory  string
	executable string
	progress   *log.Logger
	file       atomic.Pointer[clusterfile.File]
	lock       *os.File
	control    *http.Server

	// lifetime is canceled by Stop, which ends a fault in progress.
	lifetime       context.Context
	cancelLifetime context.CancelFunc
	stopOnce       func() error

	// changeMutex is held during a change of the nodes.
	changeMutex sync.Mutex
	// mutex serializes start-up, faults and shutdown, and guards the manifest and the nodes.
	mutex    sync.Mutex
	manifest *manifest
	nodes    []*node
}

// Start starts a new cluster in options.DataDirectory, or resumes the one there, and returns once every
// node serves. ctx limits only the start-up; the cluster runs until Stop or the end of the process.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if options.DataDirectory == "" {
		return nil, errors.New("--data-dir is empty")
	}
	directory, err := filepath.Abs(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	lock, err := lockDirectory(ctx, directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{directory: directory, executable: options.Executable, lock: lock, progress: log.New(cmp.Or(options.Progress, io.Discard), "", 0)}
	c.lifetime, c.cancelLifetime = context.WithCancel(context.Background())
	c.stopOnce = sync.OnceValue(c.releaseResources)
	if err := c.startCluster(ctx, options); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

// GetFile returns the content of the cluster's cluster.json.
func (c *Cluster) GetFile() *clusterfile.File { return c.file.Load() }

// GetDataDirectory returns the absolute path of the data directory.
func (c *Cluster) GetDataDirectory() string { return c.directory }

// GetProcessID returns the process of the node at index in GetFile().Nodes, and whether it is running.
func (c *Cluster) GetProcessID(index int) (processID int, isRunning bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.Name == c.GetFile().Nodes[index].Name })].process
	return current.command.Process.Pid, !current.hasExited()
}

// Stop stops the nodes and unlocks the data directory. Further calls return the first call's result.
func (c *Cluster) Stop() error { return c.stopOnce() }

func (c *Cluster) startCluster(ctx context.Context, options Options) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	saved, err := loadManifest(c.directory)
	if err != nil {
		return err
	}
	if c.manifest, err = buildManifest(saved, options); err != nil {
		return err
	}
	if err := checkPorts(ctx, c.manifest, c.manifest.listAllPortOffsets()); err != nil {
		return err
	}
	if err := c.writeFiles(); err != nil {
		return err
	}
	if err := c.startControlServer(); err != nil {
		return err
	}
	c.progress.Printf("starting %d nodes at %d sites; logs are in %s", len(c.manifest.Nodes), len(c.manifest.Sites), filepath.Join(c.directory, logsDirectoryName))
	if _, err := c.startMissingNodes(); err != nil {
		return err
	}
	if err := c.waitUntilReady(ctx); err != nil {
		return err
	}
	if saved != nil && options.Scheme != "" {
		if err := c.retryRequest(ctx, c.nodes, c.nodes[0], newSchemeRequest(options.Scheme)); err != nil {
			return fmt.Errorf("switch to the scheme %s: %w", options.Scheme, err)
		}
	}
	return checkRunning(c.nodes)
}

// writeFiles writes the manifest and the files derived from it. The fault file is reset to no faults.
func (c *Cluster) writeFiles() error {
	if err := c.manifest.writeConfigs(c.directory); err != nil {
		return err
	}
	return errors.Join(
		linkfault.Save(filepath.Join(c.directory, faultFileName), linkfault.NewState(c.manifest.RoundTrips)),
		c.publishClusterFile(),
		os.MkdirAll(filepath.Join(c.directory, logsDirectoryName), 0o755),
	)
}

func (c *Cluster) publishClusterFile() error {
	c.file.Store(c.manifest.buildClusterFile(&c.manifest.memberList, c.directory))
	return clusterfile.Save(filepath.Join(c.directory, clusterfile.Name), c.GetFile())
}

// waitUntilReady bootstraps the cluster unless it was ready before, finishes a change of its nodes, and
// waits until every node serves.
func (c *Cluster) waitUntilReady(ctx context.Context) error {
	if err := c.waitForNodes(ctx, c.nodes, healthRequest); err != nil {
		return err
	}
	if !c.manifest.IsBootstrapped {
		// ErrInitialized means that an interrupted start has bootstrapped the cluster already.
		err := c.retryRequest(ctx, c.nodes, c.nodes[0], initRequest)
		if err != nil && !errors.Is(err, admin.ErrInitialized) {
			return fmt.Errorf("found the cluster: %w", err)
		}
	}
	if c.manifest.Previous != nil {
		change, err := c.buildReconfiguration()
		if err == nil {
			_, err = change.Run(ctx)
		}
		if err == nil {
			err = c.finishChange(ctx)
		}
		if err != nil {
			return fmt.Errorf("resume the change of the nodes: %w", err)
		}
	}
	if err := c.waitForNodes(ctx, c.nodes, readinessRequest); err != nil {
		return err
	}
	c.manifest.IsBootstrapped = true
	return c.manifest.saveToDirectory(c.directory)
}

func (c *Cluster) releaseResources() error {
	c.cancelLifetime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var err error
	if c.control != nil {
		err = errors.Join(c.control.Close(), os.RemoveAll(filepath.Join(c.directory, controlFileName)))
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	if terminateErr := terminateNodes(ctx, c.nodes, syscall.SIGTERM); terminateErr != nil {
		c.progress.Printf("sending SIGKILL: %v", terminateErr)
		err = errors.Join(err, terminateNodes(context.Background(), c.nodes, syscall.SIGKILL))
	}
	return errors.Join(err, c.lock.Close())
}
