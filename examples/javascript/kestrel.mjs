// Kestrel's payments in JavaScript, following docs/protocol.md and docs/format3.md.
// Ids and keys are hexadecimal, owners are addresses, and 64-bit numbers are
// BigInts or decimal strings.
import { createHash, createPrivateKey, createPublicKey, sign, subtle } from "node:crypto";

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

// couldBeEd25519 reports whether 32 bytes are a point of that curve whose order is prime. Wallets pay no other key.
function couldBeEd25519(key) {
  const p = 2n ** 255n - 19n, order = 2n ** 252n + 27742317777372353535851937790883648493n;
  const repeat = (combine, x, n) => (n === 1n ? x : n % 2n ? combine(x, repeat(combine, x, n - 1n)) : repeat(combine, combine(x, x), n / 2n));
  const power = (x, n) => repeat((a, b) => (a * b) % p, x, n);
  const d = ((p - 121665n) * power(121666n, p - 2n)) % p;
  const y = BigInt("0x" + Buffer.from(key).reverse().toString("hex")) % 2n ** 255n;
  const square = ((y * y + p - 1n) * power(d * y * y + 1n, p - 2n)) % p;
  const root = power(square, (p + 3n) / 8n);
  const x = [root, root * power(2n, (p - 1n) / 4n)].find((x) => (x * x) % p === square);
  const add = ([x1, y1, z1], [x2, y2, z2]) => {
    const z = z1 * z2, e = d * x1 * x2 * y1 * y2, f = (z * z - e) % p, g = (z * z + e) % p;
    return [(z * f * (x1 * y2 + y1 * x2)) % p, (z * g * (y1 * y2 + x1 * x2)) % p, (f * g) % p];
  };
  if (!x) return false;
  const sum = repeat(add, [x, y, 1n], order);
  return sum[0] === 0n && (sum[1] - sum[2]) % p === 0n;
}

// deviceKey takes a P-256 pair of WebCrypto's, whose private half need not be extractable.
export async function deviceKey(pair, firstSalt = "00".repeat(16)) {
  const point = Buffer.from(await subtle.exportKey("raw", pair.publicKey));
  for (let salt = BigInt("0x" + firstSalt); ; salt++) {
    const condition = join(uint(16, salt), Buffer.of(1, 2 + (point[64] % 2)), point.subarray(1, 33));
    const key = hash("condition", condition);
    if (couldBeEd25519(key)) return { secret: pair.privateKey, condition, publicKey: key.toString("hex"), address: addressOf(join(Buffer.of(1), key)) };
  }
}

// deviceKeyFromPEM stands in for a secure element, with a private key from a file.
export async function deviceKeyFromPEM(text) {
  const load = (key, type, use) => subtle.importKey(type, key.export({ format: "der", type }), { name: "ECDSA", namedCurve: "P-256" }, use === "verify", [use]);
  return deviceKey({ privateKey: await load(createPrivateKey(text), "pkcs8", "sign"), publicKey: await load(createPublicKey(text), "spki", "verify") });
}

const encodeOutput = (o) => join(uint(1, o.key_version), uint(8, o.value), ownerOf(o.owner));
const encodeCoin = (c) => join(hex(c.payment), uint(2, c.index), encodeOutput(c));

export const genesisAuthority = (network, issuer) =>
  ({ payment: hash("genesis", hex(network)).toString("hex"), index: 0, key_version: 0, owner: issuer, value: "0" });

function treeDigest(secret, head, outputs) {
  let level = outputs.map((output, i) => hash("leaf", hash("salt", secret, uint(2, i)), uint(2, i), output));
  while (level.length > 1) {
    level = level.flatMap((node, i) => (i % 2 ? [] : [level[i + 1] ? hash("node", node, level[i + 1]) : node]));
  }
  return hash("tree", hash("head", secret, head), level[0]);
}

// signPayment returns a payment's canonical bytes, with its digest and id.
// A payment that has a secret is in format 3, and must be a transfer.
export async function signPayment(network, p, keys) {
  const header = join(hex(network), uint(8, p.expiry));
  const head = join(uint(8, p.nonce), uint(1, p.kind), uint(8, p.amount), list(p.inputs, encodeCoin), uint(2, p.outputs.length));
  const outputs = p.outputs.map(encodeOutput);
  const digest = p.secret ? treeDigest(hex(p.secret), head, outputs) : hash("body", head, outputs);
  const id = hash("id", header, digest);
  const signers = keys.toSorted((a, b) => (a.publicKey < b.publicKey ? -1 : 1));
  const signatures = list(signers.filter((key) => !key.condition), (key) => join(hex(key.publicKey), sign(null, id, key.secret)));
  const consents = await Promise.all(signers.filter((key) => key.condition).map(async (key) =>
    join(key.condition, Buffer.from(await subtle.sign({ name: "ECDSA", hash: "SHA-256" }, key.secret, id)))));
  const common = join(header, head, outputs, signatures), count = uint(1, consents.length);
  const bytes = p.secret ? join(uint(1, 3), count, hex(p.secret), common, count, consents) : join(uint(1, 1), common);
  return { bytes, digest: digest.toString("hex"), id: id.toString("hex") };
}

export const writeReceipt = (expiry, digest, coin) => "kesr1" + join(uint(8, expiry), hex(digest), encodeCoin(coin)).toString("base64url");

export function coinOfReceipt(receipt) {
  if (!receipt.startsWith("kesr1")) throw new Error("give the short receipt, which begins with kesr1");
  const coin = Buffer.from(receipt.slice(5), "base64url").subarray(40);
  return {
    payment: coin.toString("hex", 0, 32),
    index: coin.readUInt16BE(32),
    key_version: coin[34],
    value: coin.readBigUInt64BE(35).toString(),
    owner: addressOf(coin.subarray(43)),
  };
}
