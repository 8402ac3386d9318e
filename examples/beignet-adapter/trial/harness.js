// The processes of a trial: a test cluster, channel services and beignet nodes.

const assert = require("node:assert/strict");
const childProcess = require("node:child_process");
const { once } = require("node:events");
const fs = require("node:fs");
const { createRequire } = require("node:module");
const net = require("node:net");
const os = require("node:os");
const path = require("node:path");
const { setTimeout: sleep } = require("node:timers/promises");

const BINARY = process.env.NESTSIG_BINARY ?? "nestsig";
const TOPOLOGY = path.join(__dirname, "../../../topologies/custody.toml");
const TIMEOUT_MS = 60_000;
const CAPACITY_SAT = 10_000_000;
const PUSH_MSAT = 3_000_000_000;

const requireFromBeignet = createRequire(path.join(process.env.BEIGNET_DIST, "index.js"));
const directory = fs.mkdtempSync(path.join(os.tmpdir(), "beignet-trial-"));
const children = new Set();

function track(child) {
  children.add(child);
  return child.on("exit", () => children.delete(child));
}

function spawnProcess([program, ...parameters]) {
  return track(childProcess.spawn(program, parameters, { cwd: directory, stdio: "ignore" }));
}

async function killProcess(child, signal = "SIGKILL") {
  if (!children.has(child)) return;
  child.kill(signal);
  await once(child, "exit");
}

function runNestsig(command) {
  return childProcess.execFileSync(BINARY, command.split(" "), { cwd: directory, stdio: "pipe" });
}

async function waitUntil(description, check) {
  for (const deadline = Date.now() + TIMEOUT_MS; !(await check()); await sleep(10)) {
    assert(Date.now() < deadline, `timed out until ${description}`);
  }
}

async function findFreePort() {
  const server = net.createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

class Cluster {
  /** `options` are further arguments of `nestsig dev up`. */
  async start(options) {
    const command = ["dev", "up", "--topology", TOPOLOGY, "--data-dir", "data"];
    this.supervisor = spawnProcess([BINARY, ...command, "--allow-counterparty", ...options]);
    const clusterPath = path.join(directory, "data/cluster.json");
    await waitUntil("the cluster signs", () => fs.existsSync(clusterPath));
    this.processes = JSON.parse(fs.readFileSync(clusterPath)).processes;
    runNestsig("ca create --dir ca");
    runNestsig("init channel-service --dir service --name service");
    runNestsig("init client --dir node --name node --grpc-address a:1 --http-address a:2");
    for (const name of ["service", "node"]) {
      const files = `--request ${name}/tls.csr --output ${name}.crt`;
      runNestsig(`ca issue --dir ca --name ${name} --host localhost ${files}`);
      runNestsig(`certificate install --dir ${name} --certificate ${name}.crt --ca ca/ca.crt`);
    }
  }

  listProcesses(role, name) {
    return this.processes.filter((entry) => entry.role === role && (!name || entry.name === name));
  }

  async stopProcess(entry) {
    process.kill(entry.pid, "SIGKILL");
    // Its ports are free only once every thread has exited.
    const listThreadStates = () =>
      childProcess.spawnSync("ps", ["-L", "-o", "stat=", `${entry.pid}`], { encoding: "utf8" })
        .stdout;
    await waitUntil("the process exits", () => !/^[^Z]/m.test(listThreadStates().trim()));
  }

  async startProcess(entry) {
    entry.pid = spawnProcess(entry.command).pid;
    const url = entry.metrics_url.replace("/metrics", "/ready");
    const isReady = async () => (await fetch(url).catch(() => undefined))?.ok;
    await waitUntil(`${entry.name} is ready`, isReady);
  }

  async stop() {
    await killProcess(this.supervisor, "SIGTERM");
    await Promise.all([...children].map((child) => killProcess(child)));
    fs.rmSync(directory, { recursive: true, force: true });
  }
}

let nodeCount = 0;

class Node {
  /** With `isOnTree`, the node gets a channel service of its own. */
  static async create(isOnTree) {
    const node = new Node();
    const index = nodeCount++;
    node.options = { database: path.join(directory, `node-${index}.db`), seed: `seed-${index}` };
    if (isOnTree) {
      const port = await findFreePort();
      const tlsDirectory = path.join(directory, "node");
      node.options.service = { address: `localhost:${port}`, tlsDirectory };
      const command = `channel-service --cluster data/cluster.json --tree custody --tls-dir service
        --node node --database service-${index}.db --listen 127.0.0.1:${port}
        --first-key-index ${100 * index} --last-key-index ${100 * index + 99}`;
      node.serviceCommand = [BINARY, ...command.split(/\s+/)];
      node.startService();
    }
    node.start();
    return node;
  }

  start() {
    const parameters = [JSON.stringify(this.options)];
    this.child = track(childProcess.fork(path.join(__dirname, "node.js"), parameters));
  }

  startService() {
    this.service = spawnProcess(this.serviceCommand);
  }

  isRunning() {
    return children.has(this.child);
  }

  async stop() {
    await Promise.all([this.child, this.service].map((child) => killProcess(child)));
  }

  /** Returns `undefined` if the node crashes meanwhile. */
  async runCommand(name, ...parameters) {
    if (!this.isRunning()) return undefined;
    const controller = new AbortController();
    this.child.send({ name, parameters }, () => {});
    const events = ["message", "exit"].map((event) => once(this.child, event, controller));
    const [reply] = await Promise.race(events).finally(() => controller.abort());
    if (reply?.error) throw new Error(reply.error);
    return reply?.result;
  }

  async waitForState(expected) {
    let actual;
    const hasState = async () => {
      actual = await this.runCommand("getState");
      return Object.entries(expected).every(([field, value]) => actual?.[field] === value);
    };
    await waitUntil("a node has a state", hasState).catch(() => {
      assert.fail(`expected ${JSON.stringify(expected)}, got ${JSON.stringify(actual)}`);
    });
    return actual;
  }

  /** Checks the signature of the node's first broadcast, and returns that transaction. */
  async verifyBroadcast() {
    let state;
    await waitUntil("a broadcast", async () => {
      state = await this.runCommand("getState");
      return state.transactions.length > 0;
    });
    const transaction = requireFromBeignet("bitcoinjs-lib").Transaction.fromHex(
      state.transactions[0],
    );
    const script = Buffer.from(state.fundingScript, "hex");
    const sighash = transaction.hashForWitnessV1(0, [script], [CAPACITY_SAT], 0);
    const { verifySchnorr } = requireFromBeignet("@bitcoinerlab/secp256k1");
    assert(verifySchnorr(sighash, script.subarray(2), transaction.ins[0].witness[0]));
    if (process.env.TRANSACTION_LOG) {
      const entry = [state.transactions[0], CAPACITY_SAT, state.fundingScript];
      fs.appendFileSync(process.env.TRANSACTION_LOG, `${JSON.stringify(entry)}\n`);
    }
    return transaction;
  }

  /** Force-closes with a copy of the stopped node's database, which leaves the channel as it is. */
  async verifyStoredCommitment() {
    const copy = new Node();
    copy.options = { ...this.options, database: path.join(directory, `copy-${nodeCount++}.db`) };
    for (const suffix of ["", "-wal"].filter((end) => fs.existsSync(this.options.database + end))) {
      fs.copyFileSync(this.options.database + suffix, copy.options.database + suffix);
    }
    copy.start();
    await copy.runCommand("forceClose");
    await copy.verifyBroadcast();
    await copy.stop();
  }
}

/** A channel between the custodian, which is on the tree and dials, and a peer. */
class Channel {
  static async open({ isPeerOnTree = false, isPeerOpener = false } = {}) {
    const channel = new Channel();
    const nodes = await Promise.all([Node.create(true), Node.create(isPeerOnTree)]);
    const [custodian, peer] = nodes;
    Object.assign(channel, { nodes, custodian, peer, port: await findFreePort() });
    channel.peerId = await peer.runCommand("listen", channel.port);
    await channel.connect();
    const opener = isPeerOpener ? peer : custodian;
    const acceptorId = await (isPeerOpener ? custodian : peer).runCommand("getNodeId");
    await opener.runCommand("openChannel", acceptorId, CAPACITY_SAT, PUSH_MSAT);
    await opener.waitForState({ state: "SENT_ACCEPT" });
    await opener.runCommand("createFunding");
    for (const node of nodes) await node.waitForState({ state: "AWAITING_FUNDING_CONFIRMED" });
    for (const node of nodes) await node.runCommand("confirmFunding");
    await channel.waitUntilIdle();
    return channel;
  }

  connect() {
    return this.custodian.runCommand("connect", this.peerId, this.port);
  }

  /** Returns the custodian's state once both nodes agree on the balances. */
  async waitUntilIdle() {
    let states;
    await waitUntil("the balances add up", async () => {
      const expected = { state: "NORMAL", isIdle: true };
      states = await Promise.all(this.nodes.map((node) => node.waitForState(expected)));
      return states[0].balanceMsat + states[1].balanceMsat === 1000 * CAPACITY_SAT;
    });
    return states[0];
  }

  async startPayment(payer, amountMsat = 5_000_000) {
    const payee = this.nodes.find((node) => node !== payer);
    return payer.runCommand("sendPayment", await payee.runCommand("createInvoice", amountMsat));
  }

  async completePayment(payer, hash) {
    const isComplete = async () =>
      (await payer.runCommand("getPaymentStatus", hash)) === "COMPLETED";
    await waitUntil("the payment completes", isComplete).catch(async (error) => {
      const states = await Promise.all(this.nodes.map((node) => node.runCommand("getState")));
      const status = await payer.runCommand("getPaymentStatus", hash);
      assert.fail(
        `${error.message}: it is ${status}, and the nodes have ${JSON.stringify(states)}`,
      );
    });
    return this.waitUntilIdle();
  }

  async payBothWays() {
    for (const payer of this.nodes)
      await this.completePayment(payer, await this.startPayment(payer));
  }

  async stop() {
    await Promise.all(this.nodes.map((node) => node.stop()));
  }
}

module.exports = { Channel, Cluster, killProcess, waitUntil };
