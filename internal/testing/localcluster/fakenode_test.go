package localcluster_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/linkfault"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
)

// Files in the cluster's data directory through which tests control and observe the fake nodes.
const (
	bootstrappedMarker = "fake-founded"  // written by POST /init
	crashMarker        = "fake-crash-"   // followed by a node name: that node exits at start
	unreadyMarker      = "fake-unready"  // GET /readyz fails
	noInitMarker       = "fake-no-init"  // POST /init fails with status 503
	initRecord         = "fake-init-run" // written by every POST /init
	schemeRecord       = "fake-scheme"   // the name of the last POST /scheme
)

// TestMain makes the test binary double as a node ("serve") and as a supervisor ("supervise").
func TestMain(m *testing.M) {
	var err error
	switch arguments := os.Args[1:]; {
	case len(arguments) == 5 && arguments[0] == "serve":
		err = runFakeNode(arguments[2], arguments[4])
	case len(arguments) == 3 && arguments[0] == "supervise":
		err = runSupervisor(arguments[1], arguments[2])
	default:
		os.Exit(m.Run())
	}
	fmt.Fprintln(os.Stderr, err)
	os.Exit(3)
}

// runSupervisor starts a cluster, prints "ready" and waits for the end of its standard input.
func runSupervisor(directory, basePortText string) error {
	basePort, err := strconv.Atoi(basePortText)
	if err != nil {
		return err
	}
	options := localcluster.Options{DataDirectory: directory, BasePort: basePort, Topology: clustertest.NewTopology(3, time.Millisecond)}
	cluster, err := localcluster.Start(context.Background(), options)
	if err != nil {
		return err
	}
	fmt.Println("ready")
	_, err = os.Stdin.Read(make([]byte, 1))
	return errors.Join(err, cluster.Stop())
}

// fakeStatus is a fake node's answer to GET /status.
type fakeStatus struct {
	ProcessID int
	Links     linkfault.State
}

// runFakeNode serves the part of the admin API that the supervisor uses.
func runFakeNode(configPath, name string) error {
	directory := filepath.Dir(configPath)
	hasMarker := func(name string) bool {
		_, err := os.Stat(filepath.Join(directory, name))
		return err == nil
	}
	writeMarker := func(name, content string) error {
		return os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644)
	}
	if hasMarker(crashMarker + name) {
		return errors.New("simulated start-up failure")
	}
	cluster, err := config.Load(configPath)
	if err != nil {
		return err
	}
	id, err := cluster.FindNode(name)
	if err != nil {
		return err
	}
	status := fakeStatus{ProcessID: os.Getpid()}
	if status.Links, err = linkfault.Load(cluster.FaultFile); err != nil {
		return err
	}
	if err := os.MkdirAll(cluster.Nodes[id].DataDirectory, 0o755); err != nil {
		return err
	}
	var mutex sync.Mutex
	return http.ListenAndServe(cluster.Nodes[id].AdminAddress, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var err error
		switch request.Method + " " + request.URL.Path {
		case "GET /healthz":
		case "GET /readyz":
			if !hasMarker(bootstrappedMarker) || hasMarker(unreadyMarker) {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		case "GET /status":
			err = json.NewEncoder(writer).Encode(status)
		case "POST /init":
			switch {
			case hasMarker(noInitMarker):
				writer.WriteHeader(http.StatusServiceUnavailable)
			case hasMarker(bootstrappedMarker):
				writer.WriteHeader(http.StatusConflict)
			default:
				err = writeMarker(bootstrappedMarker, "")
			}
			err = errors.Join(err, writeMarker(initRecord, ""))
		case "POST /scheme":
			var body map[string]string
			err = errors.Join(json.NewDecoder(request.Body).Decode(&body), writeMarker(schemeRecord, body["name"]))
		case "POST /faults/reload":
			status.Links, err = linkfault.Load(cluster.FaultFile)
		default:
			writer.WriteHeader(http.StatusNotFound)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	}))
}
