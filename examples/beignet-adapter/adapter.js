// Moves the funding keys of a beignet 0.47.15 node to `nestsig channel-service`, for single-funded
// channels in beignet's staging taproot format. Its signer interface cannot supply a nonce, so this
// replaces private methods. It sends no `description` for an approver, and does not splice.
//
// beignet encodes a message before it stores its state, but `Revoke` must follow that write. So the
// messages get a placeholder nonce, which is replaced when they are sent.

const path = require("node:path");
const { status } = require("./service-client");

const RECONNECTION_DELAY_MS = 300;
const PLACEHOLDER_NONCE = Buffer.alloc(66);

function wrapMethod(prototype, name, wrapper) {
  const original = prototype[name];
  prototype[name] = function (...parameters) {
    return wrapper.call(this, original.bind(this), ...parameters);
  };
}

class Adapter {
  #beignet;
  #service;
  #storage;
  #node;
  #reconnectPeer;
  // The nonce of commitment 0 by funding key. A channel does not outlive a restart before that.
  #firstNonces = new Map();
  // Nothing is sent to or accepted from these peers, whose connections are about to close.
  #failedPeers = new Set();

  /**
   * Must precede the node's construction. `storage` is the node's own, with synchronous writes.
   * `reconnectPeer(peerId)` dials a peer that the adapter has disconnected.
   */
  constructor({ beignetDirectory, service, storage, reconnectPeer }) {
    const modules = [
      "channel/channel",
      "channel/channel-manager",
      "channel/commitment-builder",
      "channel/commitment-musig",
      "keys/derivation",
      "keys/shachain",
      "message/channel-commitment",
      "message/channel-funding",
      "message/channel-reestablish",
      "message/types",
      "script/funding-taproot",
    ].map((name) => require(path.join(beignetDirectory, "lightning", name)));
    this.#beignet = Object.assign({}, ...modules);
    this.#service = service;
    this.#storage = storage;
    this.#reconnectPeer = reconnectPeer;
    this.#replaceOpening();
    this.#replaceCommitments();
    this.#replaceTransport();
    this.#replaceClosing();
  }

  /**
   * Call it once the node has restored its channels, and before it connects to a peer. It removes the
   * channels that the node has never stored, or has deleted after their close.
   */
  attachNode(node) {
    this.#node = node;
    const known = new Set(this.#listChannels().map(({ funding }) => funding.channel));
    for (const channel of this.#service.call("ListChannels", {}).channels) {
      if (!known.has(channel)) this.#service.call("RemoveChannel", { channel });
    }
    this.#service.watchLostNonces((lostChannel) => {
      const entry = this.#listChannels().find(({ funding }) => funding.channel === lostChannel);
      if (entry) this.#failConnection(entry.state);
    });
  }

  #listChannels() {
    const channels = this.#node.getChannelManager().listChannels();
    const states = channels.map((channel) => channel.getFullState());
    return states.map((state) => ({ state, funding: this.#getFunding(state) }));
  }

  #getRecordKey(state, field) {
    return `nestsig/${state.localBasepoints.fundingPubkey.toString("hex")}/${field}`;
  }

  #getFunding(state) {
    return JSON.parse(this.#storage.loadMetadata(this.#getRecordKey(state, "funding")));
  }

  #computeSighash(state, transaction) {
    const keys = [state.localBasepoints.fundingPubkey, state.remoteBasepoints.fundingPubkey];
    const { p2trOutput } = this.#beignet.createTaprootFundingScript(...keys);
    const amountSat = Number(state.fundingSatoshis);
    return this.#beignet.taprootCommitmentSighash(transaction, p2trOutput, amountSat);
  }

  /** The peer's retransmissions repeat the call after any error but an invalid signature. */
  #callService(state, method, request) {
    try {
      return this.#service.call(method, request);
    } catch (error) {
      if (error.code !== status.FAILED_PRECONDITION) this.#failConnection(state);
      throw error;
    }
  }

  #failConnection(state) {
    const channelId = state.channelId ?? state.temporaryChannelId;
    const peerId = this.#node.getChannelManager().getPeerForChannel(channelId);
    if (!peerId || this.#failedPeers.has(peerId)) return;
    this.#failedPeers.add(peerId);
    // A disconnection changes the channel's state, so it waits until beignet's handler has returned.
    setImmediate(() => {
      this.#node.disconnectPeer(peerId);
      this.#failedPeers.delete(peerId);
      setTimeout(() => this.#reconnectPeer(peerId), RECONNECTION_DELAY_MS);
    });
  }

  #setCounterpartyKey(state) {
    const counterpartyKey = state.remoteBasepoints.fundingPubkey;
    const request = { funding: this.#getFunding(state), counterpartyKey };
    this.#callService(state, "SetCounterpartyKey", request);
  }

  /** Returns the 98 bytes of `partial_signature_with_nonce`. */
  #signRemoteCommitment(state, sighash, counterpartyNonce) {
    const request = { funding: this.#getFunding(state), sighash, counterpartyNonce };
    const { partialSignature, nonce } = this.#callService(state, "SignRemoteCommitment", request);
    return Buffer.concat([partialSignature, nonce]);
  }

  #replaceOpening() {
    const { Channel, ChannelManager } = this.#beignet;
    const adapter = this;
    wrapMethod(ChannelManager.prototype, "deriveKeysForNewChannel", (deriveKeys) => {
      const keys = deriveKeys();
      const { id, fundingKey, nonce } = this.#service.call("Open", {});
      const basepoints = { ...keys.basepoints, fundingPubkey: Buffer.from(fundingKey) };
      const recordKey = this.#getRecordKey({ localBasepoints: basepoints }, "funding");
      this.#storage.saveMetadata(recordKey, JSON.stringify(id));
      this.#firstNonces.set(id.channel, Buffer.from(nonce));
      return { ...keys, basepoints };
    });
    Channel.prototype._deriveVerificationNonce = function (number) {
      const { channel } = adapter.#getFunding(this._state);
      return (number === 0n && adapter.#firstNonces.get(channel)) || PLACEHOLDER_NONCE;
    };
  }

  #replaceCommitments() {
    const beignet = this.#beignet;
    const adapter = this;
    beignet.ChannelManager.prototype.signCommitmentPartial = (state, _signer, point, number) => {
      if (number === 0n) this.#setCounterpartyKey(state);
      const { tx } = beignet.buildRemoteCommitment(state, point, number).result;
      const sighash = this.#computeSighash(state, tx);
      const partial = this.#signRemoteCommitment(state, sighash, state.remoteNonce);
      this.#storage.saveMetadata(this.#getRecordKey(state, "sighash"), sighash.toString("hex"));
      return partial;
    };
    // The update stays pending, and beignet signs it after the reconnection.
    wrapMethod(beignet.ChannelManager.prototype, "autoSignAndSendCommitment", (sign, channelId) => {
      try {
        return sign(channelId);
      } catch (error) {
        if (typeof error.code !== "number") throw error;
        return { ok: false, actions: [], error: error.message };
      }
    });
    // beignet changes nothing before this check, so an error leaves the message unhandled.
    beignet.Channel.prototype._verifyAndStoreRemotePartial = function (partial, _nonce, number) {
      const state = this._state;
      if (partial?.length !== 98) return "expected 98 bytes of partial_signature_with_nonce";
      if (number === 0n) adapter.#setCounterpartyKey(state);
      const seed = state.localPerCommitmentSeed;
      const secret = beignet.generateFromSeed(seed, beignet.MAX_INDEX - number);
      const point = beignet.perCommitmentPointFromSecret(secret);
      const { tx } = beignet.buildLocalCommitment(state, point, number).result;
      const request = {
        funding: adapter.#getFunding(state),
        sighash: adapter.#computeSighash(state, tx),
        counterpartySignature: Buffer.from(partial.subarray(0, 32)),
        counterpartyNonce: Buffer.from(partial.subarray(32)),
      };
      try {
        const requests = [request];
        adapter.#callService(state, "AcceptLocalCommitment", { number: `${number}`, requests });
      } catch (error) {
        if (error.code === status.FAILED_PRECONDITION) return "Invalid taproot partial signature";
        throw error;
      }
      adapter.#firstNonces.delete(request.funding.channel);
      state.remoteCommitmentSignature = request.counterpartySignature;
      state.remoteSigningNonce = request.counterpartyNonce;
      return null;
    };
    // The BOLT asks for a new partial signature under the peer's new nonce. beignet repeats the old one.
    wrapMethod(beignet.Channel.prototype, "handleReestablish", function (handle, message) {
      const state = this._state;
      const { remoteCommitmentNumber: number } = state;
      if (number > 0n && message.nextCommitmentNumber === number && message.nextLocalNonce) {
        const text = adapter.#storage.loadMetadata(adapter.#getRecordKey(state, "sighash"));
        const sighash = Buffer.from(text, "hex");
        const partial = adapter.#signRemoteCommitment(state, sighash, message.nextLocalNonce);
        state.lastSentPartialSignatureWithNonce = partial;
      }
      return handle(message);
    });
  }

  #replaceTransport() {
    const beignet = this.#beignet;
    const { CHANNEL_READY, CHANNEL_REESTABLISH, REVOKE_AND_ACK } = beignet.MessageType;
    const messageNames = {
      [CHANNEL_READY]: "ChannelReady",
      [CHANNEL_REESTABLISH]: "ChannelReestablish",
      [REVOKE_AND_ACK]: "RevokeAndAck",
    };
    const fillNonce = (manager, type, payload) => {
      const message = beignet[`decode${messageNames[type]}Message`](payload);
      const state = manager.getChannel(message.channelId)?.getFullState();
      if (!state || !message.nextLocalNonce) return payload;
      const [funding, number] = [this.#getFunding(state), `${state.localCommitmentNumber}`];
      const { entries } =
        type === CHANNEL_REESTABLISH
          ? this.#callService(state, "Reestablish", { number, fundings: [funding] })
          : this.#callService(state, "Revoke", { number, channel: funding.channel });
      message.nextLocalNonce = Buffer.from(entries[0].nextNonce);
      return beignet[`encode${messageNames[type]}Message`](message);
    };
    const failedPeers = this.#failedPeers;
    const { prototype } = beignet.ChannelManager;
    wrapMethod(prototype, "sendMessage", function (send, peerId, type, payload) {
      if (failedPeers.has(peerId)) return;
      try {
        send(peerId, type, type in messageNames ? fillNonce(this, type, payload) : payload);
      } catch (error) {
        if (!failedPeers.has(peerId)) throw error;
      }
    });
    wrapMethod(prototype, "handleMessage", (handle, peerId, ...parameters) => {
      if (!failedPeers.has(peerId)) handle(peerId, ...parameters);
    });
  }

  #replaceClosing() {
    const { Channel, ChannelManager } = this.#beignet;
    const adapter = this;
    Channel.prototype._witnessForceCloseCommitment = (state, { result: { tx } }) => {
      const request = {
        funding: this.#getFunding(state),
        sighash: this.#computeSighash(state, tx),
      };
      try {
        const { signature } = this.#service.call("GetCommitmentSignature", request);
        tx.setWitness(0, [Buffer.from(signature)]);
        return tx;
      } catch (error) {
        // beignet tries several transactions, and keeps the one that has a signature.
        if (error.code === status.INVALID_ARGUMENT) return null;
        throw error;
      }
    };
    wrapMethod(Channel.prototype, "_refreshOurClosingNonce", function (resetSession) {
      resetSession();
      const funding = adapter.#getFunding(this._state);
      const { nonce } = adapter.#callService(this._state, "ReserveSpendNonce", funding);
      this._ourClosingNonce = Buffer.from(nonce);
      return this._ourClosingNonce;
    });
    ChannelManager.prototype.signTaprootClosingPartial = function (channel, feeSat) {
      const state = channel.getFullState();
      const session = this.getOrCreateTaprootClosingSession(channel, feeSat);
      if (!session) throw new Error(`the closing nonces cannot sign a fee of ${feeSat} sat`);
      const request = {
        funding: adapter.#getFunding(state),
        sighash: adapter.#computeSighash(state, session.tx),
        counterpartyNonce: channel.getClosingNonces().remote,
      };
      const nonce = "NONCE_SOURCE_ANNOUNCED";
      const { partialSignature } = adapter.#callService(state, "Close", { request, nonce });
      session.ourPartialSig = Buffer.from(partialSignature);
      return session.ourPartialSig;
    };
  }
}

module.exports = { Adapter };
