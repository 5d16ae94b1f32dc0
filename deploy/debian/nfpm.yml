# The Debian package. deploy/release sets the variables.
name: kestrel
arch: ${ARCH}
version: ${VERSION}
release: 1
section: net
priority: optional
maintainer: The Kestrel authors
description: Settlement core of a retail digital cash
license: Apache-2.0
depends: [systemd]
contents:
  - {src: bin/kestrel, dst: /usr/bin/kestrel}
  - {src: deploy/systemd/*.service, dst: /usr/lib/systemd/system/}
  - {src: deploy/systemd/kestrel.target, dst: /usr/lib/systemd/system/kestrel.target}
  - {src: deploy/systemd/users.conf, dst: /usr/lib/sysusers.d/kestrel.conf}
  - {src: deploy/systemd/tmpfiles.conf, dst: /usr/lib/tmpfiles.d/kestrel.conf}
  - {src: deploy/alerts.yml, dst: /usr/share/kestrel/alerts.yml}
  - {src: deploy/dashboard.json, dst: /usr/share/kestrel/dashboard.json}
  - {src: deploy/prometheus.yml, dst: /usr/share/kestrel/prometheus.yml}
  - {src: docs, dst: /usr/share/doc/kestrel/docs, type: tree}
  - {src: CHANGELOG.md, dst: /usr/share/doc/kestrel/CHANGELOG.md}
  - {src: LICENSE, dst: /usr/share/doc/kestrel/copyright}
scripts:
  postinstall: deploy/debian/postinst
