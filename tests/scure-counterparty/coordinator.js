// A minimal client of a coordinator's HTTP API.

import { readFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { dirname, resolve } from "node:path";
import { json } from "node:stream/consumers";

const TIMEOUT_MS = 30_000;

export class Coordinator {
  #agent;
  #url;

  /** Uses the first coordinator in the cluster file at `clusterPath`. */
  constructor(clusterPath) {
    const { coordinators, client_tls: tls } = JSON.parse(readFileSync(clusterPath, "utf8"));
    const [ca, cert, key] = [tls.ca, tls.certificate, tls.key].map((path) =>
      readFileSync(resolve(dirname(clusterPath), path)),
    );
    this.#agent = new Agent({ ca, cert, key, keepAlive: true });
    this.#url = coordinators[0].http_url;
  }

  /** Sends the object `body` and returns the result. Throws unless the status is 200. */
  async sendRequest(method, path, body) {
    const response = await new Promise((onResponse, onError) => {
      request(new URL(path, this.#url), { method, agent: this.#agent }, onResponse)
        .on("error", onError)
        .end(JSON.stringify({ ...body, timeout_ms: TIMEOUT_MS }));
    });
    const result = await json(response);
    if (response.statusCode !== 200) {
      throw new Error(`${method} ${path}: ${response.statusCode} ${JSON.stringify(result)}`);
    }
    return result;
  }
}
