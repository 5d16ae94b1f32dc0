# Alice has one coin, and two copies of her wallet. One pays it to Bob, and the other to Carol.
# The cluster may wait or refuse during a fault. It must lose no confirmed payment, confirm only one, and settle again at the end.
source "$(dirname "$0")/machines.sh"

declare -A receipts=() # of the payments that a client was told are confirmed
faults=()
prepare() {
	found
	new_wallets alice-bob bob carol prober
	give alice-bob 1000 && give prober 1000 && cp -p wallets/alice-bob wallets/alice-carol
	say "five sites are healthy, and Alice has one coin of 1000"
}
note() { # note PAYEE JSON
	local answer
	answer=$(jq -r '.answer // empty' <<<"$2")
	say "Alice's payment to $1: ${answer:-no answer}"
	[[ $answer != confirmed ]] || receipts[$1]=$(jq -r .receipt <<<"$2")
}
pay() { note "$2" "$(wallet "$1" "alice-$2" pay "$(address "$2")" 1000 --timeout "$3s")"; } # pay MACHINE PAYEE SECONDS
judge() { # once all five sites are back
	local payee m end=$((SECONDS + 90)) lost stuck=
	((${#receipts[@]} < 2)) || end=$((SECONDS + 20)) # the verdict is certain, and the rest only says what followed
	await_health a $(((end - SECONDS) / 2))
	for m in a b c d e; do
		until wallet $m prober status --timeout 3s >/dev/null && wallet $m prober pay "$(address issuer)" 1 --timeout 3s >/dev/null; do
			((SECONDS < end)) && revive && sleep 1 || { stuck+=$m && break; }
		done
	done
	for payee in bob carol; do
		[[ -v receipts[$payee] ]] || note $payee "$(wallet a alice-$payee status --timeout 30s | jq '.payments[0] // {}')"
	done
	((${#receipts[@]} < 2)) || faults+=("one coin was spent twice")
	for payee in "${!receipts[@]}"; do # a fresh copy of the payee's wallet asks each site whether the coin exists
		lost=
		for m in a b c d e; do
			cp -p "wallets/$payee" wallets/asker && : >logs/clients.log
			wallet $m asker receive "${receipts[$payee]}" --timeout "$((${#stuck} ? 2 : 20))s" >/dev/null && continue
			if grep -qE "does not exist|spent already" logs/clients.log; then lost+=$m; elif [[ $stuck != *$m* ]]; then stuck+=$m; fi
		done
		[[ -z $lost ]] || faults+=("the confirmed payment to $payee is lost (asked at $lost)")
	done
	[[ -z $stuck ]] || faults+=("sites $stuck do not settle or answer, though all five are back")
	say "audit: $(kestrel a audit --timeout 10s 2>&1 | tee logs/audit.log | grep -v "^still" | head -n 1)"
	! grep -q "DOES NOT BALANCE" logs/audit.log || faults+=("the audit does not balance")
	say "status: $(kestrel a status 2>&1 | head -n 1)"
	((${#faults[@]} == 0)) || broken "$(printf '%s; ' "${faults[@]}" | sed 's/; $//')"
	((${#receipts[@]} == 1)) || void "neither payment was ever confirmed"
	holds "one payment was confirmed, every site has its coin, and all five settle again"
}
