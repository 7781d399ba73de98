// Finding trades by an id alone, and offers by their reference. Each submitter has ids of its own, so one id can name several.

import * as format from "../format.js";
import {
  Card,
  Empty,
  Heading,
  Loaded,
  Status,
  TradeLink,
  fromAddress,
  html,
  link,
  usePolled,
} from "../parts.js";
import { useEffect } from "../vendor/hooks.js";
import { withTypedReference } from "./offers.js";

/** @import { Api, Instruction, Problem, Reference } from "../types.js" */
/** @typedef {{api: Api, party: string, lag: {isBehind: boolean}}} Account */

const SHOWN_REFERENCES = 20;
const TRADE_ID = /^[A-Za-z0-9._-]{1,64}$/;

/**
 * Every trade and instruction that the party has under one id, whoever entered it.
 *
 * @param {Api} api
 * @param {string} party
 * @param {string} trade_id
 * @param {AbortSignal} [signal]
 * @returns {Promise<{offset: string, trades: Reference[]}>}
 */
export async function tradesById(api, party, trade_id, signal) {
  const { offset, trades } = await api.call("trades-by-id", { party, trade_id }, signal);
  /** @type {(found: {submitter: string, status: string, state: string}) => Reference} */
  const reference = ({ submitter, status, state }) => ({
    submitter,
    trade_id,
    status: state === "STATE_UNSPECIFIED" ? status : state,
  });
  return { offset, trades: trades.map(reference) };
}

/**
 * @param {Api} api
 * @param {string} party
 * @param {string} coordinator
 * @param {string} trade_id
 * @param {AbortSignal} [signal]
 * @returns {Promise<Instruction | undefined>}
 */
export async function instructionOrNothing(api, party, coordinator, trade_id, signal) {
  try {
    return await api.call("instruction", { party, coordinator, trade_id }, signal);
  } catch (problem) {
    if (/** @type {Problem} */ (problem).code === "UNKNOWN_INSTRUCTION") return undefined;
    throw problem;
  }
}

/**
 * The same for what a user has typed, which may also be the reference of an offer.
 *
 * @type {(...call: Parameters<typeof tradesById>) => Promise<{offset: string, trades: Reference[], isUnsure: boolean}>}
 */
async function search(api, party, typed, signal) {
  const id = typed.trim();
  const { offset, trades = [] } = TRADE_ID.test(id)
    ? await tradesById(api, party, id, signal)
    : await api.call("offset", {}, signal);
  // A node that hears nothing from the log does not say that an offer is unknown.
  const found = await withTypedReference(api, party, typed, signal).catch((/** @type {Problem} */ problem) => {
    if (problem.code !== "NOT_READY") throw problem;
  });
  const offers = (found ?? []).map(({ reference, state }) => ({
    submitter: "",
    trade_id: reference,
    status: state,
    isOffer: true,
  }));
  return { offset, trades: [...trades, ...offers], isUnsure: !found };
}

/** @type {(trade: Reference) => string} */
const pageOf = ({ status }) => (status.startsWith("STATE_") ? "instructions" : "trades");

/** @param {{trades: Reference[]}} props */
export const References = ({ trades }) => html`
  <ul class="references">
    ${trades.slice(0, SHOWN_REFERENCES).map(
      (it) => html`
        <li>${linkTo(it)} <${Status} status=${it.status} /></li>
      `,
    )}
    ${
      trades.length > SHOWN_REFERENCES &&
      html`<li class="quiet">and ${format.amount(trades.length - SHOWN_REFERENCES)} more</li>`
    }
  </ul>
`;

/**
 * What the party has under an id. A node that is behind the log cannot say that there is nothing.
 *
 * @param {Account & {id: string, opensOnlyOne?: boolean}} props
 */
export function Namesakes({ api, party, lag, id, opensOnlyOne }) {
  const load = (/** @type {AbortSignal} */ signal) => search(api, party, id, signal);
  const result = usePolled(load, [party, id]);
  const only = opensOnlyOne && result.data?.trades.length === 1 && result.data.trades[0];
  useEffect(() => {
    if (only) location.replace(only.isOffer ? link("offers", only.trade_id) : link(pageOf(only), only.submitter, only.trade_id));
  }, [only]);

  /** @param {{offset: string, trades: Reference[], isUnsure: boolean}} found */
  const show = ({ offset, trades, isUnsure }) => {
    if (trades.length)
      return html`<${Card} title="Under the id ${id}"><${References} trades=${trades} /><//>`;
    return html`
      <div class="card">
        <${Empty} title=${lag.isBehind || isUnsure ? "Not known yet" : `${party} has no such trade`}>
          Its node has read the log up to ${format.time(offset)}, and holds nothing for ${party}${" "}
          under this id, whoever entered it. This page keeps looking.
        <//>
      </div>
    `;
  };
  return html`<${Loaded} result=${result} what="trades">${show}<//>`;
}

/** @param {Account & {route: string[]}} props */
export function Lookup({ route, ...account }) {
  const id = fromAddress(route[0]);
  return html`
    <${Heading} title="Find ${id}" note="Each submitter or coordinator has ids of its own." />
    <${Namesakes} ...${account} id=${id} opensOnlyOne />
  `;
}

/** @param {Reference} it */
function linkTo(it) {
  if (!it.isOffer) return html`<${TradeLink} ...${it} page=${pageOf(it)} />`;
  return html`Offer <a class="id" href=${link("offers", it.trade_id)}><bdi>${it.trade_id}</bdi></a>`;
}
