// The JSON API, as one token may use it. Amounts and offsets stay strings, so nothing rounds them.

import { withListings } from "./directory.js";

const PATIENCE_MS = 8000;
const BETWEEN_BATCHES_MS = 250;
/** It is read once for a page, so no send that was made before the clerk entered it is repeated with it. */
const TICKET = { "harbourline-ticket": sessionStorage.getItem("ticket") ?? "" };

/** @param {string} ticket That of the log's last resumption. */
export function enterTicket(ticket) {
  sessionStorage.setItem("ticket", ticket);
  location.reload();
}

/** @type {[RegExp, string][]} For the node's advice that speaks to a program. */
const FOR_PEOPLE = [
  [/^The account has been frozen or closed.*`as_of`.*/, "The account has been frozen or closed since you saw it, so it was not opened. Go back, and look again."],
  [/after this call's `as_of`/, "after you saw it"],
  [/since this call's `as_of`/, "since you saw it"],
  [/`SetAccount` has opened it/, "it has been opened on the Accounts page"],
];

/** Why a call failed: a stable code, a sentence on what to do, and whether a retry can help. */
export class Problem extends Error {
  constructor({ code, message, retryable }) {
    super(FOR_PEOPLE.reduce((text, [advice, words]) => text?.replace(advice, words), message));
    Object.assign(this, { code, retryable });
  }
}

/**
 * After such a problem, the call may have taken effect. If a connection closes before the answer, a browser sends
 * the request again by itself. So a refusal that depends on the moment may be that of a second try.
 *
 * @param {{code: string, retryable?: boolean}} problem
 */
export const leavesItOpen = ({ code, retryable }) =>
  retryable || ["UNAVAILABLE", "INTERNAL", "UNAUTHENTICATED"].includes(code);

/**
 * For a problem of a check that came before a send. A node's advice may say that the outcome is not known.
 *
 * @template {{code: string, message: string}} P
 * @param {P} problem
 * @returns {P}
 */
export const beforeTheSend = (problem) =>
  problem.code === "UNAVAILABLE"
    ? new Problem({ ...problem, message: "The node did not answer a check, so this was not sent. Try again." })
    : problem;

const unreachable = () =>
  new Problem({ code: "UNAVAILABLE", message: "The node does not answer.", retryable: true });

/** Yields each line of an answer. It gives up if the server is silent for too long. */
async function* lines(url, token, body, signal) {
  const watchdog = new AbortController();
  const rewind = () => setTimeout(() => watchdog.abort(), PATIENCE_MS);
  let timer = rewind();
  try {
    const response = await fetch(url, {
      method: body ? "POST" : "GET",
      headers: { authorization: `Bearer ${token}`, "content-type": "application/json", ...TICKET },
      body: JSON.stringify(body),
      signal: AbortSignal.any([watchdog.signal, signal ?? watchdog.signal]),
    });
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let rest = "", done = false; !done;) {
      const chunk = await reader.read();
      clearTimeout(timer);
      timer = rewind();
      done = chunk.done;
      const whole = (rest + (done ? "\n" : chunk.value)).split("\n");
      rest = whole.pop();
      for (const line of whole.filter(Boolean)) {
        const value = JSON.parse(line);
        if (typeof value.error?.retryable === "boolean") throw new Problem(value.error);
        // Any other failure is a proxy's, and says nothing of what the node did.
        if (!response.ok) throw unreachable();
        yield value;
      }
    }
  } catch (error) {
    throw error instanceof Problem ? error : unreachable();
  } finally {
    clearTimeout(timer);
    watchdog.abort();
  }
}

/**
 * Over HTTP/1 a browser has six connections to a host for all of its tabs, and a stream would keep one
 * to itself. So there each stream is closed after its first batch, and opened again after a pause.
 */
async function* batches(url, token, body, signal) {
  const [{ nextHopProtocol }] = performance.getEntriesByType("navigation");
  if (!nextHopProtocol.startsWith("http/1")) return yield* lines(url, token, body, signal);
  for (let { after } = body; ; await sleep(BETWEEN_BATCHES_MS)) {
    let batch;
    for await (batch of lines(url, token, { ...body, after }, signal)) break;
    if (!batch) throw unreachable();
    after = batch.offset;
    yield batch;
  }
}

/** One request and its one answer. Without a body it is a GET. */
export async function request(url, token, body, signal) {
  let answer;
  for await (answer of lines(url, token, body, signal));
  if (!answer) throw unreachable();
  return answer;
}

/** Reads are POSTs too, which keeps parties and trade ids out of a proxy's log. */
export function connect(root, token) {
  const call = (path, body = {}, signal) => request(`${root}v1/${path}`, token, body, signal);
  return {
    call: async (path, body, signal) => withListings(call, path, await call(path, body, signal)),
    async *follow(path, body, signal) {
      for await (const batch of batches(`${root}v1/${path}/stream`, token, body, signal))
        yield withListings(call, path, batch);
    },
  };
}

/** The token lives as long as the tab. One in the address is taken out of it, and of its history. */
export const savedToken = {
  get() {
    if (location.hash.startsWith("#token=")) {
      this.set(location.hash.slice("#token=".length));
      history.replaceState(null, "", location.pathname);
    }
    return sessionStorage.getItem("token");
  },
  set: (token) => sessionStorage.setItem("token", token),
  forget: () => ["token", "party"].forEach((key) => sessionStorage.removeItem(key)),
};

/**
 * A party's sends that may have gone out: each id, by the address at which to look it up, since one id
 * names another trade under another coordinator. They outlast the token and the page.
 */
export function unconfirmedSends(party) {
  const key = `unconfirmed ${party}`;
  const all = () => new Map(JSON.parse(sessionStorage.getItem(key)));
  const save = (sends) => sessionStorage.setItem(key, JSON.stringify([...sends]));
  return {
    all,
    add: (address, id) => save(all().set(address, id)),
    forget: (address) => save([...all()].filter((it) => it[0] !== address)),
  };
}

// An address that differs only in its fragment loads no page, but a new token means a new session.
addEventListener("hashchange", () => location.hash.startsWith("#token=") && location.reload());

export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
