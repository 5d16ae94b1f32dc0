// Kestrel's payments in JavaScript, following docs/protocol.md.
// Ids and keys are hexadecimal, owners are addresses, and 64-bit numbers are
// BigInts or decimal strings.
import { createHash, createPrivateKey, createPublicKey, sign } from "node:crypto";

const hex = (text) => Buffer.from(text, "hex");
const join = (...parts) => Buffer.concat(parts.flat());
const hash = (purpose, ...parts) => createHash("sha256").update(`kestrel/1/${purpose}`).update(join(...parts)).digest();
const uint = (bytes, n) => hex(BigInt(n).toString(16).padStart(2 * bytes, "0"));
const list = (items, encode) => join(uint(2, items.length), items.map(encode));

const alphabet = "abcdefghijklmnopqrstuvwxyz234567";
const bits = (numbers, width) => [...numbers].map((n) => n.toString(2).padStart(width, "0")).join("");
const toBase32 = (bytes) => bits(bytes, 8).match(/.{1,5}/g).map((b) => alphabet[parseInt(b.padEnd(5, "0"), 2)]).join("");
const fromBase32 = (text) => Buffer.from(bits([...text].map((c) => alphabet.indexOf(c)), 5).match(/.{8}/g).map((b) => parseInt(b, 2)));

const addressOf = (owner) => "kes1" + toBase32(join(owner, hash("address", owner).subarray(0, 4)));

function ownerOf(address) {
  const owner = fromBase32(address.slice(4)).subarray(0, -4);
  if (addressOf(owner) !== address) throw new Error(`${address} is not an address`);
  return owner;
}

export const sharedAddress = (m, publicKeys) => addressOf(join(Buffer.of(2, m, publicKeys.length), publicKeys.toSorted().map(hex)));

export function keyFromSeed(seed) {
  const pkcs8 = hex("302e020100300506032b657004220420" + seed);
  const secret = createPrivateKey({ key: pkcs8, format: "der", type: "pkcs8" });
  const publicKey = createPublicKey(secret).export({ format: "der", type: "spki" }).subarray(-32);
  return { secret, publicKey: publicKey.toString("hex"), address: addressOf(join(Buffer.of(1), publicKey)) };
}

const encodeOutput = (o) => join(uint(1, o.key_version), uint(8, o.value), ownerOf(o.owner));
const encodeCoin = (c) => join(hex(c.payment), uint(2, c.index), encodeOutput(c));

export const genesisAuthority = (network, issuer) =>
  ({ payment: hash("genesis", hex(network)).toString("hex"), index: 0, key_version: 0, owner: issuer, value: "0" });

// signPayment returns a payment's canonical bytes, with its digest and id.
export function signPayment(network, p, keys) {
  const header = join(hex(network), uint(8, p.expiry));
  const body = join(uint(8, p.nonce), uint(1, p.kind), uint(8, p.amount), list(p.inputs, encodeCoin), list(p.outputs, encodeOutput));
  const digest = hash("body", body);
  const id = hash("id", header, digest);
  const signers = keys.toSorted((a, b) => (a.publicKey < b.publicKey ? -1 : 1));
  const signatures = list(signers, (key) => join(hex(key.publicKey), sign(null, id, key.secret)));
  return { bytes: join(uint(1, 1), header, body, signatures), digest: digest.toString("hex"), id: id.toString("hex") };
}

export const writeReceipt = (expiry, digest, coin) => "kesr1" + join(uint(8, expiry), hex(digest), encodeCoin(coin)).toString("base64url");

export function coinOfReceipt(receipt) {
  const coin = Buffer.from(receipt.slice(5), "base64url").subarray(40);
  return {
    payment: coin.toString("hex", 0, 32),
    index: coin.readUInt16BE(32),
    key_version: coin[34],
    value: coin.readBigUInt64BE(35).toString(),
    owner: addressOf(coin.subarray(43)),
  };
}
