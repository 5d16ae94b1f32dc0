# Five machines on one Linux host. It needs root, iproute2, util-linux, e2fsprogs and jq.
# A scene sources this file, and is run as SCENE PATH_OF_KESTREL. It exits with 0 (holds), 1 (broken) or 2 (no verdict).
# Each machine has its own network, /run, /dev/shm and boot id. Its cluster directory (credentials, keys, map.json and
# founder-*) is on the host's disk. The replicas' data directories, and nothing else, are on a block device of its own.
# Anchors are in memory or, with DURABLE=1, on a disk of the machine that is never reverted or cloned.
# Every process, mount and device ends with the script. KEEP=1 keeps the working directory, which has the nodes' logs.
set -uo pipefail
if [[ -z ${W:-} || $$ != 1 ]]; then
	[[ -x ${1:-} ]] || { echo "usage: $0 PATH_OF_KESTREL"; exit 2; }
	W=$(mktemp -d) && export W
	unshare --net --mount --pid --fork --kill-child --mount-proc bash "$(realpath "$0")" "$(realpath "$1")" "${@:2}"
	code=$?
	[[ -n ${KEEP:-} ]] || rm -rf "$W"
	exit $code
fi
K=$1
cd "$W" && mkdir host anchors logs wallets || exit 2
declare -A holder=() pids=()
say() { printf '%4ds  %s\n' $SECONDS "$*"; }
holds() { echo "HOLDS: $*"; exit 0; }
broken() { echo "BROKEN: $*"; exit 1; }
void() { echo "NO VERDICT: $*"; exit 2; }
[[ -z ${KEEP:-} ]] || say "working in $W"
for side in left right; do ip link add $side up type bridge || void "cannot make a bridge"; done

on() { nsenter --target "${holder[$1]}" --net --mount --wdns="$W" "${@:2}"; } # on MACHINE COMMAND...
plug() { local m; for m in "${@:2}"; do ip link set "to-$m" master "$1"; done; } # plug left|right MACHINE...
unplug() { local m; for m; do ip link set "to-$m" nomaster; done; }

attach() { # attach MACHINE: makes MACHINE.img a block device, which goes when this shell does
	local fd
	losetup --find --show "$1.img" >"$1.dev" && exec {fd}<"$(<"$1.dev")" && losetup --detach "$(<"$1.dev")" || void "no loop device"
}
boot() { # boot MACHINE SITE: a fresh /run, /dev/shm and boot id, that site's address, and the machine's disks
	local m=$1 n=$((16#$2 - 9))
	unshare --net --mount sleep infinity &
	holder[$m]=$! && disown
	until [[ $(<"/proc/${holder[$m]}/comm") == sleep ]]; do sleep 0.02; done
	cat /proc/sys/kernel/random/uuid >"$m.boot" && mkdir -p -m 700 "$m.anchors"
	ip link add "to-$m" up type veth peer name eth0 address "02:00:00:00:00:0$n" netns "${holder[$m]}" &&
		on "$m" sh -ec "mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /dev/shm; mount --bind $m.boot /proc/sys/kernel/random/boot_id
			mount --bind $m.anchors anchors; mount --bind $m host; mount $(<"$m.dev") host/disk
			ip link set lo up; ip link set eth0 up; ip address add 10.88.0.$n/24 dev eth0
			for i in 1 2 3 4 5; do ip neighbour add 10.88.0.\$i lladdr 02:00:00:00:00:0\$i dev eth0; done" || void "cannot boot $m"
}
halt() { # halt MACHINE: kills its nodes, and forgets all but its disks
	crash "$1" && on "$1" umount host/disk && ip link delete "to-$1" && kill -KILL "${holder[$1]}" || void "cannot halt $1"
}
start_node() { # start_node MACHINE NODE
	nsenter --target "${holder[$1]}" --net --mount --wdns="$W" \
		"$K" node --cluster host/cluster.toml --name "${2%.*}" --data "host/disk/$2" >>"logs/$1-$2.log" 2>&1 &
	pids[$1/$2]=$! && disown
}
end_nodes() { # end_nodes SIGNAL PATTERN: signals the nodes whose MACHINE/NODE matches, and waits until they have gone
	local key gone=()
	for key in "${!pids[@]}"; do [[ $key == $2 ]] && gone+=("${pids[$key]}") && unset "pids[$key]"; done
	for key in "${gone[@]}"; do kill "-$1" "$key" 2>/dev/null; done
	for key in "${gone[@]}"; do while kill -0 "$key" 2>/dev/null; do sleep 0.05; done; done
}
start() { local m node; for m; do for node in $(ls "$m/nodes"); do start_node "$m" "$node"; done; done; }
revive() { local key; for key in "${!pids[@]}"; do kill -0 "${pids[$key]}" 2>/dev/null || start_node "${key%/*}" "${key#*/}"; done; } # as systemd would
crash() { local m; for m; do end_nodes KILL "$m/*"; done; }
snapshot() { # snapshot MACHINE FILE: a block-level copy of a running machine's data device, as LVM would take it
	on "$1" fsfreeze --freeze host/disk && cp --sparse=always "$1.img" "$2" && on "$1" fsfreeze --unfreeze host/disk || void "no snapshot"
}
revert() { # revert MACHINE FILE: puts a snapshot back on a device that is not mounted
	blkdiscard -f "$(<"$1.dev")" 2>/dev/null && dd if="$2" of="$(<"$1.dev")" bs=64K conv=sparse,fsync status=none && cmp "$2" "$1.img" || void "cannot revert $1"
}
revert_running() { on "$1" umount host/disk && revert "$@" && on "$1" mount "$(<"$1.dev")" host/disk || void "cannot mount $1"; } # its nodes are stopped
power_on() { local m; for m; do boot "$m" "$m" && plug left "$m"; done; }

kestrel() { on "$1" "$K" "${@:2}" --cluster cluster/cluster.toml; } # kestrel MACHINE ARGUMENTS...
wallet() { kestrel "$1" wallet "${@:3}" --wallet "wallets/$2" --site "${1:0:1}" --json 2>>logs/clients.log; } # wallet MACHINE NAME ARGUMENTS...
address() { "$K" wallet address --wallet "wallets/$1"; }
unmirrored=$("$K" wallet create --help | grep -om1 -e --no-mirror) # copies of a wallet must not learn of each other
new_wallets() { local w; for w; do kestrel a wallet create --no-passphrase $unmirrored --wallet "wallets/$w" >/dev/null || void "no wallet"; done; }
give() { # give WALLET AMOUNT: mints one coin
	local receipt
	receipt=$(kestrel a mint "$2" --to "$(address "$1")" --wallet wallets/issuer --json \
		--trial-key cluster/offline/issuer-1.key --trial-key cluster/offline/issuer-2.key | jq -er .receipt) &&
		wallet a "$1" receive "$receipt" >/dev/null || void "cannot mint"
}
await_health() { # await_health MACHINE SECONDS
	local end=$((SECONDS + $2))
	until [[ $(kestrel "$1" status --json 2>/dev/null | jq -r .level) == healthy ]]; do
		((SECONDS < end)) || return 1
		revive && sleep 0.5
	done
}
host_of() { echo "10.88.0.$((16#$1 - 9))"; } # host_of SITE; a scene may replace this, and the next
before_nodes() { :; }
found() { # one validator, coordinator, shard and map at each site, and otherwise the default settings
	local m node
	"$K" init --dir cluster --trial-issuer-keys 3 --shards 1 --coordinators 1 --validators 1 ${DURABLE:+--anchors "$W/anchors"} "$@" \
		$(for m in a b c d e; do echo --site "$m=$(host_of $m)"; done) >/dev/null || void "init failed"
	for m in a b c d e; do
		mkdir -p $m/nodes $m/disk && cp cluster/{cluster.toml,ca.pem} $m && mv cluster/nodes/*-$m $m/nodes
		truncate -s "${DISK:-256M}" $m.img && mkfs.ext4 -q -m 0 $m.img && attach $m && boot $m $m && plug left $m
		for node in $(ls $m/nodes); do [[ ! -d $m/nodes/$node/data ]] || on $m mv "host/nodes/$node/data" "host/disk/$node"; done
	done
	before_nodes
	start a b c d e
	await_health a 60 || void "the new cluster did not become healthy"
	new_wallets issuer
}
