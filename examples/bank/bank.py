"""A sale, a refund and a payroll through `kestrel wallet serve`. See README.md."""
import http.client, json, os, sys, time, urllib.error, urllib.request

URL, TOKEN, DAY = sys.argv[1], os.environ["KESTREL_TOKEN"], sys.argv[2]


def call(name, **message):
    """Repeats a call until its answer is final. The key in it makes that safe."""
    request = urllib.request.Request(f"{URL}/kestrel.wallet.v1.WalletService/{name}", json.dumps(message).encode(),
                                     {"Content-Type": "application/json", "Authorization": f"Bearer {TOKEN}"})
    for attempt in range(20):
        try:
            with urllib.request.urlopen(request, timeout=60) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            if error.code != 429 and error.code < 502:
                sys.exit(f"{name}: {error.read().decode()}")
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(min(0.05 * 2**attempt, 2))
    sys.exit(f"{name} has no final answer yet: run this again")


def receipt_of(reply):
    if reply["payment"]["state"] != "STATE_CONFIRMED":
        sys.exit(f"not confirmed: {reply['payment']['state']}")
    return reply["payment"]["receipt"]


address = {owner["name"]: owner["address"] for owner in call("AddOwners", names=["ann", "bob", "shop"])["owners"]}

staff = ["ann", "bob"]
wages = call("PayList", owner="default", key=f"wages {DAY}", payees=[{"to": address[name], "amount": 1000, "reference": f"{name} {DAY}"} for name in staff])
for name, line in zip(staff, wages["results"]):
    call("Receive", owner=name, key=f"wages {DAY}", receipt=line["receipt"], reference="wages")

order = f"order {DAY}"
request = call("MakeRequest", owner="shop", reference=order, amount=350)["request"]
paid = call("Pay", owner="ann", key=order, request=request["uri"])
sale = call("Receive", owner="shop", key=order, receipt=receipt_of(paid), payer="ann")
print("sale:", sale["verdict"], "(a repeat)" if sale["repeated"] else "(new)")

refund = call("Refund", owner="shop", key=f"refund {DAY}", sale=order, amount=100, to=address["ann"])
call("Receive", owner="ann", key=f"refund {DAY}", receipt=receipt_of(refund), reference="refund")

for name in address:
    print(name, call("GetOwner", owner=name)["owner"]["balance"]["spendable"])
