// Runs a beignet node on a tree of ten signers against an unmodified one.
// Usage: BEIGNET_DIST=DIRECTORY NESTSIG_BINARY=FILE node trial/run.js [OPTION OF `dev up`...]

const assert = require("node:assert/strict");
const { after, before, test } = require("node:test");
const { setTimeout: sleep } = require("node:timers/promises");
const { Channel, Cluster, killProcess, waitUntil } = require("./harness");

const cluster = new Cluster();
before(() => cluster.start(process.argv.slice(2)));
after(() => cluster.stop());

function testChannel(name, options, runTrial) {
  test(name, async (context) => {
    const channel = await Channel.open(options);
    context.after(() => channel.stop());
    await runTrial(channel, context);
  });
}

async function restartSigner() {
  const replicas = cluster.listProcesses("signer", "team-b-2");
  for (const replica of replicas) await cluster.stopProcess(replica);
  await Promise.all(replicas.map((replica) => cluster.startProcess(replica)));
}

async function restartCustodian(channel) {
  await channel.custodian.verifyStoredCommitment();
  channel.custodian.start();
}

for (const isPeerOpener of [false, true]) {
  const opener = isPeerOpener ? "the peer" : "the custodian";
  testChannel(
    `${opener} opens, both pay, and it closes`,
    { isPeerOpener },
    async (channel, context) => {
      const [startMs, first] = [performance.now(), await channel.waitUntilIdle()];
      for (let round = 0; round < 10; round += 1) await channel.payBothWays();
      const last = await channel.waitUntilIdle();
      const totalsMs = [performance.now() - startMs, last.serviceMs - first.serviceMs];
      const [paymentMs, serviceMs] = totalsMs.map((totalMs) => Math.round(totalMs / 20));
      context.diagnostic(`${paymentMs} ms per payment, of which ${serviceMs} ms in the service`);
      assert.equal(last.commitmentNumber, 40);
      await (isPeerOpener ? channel.peer : channel.custodian).runCommand("closeChannel");
      for (const node of channel.nodes) assert.equal((await node.verifyBroadcast()).outs.length, 2);
    },
  );
}

testChannel("the peer force-closes", {}, async (channel) => {
  await channel.payBothWays();
  await channel.peer.runCommand("forceClose");
  await channel.peer.verifyBroadcast();
});

testChannel("the custodian force-closes without a coordinator", {}, async (channel) => {
  await channel.payBothWays();
  const coordinators = cluster.listProcesses("coordinator");
  for (const coordinator of coordinators) await cluster.stopProcess(coordinator);
  await channel.custodian.runCommand("forceClose");
  await channel.custodian.verifyBroadcast();
  await Promise.all(coordinators.map((coordinator) => cluster.startProcess(coordinator)));
});

testChannel("a connection drops at each message", {}, async (channel, context) => {
  let dropCount = 0;
  for (const type of [
    "UPDATE_ADD_HTLC",
    "COMMITMENT_SIGNED",
    "REVOKE_AND_ACK",
    "UPDATE_FULFILL_HTLC",
  ]) {
    for (const receiver of channel.nodes) {
      const sender = channel.nodes.find((node) => node !== receiver);
      const payers = { UPDATE_ADD_HTLC: [sender], UPDATE_FULFILL_HTLC: [receiver] }[type];
      for (const payer of payers ?? channel.nodes) {
        const { reconnectionCount } = await receiver.runCommand("getState");
        await receiver.runCommand("dropMessage", type);
        const hash = await channel.startPayment(payer);
        await receiver.waitForState({ reconnectionCount: reconnectionCount + 1 });
        if (receiver === channel.peer) {
          // beignet ignores a request to connect until it has noticed the disconnection.
          await channel.custodian.waitForState({ state: "AWAITING_REESTABLISH" });
          await channel.connect();
        }
        await channel.completePayment(payer, hash);
        dropCount += 1;
      }
    }
  }
  context.diagnostic(`${dropCount} dropped connections`);
});

testChannel("the node crashes before and after each call", {}, async (channel, context) => {
  const { custodian } = channel;
  let crashCount = 0;
  const crashAt = async (point, trigger) => {
    await custodian.runCommand("setCrashPoint", point);
    await trigger().catch(() => {});
    await waitUntil(`a crash at ${JSON.stringify(point)}`, () => !custodian.isRunning());
    await restartCustodian(channel);
    crashCount += 1;
  };
  for (const method of ["SignRemoteCommitment", "AcceptLocalCommitment", "Revoke"]) {
    for (const side of ["before", "after"]) {
      // A payment makes each call twice.
      for (const [count, payer] of [1, 2].flatMap((count) =>
        channel.nodes.map((node) => [count, node]),
      )) {
        await crashAt({ method, side, count }, () => channel.startPayment(payer));
        // The node crashes once more, while it recovers.
        if (count === 1)
          await crashAt({ method: "Reestablish", side, count }, () => channel.connect());
        await channel.connect();
        await channel.waitUntilIdle();
        await channel.payBothWays();
      }
    }
  }
  context.diagnostic(`${crashCount} crashes`);
});

testChannel("the channel service is killed during payments", {}, async (channel) => {
  for (let index = 0; index < 12; index += 1) {
    const payer = channel.nodes[index % 2];
    const payment = channel.startPayment(payer);
    await sleep(10 * index);
    await killProcess(channel.custodian.service);
    channel.custodian.startService();
    await channel.completePayment(payer, await payment);
  }
});

testChannel("a signer restarts while the channel is idle", {}, async (channel) => {
  for (let round = 1; round <= 3; round += 1) {
    await restartSigner();
    await channel.custodian.waitForState({ reconnectionCount: round });
    await channel.waitUntilIdle();
    await channel.payBothWays();
  }
});

/** The peer signs under the custodian's nonce, and `applyFault` runs before that is handled. */
async function startPaymentAcross(channel, applyFault) {
  const invoice = await channel.custodian.runCommand("createInvoice", 5_000_000);
  channel.custodian.child.kill("SIGSTOP");
  const hash = await channel.peer.runCommand("sendPayment", invoice);
  await applyFault();
  channel.custodian.child.kill("SIGCONT");
  return hash;
}

testChannel(
  "a signer restarts during a payment of a peer that signs again",
  { isPeerOnTree: true },
  async (channel) => {
    const hash = await startPaymentAcross(channel, restartSigner);
    // Either node may close the connection, and only the custodian dials.
    await waitUntil("the payment completes", async () => {
      await channel.connect().catch(() => {});
      return (await channel.peer.runCommand("getPaymentStatus", hash)) === "COMPLETED";
    });
    await channel.waitUntilIdle();
    await channel.payBothWays();
  },
);

testChannel(
  "the same forces a close with a peer that repeats its signature",
  {},
  async (channel) => {
    await startPaymentAcross(channel, restartSigner);
    await channel.custodian.waitForState({ state: "FORCE_CLOSED" });
    await channel.custodian.verifyBroadcast();
  },
);

testChannel("each replica of a signer restarts during a payment", {}, async (channel, context) => {
  const replicas = cluster.listProcesses("signer", "team-b-2");
  if (replicas.length < 3) return context.skip("it needs --signer-replicas 3");
  for (const replica of replicas) {
    const restartReplica = () =>
      cluster.stopProcess(replica).then(() => cluster.startProcess(replica));
    await channel.completePayment(channel.peer, await startPaymentAcross(channel, restartReplica));
  }
  assert.equal((await channel.waitUntilIdle()).reconnectionCount, 0);
});
