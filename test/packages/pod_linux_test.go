package packages

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"go.yaml.in/yaml/v3"

	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// podTemplate has the fields of the manifest that determine a node's process and which of its files outlive a pod.
type podTemplate struct {
	Containers []struct {
		Args   []string
		Env    []struct{ Name, Value string }
		Mounts []struct {
			Name string
			Path string `yaml:"mountPath"`
		} `yaml:"volumeMounts"`
		LivenessProbe  httpProbe `yaml:"livenessProbe"`
		ReadinessProbe httpProbe `yaml:"readinessProbe"`
	}
	Volumes []struct {
		Name     string
		HostPath struct{ Path string } `yaml:"hostPath"`
	}
	// claimName is the name of the persistent volume.
	claimName string
}

type httpProbe struct {
	Request struct{ Scheme, Port, Path string } `yaml:"httpGet"`
}

func readPodTemplate(t *testing.T) podTemplate {
	manifest, err := os.ReadFile(filepath.Join(repositoryRoot, "deploy/kubernetes/site.yaml"))
	testutil.RequireNoError(t, err)
	var statefulSet struct {
		Spec struct {
			Template struct{ Spec podTemplate }
			Claims   []struct{ Metadata struct{ Name string } } `yaml:"volumeClaimTemplates"`
		}
	}
	testutil.RequireNoError(t, yaml.Unmarshal(manifest, &statefulSet))
	template := statefulSet.Spec.Template.Spec
	template.claimName = statefulSet.Spec.Claims[0].Metadata.Name
	return template
}

// podCluster runs the container of a podTemplate as a process at each of three sites. Each mount path is replaced by a directory.
type podCluster struct {
	t                                  *testing.T
	template                           podTemplate
	executable, configurationDirectory string
	// hostRunDirectory represents /run of the machines.
	hostRunDirectory string
	firstPort        int
}

const (
	siteCount    = 3
	nodeTemplate = `
[[site]]
name = "site%[1]d"
[[node]]
name = "site%[1]d-0"
site = "site%[1]d"
data_directory = "data/site%[1]d-0"
client_address = ":%[2]d"
peer_address = ":%[3]d"
admin_address = ":%[4]d"
`
)

func createMemoryDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("/dev/shm", "onetrip-pod-")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, os.RemoveAll(directory)) })
	return directory
}

func newPodCluster(t *testing.T, template podTemplate) *podCluster {
	c := &podCluster{t, template, clustertest.BuildExecutable(t), t.TempDir(), createMemoryDirectory(t), clustertest.ReservePorts(t, 3*siteCount)}
	configuration := "name = \"pods\"\ncertificate_directory = \"certificates\"\n"
	for site := range siteCount {
		port := c.firstPort + 3*site
		configuration += fmt.Sprintf(nodeTemplate, site, port, port+1, port+2)
	}
	configuration += c.runCommand("user admin --role admin --password-file admin.password")
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(c.configurationDirectory, "cluster.toml"), []byte(configuration), 0o600))
	c.runCommand("certificates --config cluster.toml")
	return c
}

func (c *podCluster) runCommand(arguments string) string {
	return runProgram(c.t, c.configurationDirectory, c.executable, strings.Fields(arguments)...)
}

// startPod returns a function that kills the pod. Only the secrets, the data and a host path under /run outlive it.
func (c *podCluster) startPod(site int) (killPod func()) {
	container, podDirectory := c.template.Containers[0], createMemoryDirectory(c.t)
	volumes := map[string]string{"configuration": c.configurationDirectory}
	for _, volume := range c.template.Volumes {
		if path, isInMemory := strings.CutPrefix(volume.HostPath.Path, "/run/"); isInMemory {
			volumes[volume.Name] = filepath.Join(c.hostRunDirectory, path)
		}
	}
	resolveValue := func(value string) string {
		for _, mount := range container.Mounts {
			if suffix, isInside := strings.CutPrefix(value, mount.Path); isInside && volumes[mount.Name] != "" {
				return volumes[mount.Name] + suffix
			}
		}
		if filepath.IsAbs(value) {
			return podDirectory + value
		}
		return strings.ReplaceAll(value, "$(NODE_NAME)", fmt.Sprintf("site%d-0", site))
	}
	command := exec.Command(c.executable)
	command.Stderr, command.Env = c.t.Output(), []string{diskproof.DirectoryVariable + "=" + resolveValue("/dev/shm")}
	for _, argument := range container.Args {
		command.Args = append(command.Args, resolveValue(argument))
	}
	for _, variable := range container.Env {
		command.Env = append(command.Env, variable.Name+"="+resolveValue(variable.Value))
	}
	testutil.RequireNoError(c.t, command.Start())
	killPod = sync.OnceFunc(func() { _, _ = command.Process.Kill(), command.Wait() })
	c.t.Cleanup(killPod)
	return killPod
}

func (c *podCluster) connectToFirstSite() *redis.Client {
	authority, err := os.ReadFile(filepath.Join(c.configurationDirectory, "certificates/ca.crt"))
	testutil.RequireNoError(c.t, err)
	password, err := os.ReadFile(filepath.Join(c.configurationDirectory, "admin.password"))
	testutil.RequireNoError(c.t, err)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(authority)
	client := redis.NewClient(&redis.Options{
		Addr: fmt.Sprintf("127.0.0.1:%d", c.firstPort), TLSConfig: &tls.Config{RootCAs: authorities, ServerName: "127.0.0.1"},
		Username: "admin", Password: strings.TrimSpace(string(password)), ReadTimeout: testutil.Timeout,
	})
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

// waitForProbes returns once both probes of the first site's container succeed.
func (c *podCluster) waitForProbes(configuration *tls.Config) {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: configuration, DisableKeepAlives: true}}
	for _, probe := range []httpProbe{c.template.Containers[0].LivenessProbe, c.template.Containers[0].ReadinessProbe} {
		port := c.firstPort + map[string]int{"peer": 1, "admin": 2}[probe.Request.Port]
		request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, fmt.Sprintf("%s://127.0.0.1:%d%s", probe.Request.Scheme, port, probe.Request.Path), nil)
		testutil.RequireNoError(c.t, err)
		testutil.WaitUntil(c.t, "status 200 from "+request.URL.String(), func() bool {
			response, err := client.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
}

// readAfterPodReplacement writes a key, kills all pods, and replaces a bare majority, which serves only if it has not rebooted.
// It returns the first successful read of the key, or the last error within testutil.Timeout.
func readAfterPodReplacement(t *testing.T, template podTemplate) (string, error) {
	cluster := newPodCluster(t, template)
	killFunctions := []func(){cluster.startPod(0), cluster.startPod(1), cluster.startPod(2)}
	cluster.runCommand("init --config cluster.toml --ca-file certificates/ca.crt --user admin --password-file admin.password")
	client := cluster.connectToFirstSite()
	testutil.RequireNoError(t, client.Set(t.Context(), "seat", "sold", 0).Err())
	cluster.waitForProbes(client.Options().TLSConfig)
	for _, killPod := range killFunctions {
		killPod()
	}
	cluster.startPod(0)
	cluster.startPod(1)
	for deadline := time.Now().Add(testutil.Timeout); ; time.Sleep(50 * time.Millisecond) {
		if value, err := client.Get(t.Context(), "seat").Result(); err == nil || time.Now().After(deadline) {
			return value, err
		}
	}
}

func TestReplacedPodDoesNotCountAsReboot(t *testing.T) {
	t.Parallel()
	if value, err := readAfterPodReplacement(t, readPodTemplate(t)); value != "sold" {
		t.Fatalf("GET returned %q and the error %v; expected sold", value, err)
	}
}

func TestReplacedPodWithoutHostPathCountsAsReboot(t *testing.T) {
	t.Parallel()
	template := readPodTemplate(t)
	template.Volumes = nil
	_, err := readAfterPodReplacement(t, template)
	testutil.RequireError(t, err, "NOQUORUM")
}

func TestDocumentedDataDirectoryIsOnThePersistentVolume(t *testing.T) {
	manual, err := os.ReadFile(filepath.Join(repositoryRoot, "docs/operations.md"))
	testutil.RequireNoError(t, err)
	template := readPodTemplate(t)
	for _, mount := range template.Containers[0].Mounts {
		if mount.Name == template.claimName && strings.Contains(string(manual), `data_directory = "`+mount.Path+"/") {
			return
		}
	}
	t.Fatalf("no mount of the volume %q contains the data_directory of docs/operations.md", template.claimName)
}
