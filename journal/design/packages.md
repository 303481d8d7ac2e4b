# Packages

There was no version command, package or container file. An operator built the binary and copied it with the unit.

## Choices

- **nfpm and a shell script**, not GoReleaser: four `go build` calls and `tar` need no further tool. The builds have no cgo, like the documented production build.
- **One unit for both installations.** The manual installs to `/usr/local/bin`, which a Debian package may not use. systemd searches both directories for a bare name, so the unit says `ExecStart=onetrip`. A second unit, or `sed` at build time, would have been two things to test.
- **The package restarts nothing.** An unattended upgrade of a majority's machines would otherwise stop sales.
- **busybox, not an empty image.** `fsGroup` does not apply to a `hostPath`, so an init container needs `chown`. The alternative was to run the node as root.
- **`OnDelete`.** Each region's Kubernetes sees only its own site, so a rolling update in all of them at once could take a partition's majority.
- The commit comes from Go's build information. The first package printed `unknown`, because the environment had `GOFLAGS=-buildvcs=false`; the script now passes `-buildvcs=auto`.
- The supported cluster versions are the constants 1 and 1. Nothing negotiates them yet.

## What was run

| Check | Result |
| --- | --- |
| `test/packages`: checksums, the platform of each archive's binary, and the booking flow from the unpacked Debian package | Passes |
| `test/packages`: the manifest's arguments, variables and mounts as processes. All three pods are killed, and two replaced | They serve. Without the host path they answer `-NOQUORUM` for 20 s |
| Once: `dpkg -i` twice, the booking workload on seven sites from the installed files, `systemd-analyze verify`, `dpkg -P`, all on an overlay of `/usr`, `/etc` and `/var` | Passed, with no wrong answer |
| Once: `kubectl apply --validate=strict` against kube-apiserver 1.34, without nodes | All three objects were created |
| Once: the Dockerfile under buildah, with local stand-ins for both base images | It builds, and `onetrip version` runs in it |

Not run: Docker itself, the real base images, a kubelet, the unit under a running systemd (so neither `systemctl` branch of the package's scripts), and the macOS and arm64 binaries.
