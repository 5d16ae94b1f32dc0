// Reproduces the published test vectors: node vectors.mjs
import { deepStrictEqual as same } from "node:assert";
import { subtle } from "node:crypto";
import { readFileSync } from "node:fs";
import { deviceKey, genesisAuthority, keyFromSeed, sharedAddress, signPayment } from "./kestrel.mjs";

const vectors = JSON.parse(readFileSync(new URL("../../docs/test-vectors.json", import.meta.url)));

const keys = new Map();
for (const want of vectors.keys) {
  const key = keyFromSeed(want.seed);
  same([key.publicKey, key.address], [want.public_key, want.address]);
  keys.set(key.publicKey, key);
}
same(sharedAddress(vectors.issuer_threshold, vectors.issuer_keys), vectors.issuer);
same(genesisAuthority(vectors.network, vectors.issuer), vectors.genesis_authority);

const third = JSON.parse(readFileSync(new URL("../../docs/test-vectors-3.json", import.meta.url)));
const publicKey = await subtle.importKey("raw", Buffer.from(third.p256.public_key, "hex"), { name: "ECDSA", namedCurve: "P-256" }, true, []);
const device = await deviceKey({ publicKey }, third.p256.first_salt);
same([device.condition.toString("hex"), device.address], [third.p256.condition, third.p256.address]);

// Of format 3, this program can repeat the transfers that need no consents.
const isPlain = (coin) => vectors.keys.some((key) => key.address === coin.owner);
const payments = [...vectors.payments, ...third.payments.filter((p) => p.inputs.every(isPlain))];
for (const want of payments) {
  const got = await signPayment(vectors.network, want, want.signers.map((k) => keys.get(k)));
  same([got.digest, got.id, got.bytes.toString("hex")], [want.digest, want.id, want.bytes], want.name);
}
console.log(`Reproduced ${vectors.keys.length} keys and ${payments.length} payments.`);
