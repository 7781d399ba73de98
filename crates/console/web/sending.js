// Changes that are safe to repeat. A lost answer is no failure, so they are sent until one comes.

import { beforeTheSend, enterTicket, leavesItOpen, sleep } from "./api.js";
import { Failed, html } from "./parts.js";
import { noteRetraction } from "./retractions.js";
import { useEffect, useMemo, useState } from "./vendor/hooks.js";

/** @import { Retraction } from "./retractions.js" */
/** @import { Api, Problem } from "./types.js" */
/** @typedef {{isSending?: boolean, isInDoubt?: boolean, problem?: Problem}} Sending */

const REPEAT_AFTER_MS = 1000;

/** @returns {string} The `change_id` under which all copies of one change take effect once. */
export const newChangeId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/**
 * `send(prepare)` sends the request that `prepare` makes, and resolves to the answer if it succeeds.
 * A `retraction` is also repeated while it cannot be sent, and after the user has left the page.
 *
 * @param {Api} api
 * @param {string} path
 * @param {string[]} conclusiveCodes These say that no copy of the request has taken effect, or will.
 * @returns {Sending & {send: (prepare: () => object | Promise<object>, retraction?: Retraction) => Promise<any>}}
 */
export function useSend(api, path, conclusiveCodes) {
  const [state, setState] = useState({});
  const page = useMemo(() => new AbortController(), []);
  useEffect(() => () => page.abort(), []);

  /**
   * @param {() => object | Promise<object>} prepare
   * @param {Retraction} [retraction]
   */
  const send = async (prepare, retraction) => {
    const strike = retraction && noteRetraction(retraction, page.signal);
    setState({ isSending: true });
    for (let request, isInDoubt = false; retraction || !page.signal.aborted; await sleep(REPEAT_AFTER_MS)) {
      try {
        request ??= await prepare();
        const answer = await api.call(path, request);
        strike?.();
        setState({});
        return answer;
      } catch (error) {
        const problem = /** @type {Problem} */ (error);
        isInDoubt ||= request !== undefined && leavesItOpen(problem);
        isInDoubt &&= !conclusiveCodes.includes(problem.code);
        const hasLapsed = !!retraction && problem.code === "EXPIRED" && conclusiveCodes.includes("EXPIRED");
        if (hasLapsed) request = undefined;
        const isSending = hasLapsed || ((isInDoubt || !!retraction) && problem.retryable);
        if (!isSending && !isInDoubt && !page.signal.aborted && problem.code !== "UNAUTHENTICATED") strike?.();
        setState({ isSending, isInDoubt, problem: request || isSending || isInDoubt ? problem : beforeTheSend(problem) });
        if (!isSending) return undefined;
      }
    }
  };
  return { ...state, send };
}

/** @param {{sending: Sending, refused: string}} props `refused` is the title if nothing took effect. */
export function SendProblem({ sending: { isSending, isInDoubt, problem }, refused }) {
  const next = isSending ? "This page keeps asking." : "Check before you go on.";
  const title = isInDoubt || isSending ? `Not confirmed. It may have taken effect. ${next}` : refused;
  if (problem?.code === "LOG_RESUMED")
    return html`<${Failed} title="The log has been resumed" problem=${problem} /><${TicketEntry} />`;
  return problem && html`<${Failed} title=${title} problem=${problem} />`;
}

/** It is no form of its own, since it may stand inside another. */
function TicketEntry() {
  const [ticket, setTicket] = useState("");
  const type = (/** @type {{target: HTMLInputElement}} */ { target }) => setTicket(target.value.trim());
  return html`
    <label>
      Ticket
      <input name="ticket" autocomplete="off" onInput=${type} />
    </label>
    <p class="quiet">
      Check what stands, since recent changes may be lost. Reopen your accounts on the Accounts page. To thaw an
      instruction or an offer, enter it again under its id.
    </p>
    <button type="button" disabled=${!/^[0-9a-f]{16}$/i.test(ticket)} onClick=${() => enterTicket(ticket)}>
      Use this ticket in this tab
    </button>
  `;
}
