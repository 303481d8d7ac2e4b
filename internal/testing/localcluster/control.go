package localcluster

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
)

const (
	pingPath  = "/v1/ping"
	faultPath = "/v1/fault"

	faultTimeout    = time.Minute
	maxRequestBytes = 1 << 20
)

// controlFile tells clients where the supervisor listens. Only its owner can read the token, which also
// keeps a stale file from reaching another cluster that has since taken the address.
type controlFile struct {
	Address string `json:"address"`
	Token   string `json:"token"`
}

type controlRequest struct {
	Token     string   `json:"token"`
	Action    string   `json:"action"`
	Arguments []string `json:"arguments"`
}

// ApplyFault asks the supervisor of the cluster in dataDirectory to inject a fault, and returns once it
// is in force. DescribeActions lists the actions and their arguments.
func ApplyFault(ctx context.Context, dataDirectory, action string, arguments []string) error {
	_, err := findAction(action, len(arguments))
	if err == nil && action == upgradeAction {
		arguments, err = resolveBinary(arguments)
	}
	if err != nil {
		return err
	}
	err = callSupervisor(ctx, dataDirectory, http.MethodPost, faultPath, controlRequest{Action: action, Arguments: arguments})
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ECONNREFUSED), errors.Is(err, admin.ErrForbidden):
		return fmt.Errorf("no local cluster is running in %s; start one with 'onetrip local'", dataDirectory)
	case err != nil:
		return fmt.Errorf("%s: %w", action, err)
	}
	return nil
}

func callSupervisor(ctx context.Context, directory, method, path string, request controlRequest) error {
	controlPath := filepath.Join(directory, controlFileName)
	content, err := os.ReadFile(controlPath)
	if err != nil {
		return err
	}
	var file controlFile
	if err := json.Unmarshal(content, &file); err != nil {
		return fmt.Errorf("%s: %w", controlPath, err)
	}
	request.Token = file.Token
	return admin.Client{Address: file.Address}.Call(ctx, method, path, request, nil)
}

// startControlServer listens for ApplyFault and writes the control file.
func (c *Cluster) startControlServer() error {
	file := controlFile{Address: c.manifest.getAddress(c.manifest.getControlOffset()), Token: rand.Text()}
	content, err := json.Marshal(file)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", file.Address)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("GET "+pingPath, newControlHandler(file.Token, func(controlRequest) error { return nil }))
	mux.Handle("POST "+faultPath, newControlHandler(file.Token, func(request controlRequest) error {
		return c.applyFault(request.Action, request.Arguments)
	}))
	c.control = &http.Server{Handler: mux, ReadTimeout: 10 * time.Second}
	go func() {
		if err := c.control.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			c.progress.Printf("the control server failed: %v", err)
		}
	}()
	return os.WriteFile(filepath.Join(c.directory, controlFileName), content, 0o600)
}

func newControlHandler(token string, handle func(controlRequest) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request controlRequest
		if err := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes)).Decode(&request); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		} else if subtle.ConstantTimeCompare([]byte(request.Token), []byte(token)) != 1 {
			http.Error(writer, "invalid token", http.StatusForbidden)
		} else if err := handle(request); err != nil {
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		}
	})
}
