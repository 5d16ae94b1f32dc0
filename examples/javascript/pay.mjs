// Makes one payment over HTTP/JSON. See README.md.
import { createHash, randomBytes, randomUUID } from "node:crypto";
import { closeSync, existsSync, fsyncSync, linkSync, openSync, readFileSync, realpathSync, unlinkSync, writeFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { dirname } from "node:path";
import { checkServerIdentity } from "node:tls";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { coinOfReceipt, deviceKeyFromPEM, keyFromSeed, signPayment, writeReceipt } from "./kestrel.mjs";

// Node would exit with 1, which means "not paid". But this run or an earlier one may have paid.
process.on("uncaughtException", (error) => {
  console.error(`Not yet known: mend this, and run it again. ${error.message}`);
  process.exit(3);
});

const [keyFile, dir] = process.argv.slice(2);
const receipt = process.argv[4]?.trim();
const payee = process.argv[5]?.trim().toLowerCase();
if (!keyFile || (dir && !payee)) {
  console.error("usage: node pay.mjs KEY-FILE [CLUSTER-DIR RECEIPT PAYEE-ADDRESS]");
  process.exit(2);
}

// readOrCreate returns a file's text once that is safe from a power cut. If two runs race to create it, both get the winner's.
async function readOrCreate(file, makeText) {
  if (!existsSync(file)) {
    const draft = `${file}.${randomUUID()}`;
    writeFileSync(draft, await makeText(), { mode: 0o600, flush: true });
    try {
      linkSync(draft, file);
    } catch (error) {
      if (error.code !== "EEXIST") throw error;
    } finally {
      unlinkSync(draft);
    }
  }
  if (process.platform !== "win32") { // which cannot sync a directory
    const directory = openSync(dirname(file));
    fsyncSync(directory);
    closeSync(directory);
  }
  return readFileSync(file, "utf8").trim();
}

if (dir && !existsSync(keyFile)) throw new Error(`there is no key ${keyFile}, and a new one would own no coin`);
const keyText = await readOrCreate(keyFile, () => randomBytes(32).toString("hex"));
const key = keyText.includes("PRIVATE KEY") ? await deviceKeyFromPEM(keyText) : keyFromSeed(keyText);
if (!dir) {
  console.log(key.address);
  process.exit(0);
}

const credential = readFileSync(`${dir}/credentials/provider-default.pem`);
const agent = new Agent({ keepAlive: true, maxCachedSessions: 0 }); // a resumed session shows no certificate
const tls = { agent, ca: readFileSync(`${dir}/ca.pem`), cert: credential, key: credential, checkServerIdentity: isValidator };
const validators = [...readFileSync(`${dir}/cluster.toml`, "utf8").matchAll(/host = "(.+?)".*api_port = (\d+)/g)];

// Every node on a host has a certificate for that host, so check the role as well.
function isValidator(host, certificate) {
  return certificate.subject.OU === "validator" ? checkServerIdentity(host, certificate) : new Error(`${host} is not a validator`);
}

// post returns a reply, with the site that the validator's certificate names.
async function post([, host, port], method, message) {
  const path = `/kestrel.v1.ProviderService/${method}`;
  const options = { ...tls, host, port, path, method: "POST", headers: { "Content-Type": "application/json" }, signal: AbortSignal.timeout(2000) };
  const response = await new Promise((resolve, reject) => request(options, resolve).on("error", reject).end(JSON.stringify(message)));
  const site = response.socket.getPeerCertificate().subject.CN.split("-").at(-1);
  return { ...(await json(response)), site };
}

// othersAreNeeded resolves once the first two validators have had their time. That is longer if both answer Info: they then wait for the cluster, and so would a copy.
// A program that sends many payments must also gather them, and keep its repeats within a budget. See "Plain calls" in docs/protocol.md.
async function othersAreNeeded(isDone) {
  await sleep(350);
  if (isDone()) return;
  const answers = Promise.all(validators.slice(0, 2).map((validator) => post(validator, "Info", {}))).then(() => true, () => false);
  if (await Promise.race([answers, sleep(250, false)])) await sleep(600);
}

// call sends a message to two validators, and to all the others if those give no reply that will do. Two sites can be gone, so one more copy would not be enough.
async function call(method, message, willDo) {
  let last, done;
  const ask = async (validator) => {
    const reply = (last = await post(validator, method, message).catch((error) => ({ error: error.message })));
    return willDo(reply) ? reply : Promise.reject();
  };
  for (let i = 0; i < 8; i++) {
    const late = othersAreNeeded(() => done);
    const reply = await Promise.any(validators.map((validator, n) => (n < 2 ? ask(validator) : late.then(() => done || ask(validator))))).catch(() => {});
    if (reply) return (done = reply);
    await sleep(Math.random() * Math.min(50 * 2 ** i, 2000));
  }
  console.error(`Not yet known: run this again. ${method} got no final answer; the last was ${JSON.stringify(last)}`);
  process.exit(3);
}

// finalAtTwoSites returns a test that passes a final answer once another site has given it too. One validator may be stolen.
function finalAtTwoSites() {
  const finals = [];
  return (reply) => {
    if (reply.answer && reply.answer !== "ANSWER_TRY_AGAIN") finals.push(reply);
    return finals.some((other) => other.answer === reply.answer && other.site !== reply.site);
  };
}

// agreedInfo returns a validator's terms, with the median of the validators' clocks. By one that is wrong, the payment would be
// expired or too early. It waits only until three clocks agree. Our own clock breaks a tie.
async function agreedInfo() {
  const replies = [];
  await new Promise((enough) => Promise.allSettled(validators.map(async (validator) => {
    const reply = await post(validator, "Info", {});
    if (reply.network) replies.push(reply);
    if (replies.filter((other) => Math.abs(other.serverTime - reply.serverTime) <= 2).length >= 3) enough();
  })).then(enough));
  if (replies.length === 0) replies.push(await call("Info", {}, (reply) => reply.network));
  const times = replies.map((reply) => Number(reply.serverTime));
  if (times.length % 2 === 0) times.push(Math.floor(Date.now() / 1000));
  return { ...replies[0], time: times.toSorted((a, b) => a - b)[(times.length - 1) / 2] };
}

// sign returns a new payment of the whole coin, and the payee's receipt for it.
async function sign(coin) {
  const info = await agreedInfo();
  if (info.protocolVersion !== 1) throw new Error(`the cluster speaks version ${info.protocolVersion}`);
  const output = { key_version: info.keyVersion ?? 0, owner: payee, value: coin.value };
  const expiry = info.time + Math.ceil(info.admissionWindowSeconds / 2);
  const secret = info.paymentFormats?.includes(3) && randomBytes(16).toString("hex");
  if (key.condition && !secret) throw new Error("the cluster takes no P-256 signatures until its upgrade is finalised");
  const { bytes, digest, id } = await signPayment(info.network, { secret, expiry, nonce: 0, kind: 0, amount: 0, inputs: [coin], outputs: [output] }, [key]);
  return { payee, payment: bytes.toString("base64"), receipt: writeReceipt(expiry, digest, { payment: id, index: 0, ...output }) };
}

// Each payment is saved before it is sent, in a file that is named after its coin and never removed. So a later run
// sends the same bytes, and gets the same answer. It signs another only once every saved one has failed for good.
const coin = coinOfReceipt(receipt);
const coinName = createHash("sha256").update(JSON.stringify(coin)).digest("hex").slice(0, 32);
for (let attempt = 1; ; attempt++) {
  const file = `${realpathSync(keyFile)}.${coinName}.${attempt}.json`;
  const isNew = !existsSync(file);
  const saved = JSON.parse(await readOrCreate(file, async () => JSON.stringify(await sign(coin))));
  const reply = await call("Submit", { payment: saved.payment }, finalAtTwoSites());
  const confirmed = reply.answer === "ANSWER_CONFIRMED";
  if (!confirmed && !isNew) continue;
  if (confirmed && saved.payee !== payee) {
    console.error(`Not paid: an earlier run paid this coin to ${saved.payee}. The receipt is in ${file}.`);
    process.exit(1);
  }
  console.error(reply.answer, reply.reason, reply.detail ?? "");
  if (confirmed) console.log(saved.receipt);
  process.exit(confirmed ? 0 : 1);
}
