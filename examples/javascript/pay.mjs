// Makes one payment over HTTP/JSON. See README.md.
import { randomBytes } from "node:crypto";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { request } from "node:https";
import { checkServerIdentity } from "node:tls";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { coinOfReceipt, keyFromSeed, signPayment, writeReceipt } from "./kestrel.mjs";

const [keyFile, dir, receipt, payee] = process.argv.slice(2);
if (!keyFile || (dir && !payee)) {
  console.error("usage: node pay.mjs KEY-FILE [CLUSTER-DIR RECEIPT PAYEE-ADDRESS]");
  process.exit(2);
}
if (!existsSync(keyFile)) writeFileSync(keyFile, randomBytes(32).toString("hex"), { mode: 0o600, flush: true });
const key = keyFromSeed(readFileSync(keyFile, "utf8"));
if (!dir) {
  console.log(key.address);
  process.exit(0);
}

const credential = readFileSync(`${dir}/credentials/provider-default.pem`);
const tls = { ca: readFileSync(`${dir}/ca.pem`), cert: credential, key: credential, checkServerIdentity: isValidator };
const validators = [...readFileSync(`${dir}/cluster.toml`, "utf8").matchAll(/host = "(.+?)".*api_port = (\d+)/g)];

// Every node on a host has a certificate for that host, so check the role as well.
function isValidator(host, certificate) {
  return certificate.subject.OU === "validator" ? checkServerIdentity(host, certificate) : new Error(`${host} is not a validator`);
}

function post([, host, port], method, message) {
  const path = `/kestrel.v1.ProviderService/${method}`;
  const options = { ...tls, host, port, path, method: "POST", headers: { "Content-Type": "application/json" }, signal: AbortSignal.timeout(2000) };
  return new Promise((resolve, reject) => request(options, resolve).on("error", reject).end(JSON.stringify(message))).then(json);
}

// call sends the same message to one validator after another, until the reply will do.
async function call(method, message, willDo) {
  let reply;
  for (let i = 0; i < 20; i++) {
    reply = await post(validators[i % validators.length], method, message).catch((error) => ({ error: error.message }));
    if (willDo(reply)) return reply;
    await sleep(Math.random() * Math.min(50 * 2 ** i, 2000));
  }
  throw new Error(`${method} got no final answer; the last was ${JSON.stringify(reply)}`);
}

// agreedTime returns the median of the validators' clocks. By one that is wrong, the
// payment would be expired or too early. Our own clock breaks a tie.
async function agreedTime() {
  const replies = await Promise.all(validators.map((validator) => post(validator, "Info", {}).catch(() => ({}))));
  const times = replies.filter((reply) => reply.serverTime).map((reply) => Number(reply.serverTime));
  if (times.length % 2 === 0) times.push(Math.floor(Date.now() / 1000));
  return times.toSorted((a, b) => a - b)[(times.length - 1) / 2];
}

const info = await call("Info", {}, (reply) => reply.network);
if (info.protocolVersion !== 1) throw new Error(`the cluster speaks version ${info.protocolVersion}`);

const coin = coinOfReceipt(receipt);
const output = { key_version: info.keyVersion ?? 0, owner: payee, value: coin.value };
const expiry = (await agreedTime()) + Math.floor(info.admissionWindowSeconds / 2);
const { bytes, digest, id } = signPayment(info.network, { expiry, nonce: 0, kind: 0, amount: 0, inputs: [coin], outputs: [output] }, [key]);

// The receipt is the only record of the new coin, so it is out before the payment is.
console.log(writeReceipt(expiry, digest, { payment: id, index: 0, ...output }));
const reply = await call("Submit", { payment: bytes.toString("base64") }, (r) => r.answer && r.answer !== "ANSWER_TRY_AGAIN");
console.error(reply.answer, reply.reason, reply.detail ?? "");
process.exit(reply.answer === "ANSWER_CONFIRMED" ? 0 : 1);
