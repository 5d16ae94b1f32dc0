// Reproduces the published test vectors: node vectors.mjs
import { deepStrictEqual as same } from "node:assert";
import { readFileSync } from "node:fs";
import { genesisAuthority, keyFromSeed, sharedAddress, signPayment } from "./kestrel.mjs";

const vectors = JSON.parse(readFileSync(new URL("../../docs/test-vectors.json", import.meta.url)));

const keys = new Map();
for (const want of vectors.keys) {
  const key = keyFromSeed(want.seed);
  same([key.publicKey, key.address], [want.public_key, want.address]);
  keys.set(key.publicKey, key);
}
same(sharedAddress(vectors.issuer_threshold, vectors.issuer_keys), vectors.issuer);
same(genesisAuthority(vectors.network, vectors.issuer), vectors.genesis_authority);

for (const want of vectors.payments) {
  const got = signPayment(vectors.network, want, want.signers.map((k) => keys.get(k)));
  same([got.digest, got.id, got.bytes.toString("hex")], [want.digest, want.id, want.bytes], want.name);
}
console.log(`Reproduced ${vectors.keys.length} keys and ${vectors.payments.length} payments.`);
