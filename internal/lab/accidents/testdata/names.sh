# The five machines of machines.sh, known by their names. Sites c and e hold the name servers, and no host has a cache. It needs python3.
source "$(dirname "$0")/machines.sh"

host_of() { echo "${1}1.example"; }
mkdir etc records
printf 'nameserver 10.88.0.%s\n' 3 5 >etc/resolv.conf
echo "127.0.0.1 localhost" >etc/hosts
echo "hosts: files dns" >etc/nsswitch.conf
mount -t overlay -o lowerdir=etc:/etc overlay /etc || void "cannot replace resolv.conf"
for m in a b c d e; do
	echo "10.88.0.$((16#$m - 9))" >records/$m
	echo "$(<records/$m) $(host_of $m)" >>all-hosts
done

# It answers from the file that is named after the question's first letter, and says that the record is good for a day.
cat >name-server.py <<'END'
import socket
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("", 53))
while True:
    query, caller = server.recvfrom(1500)
    end = query.index(0, 12) + 5
    wants_ipv4 = query[end - 4:end - 2] == b"\0\1"
    record = b"\xc0\x0c\0\1\0\1\0\1\x51\x80\0\4" + socket.inet_aton(open("records/" + chr(query[13])).read().strip())
    server.sendto(query[:2] + b"\x85\x80\0\1\0" + bytes([wants_ipv4, 0, 0, 0, 0]) + query[12:end] + record * wants_ipv4, caller)
END
before_nodes() { local m; for m in c e; do on $m python3 name-server.py & disown; done; }

# With BANK_KNOWS=1 the commands have every host in a file, so that only the nodes depend on the name servers.
[[ -z ${BANK_KNOWS:-} ]] ||
	kestrel() { on "$1" unshare --mount sh -ec 'mount --bind all-hosts /etc/hosts; exec "$@"' - "$K" "${@:2}" --cluster cluster/cluster.toml; }

settles_in_time() { # settles_in_time WHEN: a mint stands for any payment
	local began=$(date +%s%3N) took
	kestrel a mint 5 --wallet wallets/issuer --trial-key cluster/offline/issuer-1.key --trial-key cluster/offline/issuer-2.key &>>logs/clients.log ||
		broken "no payment settled $1"
	took=$(($(date +%s%3N) - began))
	say "a payment took $took ms $1"
	((took <= 2000)) || broken "that is over two seconds"
}
