// A sale, a refund and a payroll through `kestrel wallet serve`. See README.md.
import { setTimeout as sleep } from "node:timers/promises";

const [url, day] = process.argv.slice(2);
const headers = { "Content-Type": "application/json", Authorization: `Bearer ${process.env.KESTREL_TOKEN}` };

// call repeats a call until its answer is final. The key in it makes that safe.
async function call(name, message) {
  for (let attempt = 0; attempt < 20; attempt++) {
    const options = { method: "POST", headers, body: JSON.stringify(message), signal: AbortSignal.timeout(60_000) };
    const [status, reply] = await fetch(`${url}/kestrel.wallet.v1.WalletService/${name}`, options).then(async (r) => [r.status, await r.json()]).catch(() => [503]);
    if (status === 200) return reply;
    if (status !== 429 && status < 502) throw new Error(`${name}: ${reply.message}`);
    await sleep(Math.min(50 * 2 ** attempt, 2000));
  }
  throw new Error(`${name} has no final answer yet: run this again`);
}

function receiptOf({ payment }) {
  if (payment.state !== "STATE_CONFIRMED") throw new Error(`not confirmed: ${payment.state}`);
  return payment.receipt;
}

const { owners } = await call("AddOwners", { names: ["ann", "bob", "shop"] });
const address = Object.fromEntries(owners.map((owner) => [owner.name, owner.address]));

const staff = ["ann", "bob"];
const wages = await call("PayList", { owner: "default", key: `wages ${day}`, payees: staff.map((name) => ({ to: address[name], amount: 1000, reference: `${name} ${day}` })) });
await Promise.all(staff.map((owner, i) => call("Receive", { owner, key: `wages ${day}`, receipt: wages.results[i].receipt, reference: "wages" })));

const order = `order ${day}`;
const { request } = await call("MakeRequest", { owner: "shop", reference: order, amount: 350 });
const paid = await call("Pay", { owner: "ann", key: order, request: request.uri });
const sale = await call("Receive", { owner: "shop", key: order, receipt: receiptOf(paid), payer: "ann" });
console.log("sale:", sale.verdict, sale.repeated ? "(a repeat)" : "(new)");

const refund = await call("Refund", { owner: "shop", key: `refund ${day}`, sale: order, amount: 100, to: address.ann });
await call("Receive", { owner: "ann", key: `refund ${day}`, receipt: receiptOf(refund), reference: "refund" });

for (const owner in address) console.log(owner, (await call("GetOwner", { owner })).owner.balance.spendable);
