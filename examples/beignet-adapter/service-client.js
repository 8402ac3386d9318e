// A client of `nestsig channel-service`. Its calls block, because beignet's signing paths are
// synchronous, so a worker thread holds the connection.

const fs = require("node:fs");
const path = require("node:path");
const threads = require("node:worker_threads");
const grpc = require("@grpc/grpc-js");
const protoLoader = require("@grpc/proto-loader");

const SCHEMA = protoLoader.loadSync("nestsig/channel/v1/channel_signer.proto", {
  includeDirs: ["nestsig-channel-service", "nestsig-bolt"].map((name) =>
    path.join(__dirname, "../../crates", name, "proto"),
  ),
  longs: String,
  defaults: true,
});
// Longer than the service's default `--retry-timeout-s`.
const CALL_TIMEOUT_MS = 15_000;
const RETRY_DELAY_MS = 200;

function connect({ address, tlsDirectory }) {
  const { ChannelSigner } = grpc.loadPackageDefinition(SCHEMA).nestsig.channel.v1;
  const files = ["ca.crt", "tls.key", "tls.crt"].map((name) =>
    fs.readFileSync(path.join(tlsDirectory, name)),
  );
  return new ChannelSigner(address, grpc.credentials.createSsl(...files), {
    "grpc.enable_http_proxy": 0,
    "grpc.max_reconnect_backoff_ms": RETRY_DELAY_MS,
  });
}

class ServiceClient {
  #options;
  #port;
  #hasReply = new Int32Array(new SharedArrayBuffer(4));

  /** `options` has the service's `address`, and the node's `tlsDirectory`. */
  constructor(options) {
    const { port1, port2 } = new threads.MessageChannel();
    const workerData = { options, port: port2, hasReply: this.#hasReply };
    new threads.Worker(__filename, { workerData, transferList: [port2] }).unref();
    this.#options = options;
    this.#port = port1;
  }

  /** Returns the reply, or throws an error whose `code` is the gRPC status. */
  call(method, request) {
    Atomics.store(this.#hasReply, 0, 0);
    this.#port.postMessage({ method, request });
    if (Atomics.wait(this.#hasReply, 0, 0, 2 * CALL_TIMEOUT_MS) === "timed-out") {
      // A late reply would be taken for that of the next call.
      console.error(`${method}: the worker thread gave no reply`);
      process.exit(1);
    }
    const { reply, code, details } = threads.receiveMessageOnPort(this.#port).message;
    if (reply === undefined) throw Object.assign(new Error(`${method}: ${details}`), { code });
    return reply;
  }

  /** Calls `handleLoss` for each channel with a lost nonce, also after the service restarts. */
  watchLostNonces(handleLoss) {
    const client = connect(this.#options);
    const openStream = () =>
      client
        .WatchLostNonces({})
        .on("data", ({ channels }) => channels.forEach(handleLoss))
        .on("error", () => {})
        .on("status", () => setTimeout(openStream, RETRY_DELAY_MS));
    openStream();
  }
}

function serveCalls({ options, port, hasReply }) {
  const client = connect(options);
  port.on("message", ({ method, request }) => {
    const metadata = new grpc.Metadata({ waitForReady: true });
    const deadline = Date.now() + CALL_TIMEOUT_MS;
    client[method](request, metadata, { deadline }, (error, reply) => {
      port.postMessage(error ? { code: error.code, details: error.details } : { reply });
      Atomics.store(hasReply, 0, 1);
      Atomics.notify(hasReply, 0);
    });
  });
}

if (!threads.isMainThread && require.main === module) serveCalls(threads.workerData);

module.exports = { ServiceClient, status: grpc.status };
