// Every issuer's coupons, dividends and redemptions, and whom the party has yet to pay as an issuer.

import * as format from "../format.js";
import { Badge, Card, Empty, Heading, Loaded, Movements, Quantity, Table, TradeLink, html, link, usePolled } from "../parts.js";
import { useState } from "../vendor/hooks.js";
import { obstacles } from "./instructions.js";

/** @import { Api, PageProps } from "../types.js" */
/**
 * @typedef {object} LedgerEvent
 * @property {string} offset
 * @property {string} issuer
 * @property {string} event_id
 * @property {string} kind
 * @property {string} instrument
 * @property {string} currency
 * @property {{numerator: string, denominator: string}} rate
 * @property {string} record_at
 * @property {string} pay_from
 * @property {string} cancelled_at
 * @property {string} due
 * @property {string} paid
 * @property {string} payments
 * @property {string} unpaid
 * @property {string} account
 * @property {boolean} filed
 * @property {boolean} frozen
 * @property {boolean} [mayBeOwed] The party may have held the instrument at the record time, and has no payment.
 */
/** @typedef {{coordinator: string, trade_id: string, event_id: string, legs: object[]}} Payment */

const PAGE_SIZE = 200;
const EVERY_MS = 2000;

/** @type {(event: LedgerEvent) => [tone: string, words: string]} */
function stateOf({ offset, pay_from, cancelled_at, payments, unpaid, account, filed, frozen, mayBeOwed }) {
  if (cancelled_at !== "0") return ["quiet", "Cancelled"];
  if (frozen) return ["warning", "Frozen: announce it again"];
  if (BigInt(offset) < BigInt(pay_from)) return ["quiet", "Announced"];
  if (unpaid !== "0") return ["warning", `${format.amount(unpaid)} of ${format.amount(payments)} unpaid`];
  if (account && !filed) return ["warning", "Reading the register"];
  if (mayBeOwed) return ["warning", "Awaits the issuer"];
  return payments === "0" ? ["quiet", "Nothing filed"] : ["good", "Paid"];
}

/** @type {Map<string, boolean>} By party, instrument and offset. What was held then never changes. */
const held = new Map();

/**
 * A holder's sums are those of the payments that the issuer has filed. Until it has, they are zero as if nothing were owed.
 *
 * @type {(api: Api, party: string, event: LedgerEvent, signal: AbortSignal) => Promise<boolean>}
 */
async function mayBeOwed(api, party, { offset, issuer, instrument, record_at, cancelled_at, payments }, signal) {
  if (issuer === party || payments !== "0" || cancelled_at !== "0") return false;
  if (BigInt(offset) < BigInt(record_at)) return true;
  const key = `${party} ${instrument} ${record_at}`;
  if (!held.has(key)) {
    const holdings = { party, instrument, all_accounts: true, page_size: 1 };
    // Once that time is pruned, the present is the best guess.
    const { balances } = await api
      .call("balances", { ...holdings, at: { exactly: record_at } }, signal)
      .catch((/** @type {{retryable: boolean}} */ it) => (it.retryable ? Promise.reject(it) : api.call("balances", holdings, signal)));
    held.set(key, balances.length > 0);
  }
  return !!held.get(key);
}

/** @type {(amount: string, event: LedgerEvent) => unknown} */
const cash = (amount, { currency }) => html`<${Quantity} leg=${{ amount, instrument: currency }} />`;

/** @param {{party: string, events: LedgerEvent[]}} props */
function Listing({ party, events }) {
  /** @type {{title: string, kind?: string, cell: (row: LedgerEvent) => unknown}[]} */
  const columns = [
    {
      title: "Event",
      kind: "lead",
      cell: ({ issuer, event_id }) =>
        html`${issuer === party ? html`<a class="id" href=${link("events", event_id)}>${event_id}</a>` : event_id}
          <div class="quiet">${issuer}</div>`,
    },
    { title: "Kind", cell: (row) => format.words(row.kind) },
    {
      title: "Pays",
      cell: (row) =>
        html`${cash(row.rate.numerator, row)} for <${Quantity} leg=${{ amount: row.rate.denominator, instrument: row.instrument }} />`,
    },
    { title: "Record", cell: (row) => format.time(row.record_at) },
    { title: "From", cell: (row) => format.time(row.pay_from) },
    { title: "Due", kind: "number long", cell: (row) => (row.mayBeOwed ? "Not filed" : cash(row.due, row)) },
    { title: "Paid", kind: "number long", cell: (row) => cash(row.paid, row) },
    { title: "State", cell: (row) => html`<${Badge} tone=${stateOf(row)[0]}>${stateOf(row)[1]}<//>` },
  ];
  return html`<${Table} columns=${columns} rows=${events} rowKey=${(/** @type {LedgerEvent} */ it) => `${it.issuer} ${it.event_id}`} />`;
}

/** @param {{token: string, next: string, turnTo: (token: string) => void}} props */
const Paging = ({ token, next, turnTo }) =>
  (token || next) &&
  html`
    <footer class="actions">
      <button disabled=${!token} onClick=${() => turnTo("")}>First page</button>
      <button disabled=${!next} onClick=${() => turnTo(next)}>Next page</button>
    </footer>
  `;

/**
 * The first page from the request's on that has open payments of the event, with only those.
 *
 * @type {(api: Api, request: {party: string, page_token: string}, id: string, signal: AbortSignal) => Promise<{payments: Payment[], next: string}>}
 */
async function openPayments(api, request, id, signal) {
  const { instructions, next_page_token: next } = await api.call("instructions", { ...request, page_size: PAGE_SIZE }, signal);
  const payments = instructions.filter((/** @type {Payment} */ it) => it.event_id === id && it.coordinator === request.party);
  return payments.length || !next ? { payments, next } : openPayments(api, { ...request, page_token: next }, id, signal);
}

/** @param {{api: Api, party: string, id: string}} props */
function Unpaid({ api, party, id }) {
  const [page_token, turnTo] = useState("");
  const load = (/** @type {AbortSignal} */ signal) => openPayments(api, { party, page_token }, id, signal);
  const result = usePolled(load, [party, id, page_token], EVERY_MS);
  /** @type {{title: string, kind?: string, cell: (row: Payment) => unknown}[]} */
  const columns = [
    { title: "Payment", kind: "lead", cell: (row) => html`<${TradeLink} page="instructions" submitter=${party} trade_id=${row.trade_id} />` },
    { title: "Legs", cell: (row) => html`<${Movements} legs=${row.legs} party=${party} />` },
    { title: "Waiting for", cell: (row) => obstacles(row) || "–" },
  ];
  /** @param {{payments: Payment[], next: string}} page */
  const show = ({ payments, next }) => html`
    ${payments.length > 0 && html`<${Table} columns=${columns} rows=${payments} rowKey=${(/** @type {Payment} */ it) => it.trade_id} />`}
    ${payments.length === 0 && html`<p class="none">No ${page_token ? "further " : ""}payment is open.</p>`}
    <${Paging} token=${page_token} next=${next} turnTo=${turnTo} />
  `;
  return html`<${Loaded} result=${result} what="payments">${show}<//>`;
}

/** @param {PageProps} props The route is the id of one of the party's own events. */
export function EventPage({ api, party, route: [event_id] }) {
  const result = usePolled((/** @type {AbortSignal} */ signal) => api.call("events", { party, event_id }, signal), [party, event_id], EVERY_MS);
  /** @param {{events: LedgerEvent[]}} answer */
  const show = ({ events }) => html`
    <${Card} title="Terms" aside="It pays from ${events[0].account}"><${Listing} party=${party} events=${events} /><//>
    <${Card} title="Unpaid">
      ${events[0].unpaid === "0" ? html`<p class="none">No payment is open.</p>` : html`<${Unpaid} api=${api} party=${party} id=${event_id} />`}
    <//>
  `;
  return html`
    <${Heading} title=${event_id} note="Each payment settles alone, and has no deadline." />
    <${Loaded} result=${result} what="event">${show}<//>
  `;
}

/** @param {PageProps} props */
export function Events({ api, party }) {
  const [page_token, turnTo] = useState("");
  const asked = { party, page_token, page_size: PAGE_SIZE };
  /** @param {AbortSignal} signal */
  const load = async (signal) => {
    const page = await api.call("events", asked, signal);
    for (const event of page.events) event.mayBeOwed = await mayBeOwed(api, party, event, signal);
    return page;
  };
  const result = usePolled(load, [asked], EVERY_MS);
  /** @param {{events: LedgerEvent[], next_page_token: string}} page */
  const show = ({ events, next_page_token }) =>
    events.length || page_token
      ? html`<${Listing} party=${party} events=${events} /><${Paging} token=${page_token} next=${next_page_token} turnTo=${turnTo} />`
      : html`<${Empty} title="No events">One appears here when any issuer announces a coupon, a dividend or a redemption.<//>`;
  return html`
    <${Heading} title="Events" note="The sums are what ${party} is paid, or what it pays as the issuer." />
    <${Card} title="Coupons, dividends and redemptions"><${Loaded} result=${result} what="events">${show}<//><//>
  `;
}
