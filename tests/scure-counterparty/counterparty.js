// Signs with a tree, with @scure/btc-signer as the counterparty, until every parity combination has
// occurred. Prints the number of sessions per combination as JSON.
//
// Usage: node counterparty.js CLUSTER_FILE TREE
//
// The dependencies stay at major version 1, because version 2 needs Node 20.19.

import assert from "node:assert/strict";
import { randomBytes, randomUUID } from "node:crypto";
import { bytesToHex, bytesToNumberBE, hexToBytes } from "@noble/curves/abstract/utils";
import { schnorr, secp256k1 } from "@noble/curves/secp256k1";
import * as musig2 from "@scure/btc-signer/musig2";
import { Coordinator } from "./coordinator.js";

const COMBINATION_COUNT = 16;
const BATCH_SIZE = 8;
// A combination is still missing after this many channels with a probability below 10^-26.
const MAX_CHANNEL_COUNT = 512;

const [clusterPath, tree] = process.argv.slice(2);
const coordinator = new Coordinator(clusterPath);
const { taggedHash } = schnorr.utils;

/** Forms a 2-of-2 with `fundingKey`. Odd channels have a script tree. */
function createChannel(index, fundingKey) {
  const secretKey = randomBytes(32);
  const publicKey = musig2.IndividualPubkey(secretKey);
  const keys = musig2.sortKeys([fundingKey, publicKey]);
  const internal = musig2.keyAggregate(keys);
  const merkleRoot = randomBytes(index % 2 === 1 ? 32 : 0);
  const tweak = taggedHash("TapTweak", musig2.keyAggExport(internal), merkleRoot);
  const output = musig2.keyAggregate(keys, [tweak], [true]);
  const outputKey = musig2.keyAggExport(output);
  return {
    secretKey,
    publicKey,
    keys,
    tweak,
    outputKey,
    treeIndex: keys.indexOf(fundingKey),
    keyPoints: [secp256k1.Point.fromHex(fundingKey), internal.aggPublicKey, output.aggPublicKey],
    requestFields: {
      tree,
      channel: index,
      taproot: bytesToHex(merkleRoot) || "bip86",
      counterparty_key: bytesToHex(publicKey),
      expected_public_key: bytesToHex(outputKey),
    },
  };
}

/** Signs a random message and returns the final nonce `R`. Without `reservation`, the tree signs first. */
async function signMessage(channel, reservation) {
  const { secretKey, publicKey, keys, tweak, outputKey, treeIndex } = channel;
  const message = randomBytes(32);
  const nonce = musig2.nonceGen(publicKey, secretKey, outputKey, message);
  const path = `/v1/counterparty-sessions/${randomUUID()}`;
  const request = {
    ...channel.requestFields,
    message: bytesToHex(message),
    counterparty_nonce: bytesToHex(nonce.public),
    nonce_id: reservation?.nonce_id,
  };
  const announced = reservation ?? (await coordinator.sendRequest("PUT", path, request));
  assert.equal(announced.signature, undefined);

  const treeNonce = hexToBytes(announced.public_nonce);
  const nonces = treeIndex === 0 ? [treeNonce, nonce.public] : [nonce.public, treeNonce];
  const aggregateNonce = musig2.nonceAggregate(nonces);
  const session = new musig2.Session(aggregateNonce, keys, message, [tweak], [true]);
  const ownPart = session.sign(nonce.secret, secretKey);
  const result = await coordinator.sendRequest("PUT", path, {
    ...request,
    counterparty_partial_signature: bytesToHex(ownPart),
  });
  assert.equal(result.public_nonce, announced.public_nonce);

  const treePart = hexToBytes(announced.partial_signature ?? result.partial_signature);
  assert.ok(session.partialSigVerify(treePart, nonces, treeIndex), "invalid partial_signature");
  const signature = session.partialSigAgg([treePart, ownPart]);
  assert.ok(schnorr.verify(signature, message, outputKey), "invalid aggregate signature");
  assert.equal(result.signature, bytesToHex(signature));

  const finalNonce = computeFinalNonce(aggregateNonce, outputKey, message);
  assert.equal(finalNonce.x, bytesToNumberBE(signature.subarray(0, 32)));
  return finalNonce;
}

/** Returns BIP-327's `R = R1 + b * R2`, whose parity a signature does not show. */
function computeFinalNonce(aggregateNonce, outputKey, message) {
  const hash = taggedHash("MuSig/noncecoef", aggregateNonce, outputKey, message);
  const [first, second] = [0, 33].map((offset) =>
    secp256k1.Point.fromHex(aggregateNonce.subarray(offset, offset + 33)),
  );
  return first.add(second.multiplyUnsafe(bytesToNumberBE(hash) % secp256k1.CURVE.n));
}

async function reserveNonces(firstChannel) {
  const nonces = Array.from({ length: BATCH_SIZE }, (_, offset) => ({
    nonce_id: randomUUID(),
    tree,
    channel: firstChannel + offset,
  }));
  const { results } = await coordinator.sendRequest("POST", "/v1/nonce-batches/reserve", {
    nonces,
  });
  return results.map((result, index) => {
    assert.deepEqual(result.error, undefined);
    return { ...nonces[index], ...result };
  });
}

// Keyed by the parities of the funding key, the internal key, the output key and the final nonce.
const sessionCounts = new Map();
for (let index = 0; sessionCounts.size < COMBINATION_COUNT; index += BATCH_SIZE) {
  assert.ok(index < MAX_CHANNEL_COUNT, `only ${sessionCounts.size} parity combinations occurred`);
  for (const reservation of await reserveNonces(index)) {
    const channel = createChannel(reservation.channel, hexToBytes(reservation.funding_key));
    for (const finalNonce of [
      await signMessage(channel, reservation),
      await signMessage(channel),
    ]) {
      const points = [...channel.keyPoints, finalNonce];
      const combination = points.map((point) => point.y & 1n).join("");
      sessionCounts.set(combination, (sessionCounts.get(combination) ?? 0) + 1);
    }
  }
}
console.log(JSON.stringify(Object.fromEntries(sessionCounts)));
