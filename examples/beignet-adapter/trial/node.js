// One beignet node on loopback, without a chain, which `run.js` drives over its IPC channel.
// Its argument is JSON: `database`, `seed`, and for a node on a tree `service`.

const crypto = require("node:crypto");
const path = require("node:path");
const { Adapter } = require("../adapter");
const { ServiceClient } = require("../service-client");

const HOST = "127.0.0.1";
const DESTINATION = Buffer.from(`0014${"11".repeat(20)}`, "hex");
const RECONNECTION_DELAY_MS = 300;

const options = JSON.parse(process.argv[2]);
const beignetDirectory = process.env.BEIGNET_DIST;
const load = (name) => require(path.join(beignetDirectory, "lightning", name));
const { getPublicKey } = load("crypto/ecdh");
const { LightningNode } = load("node/lightning-node");
const { MessageType } = load("message/types");
const { SqliteStorage } = load("storage/sqlite-storage");

const report = { errors: [], transactions: [], reconnectionCount: 0, serviceMs: 0 };
let peer;
// With it, the process kills itself before or after the `count`th call of `method`.
let crashPoint;

class CrashingClient extends ServiceClient {
  call(method, request) {
    const isCrashPoint = crashPoint?.method === method && --crashPoint.count === 0;
    if (isCrashPoint && crashPoint.side === "before") process.kill(process.pid, "SIGKILL");
    const startMs = performance.now();
    const reply = super.call(method, request);
    report.serviceMs += performance.now() - startMs;
    if (isCrashPoint) process.kill(process.pid, "SIGKILL");
    return reply;
  }
}

function reconnectPeer() {
  report.reconnectionCount += 1;
  if (peer) node.connectPeer(peer.id, HOST, peer.port).catch(() => {});
}

function deriveSecret(name) {
  return crypto.createHmac("sha256", options.seed).update(name).digest();
}

const storage = new SqliteStorage(options.database);
storage.open({ synchronous: "FULL" });
const service = options.service && new CrashingClient(options.service);
const adapter = service && new Adapter({ beignetDirectory, service, storage, reconnectPeer });
// The trial contacts no DNS seed.
LightningNode.prototype.bootstrapPeers = async () => [];
const basepointNames = ["revocation", "payment", "delayedPayment", "htlc"];
const mapBasepoints = (suffix, convert) =>
  Object.fromEntries(basepointNames.map((name) => [name + suffix, convert(deriveSecret(name))]));
const node = new LightningNode({
  network: "bcrt",
  enableNetworking: true,
  autoReconnect: false,
  preferTaproot: true,
  storage,
  nodePrivateKey: deriveSecret("node"),
  perCommitmentSeed: deriveSecret("commitments"),
  fundingPrivkey: deriveSecret("funding"),
  ...mapBasepoints("BasepointSecret", (secret) => secret),
  channelConfig: { ...load("channel/types").DEFAULT_CHANNEL_CONFIG },
  channelBasepoints: {
    fundingPubkey: getPublicKey(deriveSecret("funding")),
    firstPerCommitmentPoint: Buffer.alloc(33),
    ...mapBasepoints("Basepoint", getPublicKey),
  },
});
adapter?.attachNode(node);
const manager = node.getChannelManager();
node.on("node:error", (error) => report.errors.push(error.message));
manager.on("broadcast:tx", (transaction) => report.transactions.push(transaction.toString("hex")));
node.handleNewBlock(800_000);

let newChannel;
const getChannel = () => manager.listChannels()[0] ?? newChannel;

const commands = {
  getNodeId: () => node.getNodeId(),
  listen: (port) => node.listen(port, HOST).then(() => node.getNodeId()),
  connect(id, port) {
    peer = { id, port };
    return node.connectPeer(id, HOST, port);
  },
  openChannel(peerId, capacitySat, pushMsat) {
    newChannel = node.openChannel(peerId, BigInt(capacitySat), BigInt(pushMsat));
  },
  createFunding: () =>
    void node.createFunding(newChannel, crypto.randomBytes(32), 0, Buffer.alloc(64)),
  confirmFunding: () => void node.handleFundingConfirmed(getChannel().getChannelId()),
  createInvoice: (amountMsat) =>
    node.createInvoice({ amountMsat: BigInt(amountMsat), description: "trial" }).bolt11,
  sendPayment: (invoice) => node.sendPayment(invoice).paymentHash.toString("hex"),
  getPaymentStatus: (hash) => node.getPayment(Buffer.from(hash, "hex"))?.status,
  closeChannel: () => void node.closeChannel(getChannel().getChannelId(), DESTINATION),
  forceClose: () => void node.forceCloseChannel(getChannel().getChannelId(), DESTINATION),
  setCrashPoint(point) {
    crashPoint = point;
  },
  // Closes the connection instead of handling the next message of this type.
  dropMessage(typeName) {
    manager.handleMessage = (peerId, type, payload) => {
      if (type !== MessageType[typeName]) {
        return Object.getPrototypeOf(manager).handleMessage.call(manager, peerId, type, payload);
      }
      delete manager.handleMessage;
      node.disconnectPeer(peerId);
      setTimeout(reconnectPeer, RECONNECTION_DELAY_MS);
    };
  },
  getState() {
    const state = getChannel()?.getFullState();
    if (!state?.remoteBasepoints) return report;
    const keys = [state.localBasepoints.fundingPubkey, state.remoteBasepoints.fundingPubkey];
    const { p2trOutput } = load("script/funding-taproot").createTaprootFundingScript(...keys);
    return {
      ...report,
      state: state.state,
      commitmentNumber: Number(state.localCommitmentNumber),
      balanceMsat: Number(state.localBalanceMsat),
      isIdle: state.htlcs.size === 0 && !getChannel().isAwaitingRemoteRevocation(),
      fundingScript: p2trOutput.toString("hex"),
    };
  },
};

process.on("disconnect", () => process.exit());
process.on("message", async ({ name, parameters }) => {
  try {
    process.send({ result: await commands[name](...parameters) });
  } catch (error) {
    process.send({ error: error.stack });
  }
});
