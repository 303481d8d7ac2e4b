# The Debian package. scripts/build-packages.sh sets the variables.
name: onetrip
version: ${RELEASE}
arch: ${ARCHITECTURE}
section: database
maintainer: Onetrip maintainers <onetrip@vurelia.example>
license: Apache-2.0
description: |-
  geo-replicated key-value store for Redis clients
  Onetrip replicates its data across distant sites, and commits a write in one
  wide-area round trip.
umask: 0o022
contents:
  - { src: "${CONTENT_DIRECTORY}/onetrip", dst: /usr/bin/onetrip, expand: true }
  - { src: deploy/onetrip@.service, dst: /lib/systemd/system/onetrip@.service }
  - { src: deploy/prometheus/*, dst: /usr/share/onetrip/prometheus/ }
  - { src: topologies/*.json, dst: /usr/share/onetrip/topologies/ }
  - { src: workloads/*.json, dst: /usr/share/onetrip/workloads/ }
  - { src: docs, dst: /usr/share/doc/onetrip/docs, type: tree }
  - { src: "*.md", dst: /usr/share/doc/onetrip/ }
  - { src: LICENSE, dst: /usr/share/doc/onetrip/copyright }
  - { dst: /etc/onetrip/certificates, type: dir }
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
