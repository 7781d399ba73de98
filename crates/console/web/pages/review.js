// The review of a trade, and its send.

import { partyOf } from "../accounts.js";
import { Problem, beforeTheSend, leavesItOpen } from "../api.js";
import { checkAmounts } from "../fields.js";
import * as format from "../format.js";
import { GuardedButton } from "../guard.js";
import { Card, Failed, Leg, Status, html, link, usePolled } from "../parts.js";
import { useEffect, useRef, useState } from "../vendor/hooks.js";
import { dealOf, examine } from "./cautions.js";
import { announce, duplicates } from "./duplicates.js";
import { ENDED, statusAt } from "./unconfirmed.js";
import { useCautions } from "./warnings.js";

/** @import { Api, Draft, Leg as LegData, Problem as ProblemData, Term } from "../types.js" */
/** @typedef {ReturnType<typeof import("../api.js").unconfirmedSends>} Sends */

/** @type {Record<number, string>} */
export const SPANS = { 60: "1 minute", 3600: "1 hour", 86400: "24 hours" };
const SUBMIT_WITHIN_SECONDS = 30;
/** These say that nothing under an id can settle. Any other problem speaks only for the send that it answers. */
const ABOUT_EVERY_SEND = ["CANCELLED", "EXPIRED", "OVERLOADED_UNTIL_DEADLINE"];

/**
 * The term is reckoned in the log's time, and never in this computer's.
 *
 * @param {Api} api
 * @param {Draft} draft
 * @returns {Promise<Term>}
 */
async function termOf(api, { way, seconds }) {
  const { now } = await api.call("offset");
  const after = (/** @type {number} */ seconds) => String(Number(now) + seconds * 1e6);
  return way === "mandates"
    ? { expires_at: after(SUBMIT_WITHIN_SECONDS) }
    : { settle_by: after(seconds) };
}

/** @type {(party: string, draft: Draft) => string} */
const addressOf = (party, { way, coordinator, id }) =>
  way === "mandates" ? link("trades", party, id) : link("instructions", coordinator, id);

/**
 * Each call is safe to repeat with the same term. The instruction goes before the coordination, because
 * it has all that a node may find fault with, and a refusal then leaves nothing under the id.
 *
 * @param {string} party
 * @param {Draft} draft
 * @returns {{path: string, request: object}[]}
 */
function callsOf(party, draft) {
  const { coordinator, legs, sides } = draft;
  if (draft.way === "mandates")
    return [{ path: "submit", request: { submitter: party, legs, wait: true } }];
  const named = draft.namesSides ? { sides, sides_secret: draft.secret } : {};
  const calls = [];
  if (legs.length && !draft.isInstructed)
    calls.push({ path: "instruct", request: { party, coordinator, legs, ...named } });
  if (coordinator === party && !draft.isCoordinated)
    calls.push({ path: "coordinate", request: { coordinator, sides } });
  return calls;
}

/**
 * @param {{problem: ProblemData, isPartial: boolean}} failure
 * @param {string} id
 * @param {Sends} sends
 * @returns {string}
 */
function titleOf({ problem, isPartial }, id, sends) {
  if (![...sends.all().values()].includes(id)) return problem.retryable ? "Not sent" : "Not accepted";
  if (isPartial) return "Not confirmed. Your instruction stands, but its coordination may not.";
  return problem.retryable
    ? "Not confirmed. Sending it again cannot settle it twice."
    : `Not confirmed. An earlier send may have gone out, so look up ${id} before you take a new id.`;
}

/**
 * @param {string} party
 * @param {Draft} draft
 * @param {Term} [term]
 * @returns {string}
 */
function termsInWords(party, { way, coordinator, sides, seconds }, term) {
  if (way === "mandates") return `${party} submits it now, under mandates. It cannot be cancelled.`;
  const due = term && Object.values(term).find((it) => it !== "0");
  const by = due && (format.isNever(due) ? "at any time" : `by ${format.exactTime(due)}`);
  return (
    `${coordinator} coordinates${coordinator === party ? ` ${format.list(sides)}` : ""}. ` +
    `It is to settle ${by ?? `within ${SPANS[seconds]}`}, and can be cancelled until it is in flight.`
  );
}

/** @param {{party: string, legs: LegData[]}} props */
export const Legs = ({ party, legs }) => html`
  <ul class="plain">
    ${legs.map(
      (leg) => html`
        <li>
          <div class="leaf open">
            <h3>${partyOf(leg.sender) === party ? "Deliver" : "Receive"}</h3>
            <${Leg} leg=${leg} />
          </div>
        </li>
      `,
    )}
  </ul>
`;

/** @param {{api: Api, party: string, draft: Draft, sends: Sends, onBack: () => void}} props */
export function Review({ api, party, draft: latest, sends, onBack }) {
  // Once a send may have gone out, its draft and its term are fixed, so that a retry is the same trade.
  const [{ isSending, failure, sent }, setState] = useState({});
  /** @type {Draft} */
  const draft = sent?.draft ?? latest;
  const address = addressOf(party, draft);
  const { report, isClear, warnings, recheck, findCrossed, crossed } = useCautions(
    (rivals, signal) => examine(api, party, draft, sends.all().has(address), rivals, signal),
    () => announce(api, party, dealOf(party, draft)),
    draft,
  );
  const top = useRef(null);
  useEffect(() => top.current.focus(), []);

  const lookUp = async (/** @type {AbortSignal} */ signal) => sent && statusAt(api, party, address, signal);
  const status = usePolled(lookUp, [address, !!sent]).data;

  const confirm = async () => {
    setState({ isSending: true, failure, sent });
    const wasInDoubt = sends.all().has(address);
    let [sending, isPartial] = [sent, false];
    try {
      const instruments = draft.legs.map((it) => it.instrument);
      if (!sent) await checkAmounts(api, instruments, draft.typed);
      const fresh = await recheck();
      if (!fresh) return setState({ failure, sent });
      const term = fresh.term ?? sent?.term ?? draft.term ?? (await termOf(api, draft));
      sending = { draft, term };
      // The id is noted before it goes out, as this page may be gone by the time of the answer.
      sends.add(address, draft.id);
      for (const { path, request } of callsOf(party, draft)) {
        const { status, problem } = await api.call(path, { trade_id: draft.id, ...term, ...request });
        if (status === "STATUS_REFUSED") throw new Problem(problem);
        isPartial = true;
      }
      // A user who has left the page, or been signed out, does not see this answer.
      if (!top.current?.isConnected) return;
      sends.forget(address);
      await findCrossed(() => duplicates(api, party, dealOf(party, draft), true), address);
    } catch (error) {
      const problem = /** @type {ProblemData} */ (error);
      const mayHaveGoneOut = wasInDoubt || isPartial || (sending && leavesItOpen(problem));
      const isInDoubt = mayHaveGoneOut && !ABOUT_EVERY_SEND.includes(problem.code);
      if (!isInDoubt) sends.forget(address);
      setState({ failure: { problem: isInDoubt ? problem : beforeTheSend(problem), isPartial }, sent: isInDoubt ? sending : undefined });
    }
  };

  if (crossed) return crossed;
  const hasEnded = ENDED.test(status);
  const title = hasEnded ? "Not confirmed when it was sent. Its id now has an outcome." : failure && titleOf(failure, draft.id, sends);
  const terms = termsInWords(party, draft, report?.term ?? sent?.term ?? draft.term);
  return html`
    <div class="review" ref=${top} tabindex="-1">
      <${Card} title="Review trade ${draft.id}">
        <div class="tree">
          <${Legs} party=${party} legs=${draft.legs} />
          <p>${terms}</p>
          ${
            draft.way === "instructions" &&
            draft.namesSides &&
            html`<p>It settles only if its sides are exactly ${format.list(draft.sides)}.</p>`
          }
        </div>
      <//>
      ${warnings}
      ${
        failure &&
        html`<${Failed} problem=${failure.problem} title=${title} />`
      }
      ${
        hasEnded &&
        html`
          <${Card} title="Ended since">
            <div class="tree">
              <p><a href=${address}>${draft.id}</a> <${Status} status=${status} /></p>
              <p>Check that this outcome is of what you sent.</p>
            </div>
          <//>
        `
      }
      <div class="actions">
        <${GuardedButton}
          class="primary"
          question="Send trade ${draft.id}?"
          subject=${draft}
          disabled=${isSending || !isClear}
          onPress=${confirm}
        >
          ${isSending ? "Sending…" : failure ? "Send again" : "Confirm and send"}
        <//>
        <button disabled=${isSending} onClick=${onBack}>Edit</button>
      </div>
    </div>
  `;
}
