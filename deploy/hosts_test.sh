#!/usr/bin/env bash
# Follows the manual on five hosts and an operator's, each with a real systemd as process 1.
# usage: hosts_test.sh EMPTY_DIRECTORY FIRST.deb SECOND.deb
#
# A host has its own namespaces, root directory and disk, and writes to /usr only in an overlay. Nothing leaves
# those namespaces, and every process ends with the script. It exits with 77 if the machine cannot make such hosts.
set -euo pipefail
self=$(realpath "$0") sites=(a b c d e)

if [[ $1 == inside ]]; then
  mount --bind "$2" "$2" && cd "$2" && hostname "${2}1.example"
  mount --bind "../$2.usr/merged" usr && mount -o loop "../$2.disk" var/lib/kestrel
  mount -t proc proc proc && mount --bind -o ro proc/sys proc/sys
  mount -t sysfs -o ro sys sys && mount -t cgroup2 cgroup sys/fs/cgroup
  mount -t tmpfs run run && mount -t tmpfs -o mode=755 dev dev && cp -a /dev/{null,zero,full,random,urandom,tty} dev/
  mkdir dev/pts && mount -t devpts -o newinstance,ptmxmode=666 pts dev/pts && ln -s pts/ptmx dev/ptmx
  pivot_root . old
  cd /
  umount -l /old
  exec env -i container=other /usr/bin/setpriv --bounding-set -sys_time,-sys_module,-sys_boot,-sys_rawio,-syslog,-audit_control,-audit_read \
    /usr/lib/systemd/systemd --unit=multi-user.target
fi

cannot() { echo "this machine cannot run systemd in namespaces: $*"; exit 77; }
if [[ $$ != 1 ]]; then
  cgroups=$(findmnt -nt cgroup2 -o TARGET -f) || cannot "it has no cgroup2"
  [[ -x /usr/lib/systemd/systemd ]] && unshare --mount --net --pid --fork true || cannot "it lacks systemd, or refuses namespaces"
  export CGROUP=$cgroups$(sed -n 's/^0:://p' /proc/self/cgroup)/kestrel-hosts-$$
  mkdir "$CGROUP" || cannot "it refuses a cgroup"
  trap 'find "$CGROUP" -depth -type d -exec rmdir {} +' EXIT
  unshare --mount --net --pid --fork --kill-child --mount-proc "$self" "$@"
  exit
fi
lab=$1 first=$2 second=$3

say() { echo "$SECONDS s: $*"; }
init_of() { pgrep -x -P "$(cat "$1.pid")" systemd; }
on() { nsenter -t "$(init_of "$1")" -a env -i PATH=/usr/bin:/usr/sbin bash -ec "cd /root/cluster 2>/dev/null || cd /root; $2"; }
await() {
  local end=$((SECONDS + 90))
  until "$@" &>said; do ((SECONDS < end)) && sleep 0.2 || { echo "still failing: $*"; cat said; return 1; }; done
}
boot() {
  local cgroup
  cgroup=$(mktemp -d "$CGROUP/$1-XXX")
  (echo $BASHPID >"$cgroup/cgroup.procs" && exec nsenter --net="/run/netns/$1" unshare -mpuiCf --propagation private "$self" inside "$1") &>"$1.log" </dev/null &
  echo $! >"$1.pid"
}
booted() { await on "$1" 'systemctl -q is-active multi-user.target'; }
cut_power() { kill -9 "$(init_of "$1")" && { wait "$(cat "$1.pid")" || true; } 2>/dev/null; }
status_says() { on o 'kestrel status || true' >status; cat status; grep -q "$1" status; }
healthy() { await status_says '^HEALTHY'; }
pay() { on o 'kestrel mint 100 --wallet issuer.wallet --trial-key offline/issuer-1.key --trial-key offline/issuer-2.key --timeout 60s --json >paid.json'; }
unpack() { mv "o/root/cluster/bundles/${1}1.example" "$1/root/bundle" && on "$1" 'kestrel unpack bundle --systemd'; }
install_package() { cp "$2" "$1/tmp/kestrel.deb" && on "$1" 'dpkg --ignore-depends=systemd -i /tmp/kestrel.deb &>/tmp/said || { cat /tmp/said; exit 1; }'; }
# roll COMMAND LAST STEP... restarts each site that the command's status names, after a step there, until the status says LAST.
roll() {
  while on o "kestrel $1 status --wait --json" >next 2>said && [[ $(jq -r .next next) == restart ]]; do
    "$3" "$(jq -r .site next)" "${@:4}"
    on "$(jq -r .site next)" 'systemctl restart kestrel.target'
  done
  [[ $(jq -r .next next) == "$2" ]] || { cat said next; return 1; }
}

make_host() {
  ip netns add "$1" && ip link add "to-$1" type veth peer name eth0 netns "$1" && ip link set "to-$1" master lan up || cannot "it refuses a network"
  ip -n "$1" addr add "10.88.0.$((36#$1))/24" dev eth0 && ip -n "$1" link set eth0 up && ip -n "$1" link set lo up
  mkdir -p "$1"/{usr,proc,sys,dev,run,tmp,root,old,var/{tmp,log/journal,lib/{kestrel,dpkg}},etc/{default,systemd/system}} "$1".usr/{upper,work,merged}
  mount -t overlay -o "lowerdir=/usr,upperdir=$lab/$1.usr/upper,workdir=$lab/$1.usr/work" usr "$1.usr/merged" || cannot "it refuses an overlay"
  for dir in bin sbin lib lib64; do ln -s usr/$dir "$1/$dir"; done
  cp /etc/os-release "$1/etc/" && systemd-id128 new >"$1/etc/machine-id"
  echo root:x:0:0::/root:/bin/sh >"$1/etc/passwd" && echo root:x:0: >"$1/etc/group"
  for site in "${sites[@]}"; do echo "10.88.0.$((36#$site)) ${site}1.example"; done >"$1/etc/hosts"
  for unit in /usr/lib/systemd/system/*.wants/*; do # of all that the distribution starts at boot, only the journal is wanted
    case ${unit##*/} in systemd-journald.s* | systemd-journal-flush.service) ;; *) ln -sf /dev/null "$1/etc/systemd/system/${unit##*/}" ;; esac
  done
  truncate -s 400M "$1.disk" && mkfs.ext4 -q -I 256 -b 4096 -m 0 "$1.disk"
}

mount -t tmpfs run /run && mount -t tmpfs lab "$lab" && ip link add lan type bridge && ip link set lan up || cannot "it refuses a mount or a bridge"
cd "$lab"
for host in "${sites[@]}" o; do make_host "$host"; boot "$host"; done
for host in "${sites[@]}" o; do booted "$host" || cannot "$(cat "$host.log")"; done
trap '(($? == 0)) || for host in "${sites[@]}" o; do on "$host" "journalctl --no-pager -o cat -n 8" || true; done' EXIT

say "install"
for host in "${sites[@]}" o; do install_package "$host" "$first"; done
on o 'kestrel demo --duration 1s' >said
grep 'The audit balances' said
for site in "${sites[@]}"; do echo "$site = ${site}1.example"; done >o/root/hosts.txt
on o 'kestrel init --dir cluster --hosts hosts.txt --systemd --anchors data --trial-issuer-keys 3 --shards 1 --coordinators 1 --validators 1 --checkers 1 --part-bits 6' >said
for site in "${sites[@]}"; do unpack "$site"; done
healthy
on o 'kestrel wallet create --wallet issuer.wallet --no-passphrase' &>said
pay
on o 'kestrel payment "$(cat paid.json)"' | grep 'Outcome: *confirmed'

say "a monitor can only read"
on o 'kestrel credential issue monitor default'
ask() { on o "curl -sS --cacert ca.pem --cert credentials/monitor-default.pem https://a1.example:7401$1"; }
ask /metrics | grep 'kestrel_stage_seconds_count.*settle'
ask /map | grep 'this port is for operators'

say "every host loses power, and only three return at first"
for site in "${sites[@]}"; do cut_power "$site"; done
for site in a b d; do boot $site; done
await status_says 'Payments are settling'
pay
for site in c e; do boot $site; done
healthy

say "upgrade"
install_package o "$second"
roll upgrade done install_package "$second"
pay

say "renew a certificate, and replace the authority under a running backup"
on o 'kestrel credential renew validator-0-a'
unpack a
on a 'systemctl restart kestrel-validator-0-a'
give_backup() { on o 'install -o kestrel-backup -m 600 -D -t /var/lib/kestrel-backup cluster.toml ca.pem
  install -o kestrel-backup -m 600 -D -t /var/lib/kestrel-backup/credentials credentials/backup-default.pem'; }
on o 'kestrel credential issue backup default'
give_backup
on o 'printf "%s\n" STORE=file:///var/lib/kestrel-backup/store MOUNT_POINT=/ >/etc/default/kestrel-backup; systemctl enable -q --now kestrel-backup'
await status_says 'newest base from'
for steps in begin:reissue reissue:finish finish:done; do
  on o "kestrel authority ${steps%:*}"
  give_backup
  roll authority "${steps#*:}" unpack
done
on o 'systemctl stop kestrel-backup; kestrel backup verify --from /var/lib/kestrel-backup/store; kestrel credential revoke --certificate credentials/backup-default.pem'
ask /readyz | grep 'is ready'
pay

say "the disks fill"
for site in a b c; do on $site 'cd /var/lib/kestrel; fallocate -l $(($(df --output=avail -B1 . | tail -1) - 30000000)) filler'; done
await status_says 'Room is running out'
for site in a b c; do on $site 'systemctl stop "kestrel-*"; cat /dev/zero >>/var/lib/kestrel/filler || sync; cat /dev/zero >>/var/lib/kestrel/filler || systemctl start kestrel.target' 2>said; done
await status_says 'A full disk has stopped'
for site in a b c; do on $site 'rm /var/lib/kestrel/filler'; done
healthy
pay
on o 'kestrel audit --json' | jq -e '.balanced and (.minted | tonumber) == 500'
say "done"
