// A party's offers and those alleged against it, by reference, counterparty, state and date.

import { fullName } from "../accounts.js";
import { businessDay, dateAt, wholeDay } from "../days.js";
import { quantity } from "../directory.js";
import { CheckedInput, faultOfReference } from "../fields.js";
import * as format from "../format.js";
import {
  Badge,
  Card,
  Empty,
  Heading,
  Loaded,
  Movements,
  Status,
  Table,
  html,
  link,
  useFollowed,
  usePolled,
} from "../parts.js";
import { useState } from "../vendor/hooks.js";

/** @import { Api, BusinessDay, Offer, PageProps, Problem } from "../types.js" */
/** @typedef {{reference?: string, counterparty?: string, state?: string, date?: string, account?: string, page_size?: number, page_token?: string}} Search */
/** @typedef {{offers: Offer[], next_page_token?: string}} OfferPage */

const OWN_OFFERS_SHOWN = 20;
const STATES = ["ALLEGED", "UNMATCHED", "PENDING", "SETTLED", "FAILED", "CANCELLED", "EXPIRED"];

/** @param {Pick<Offer, "party" | "account" | "counterparty_account" | "direction" | "counterparty" | "instrument" | "quantity" | "currency" | "cash_amount">} offer */
export function legsOf({ party, direction, counterparty, ...terms }) {
  /** @type {(own: string, theirs: string) => {sender: string, receiver: string}} */
  const delivery = (own, theirs) =>
    direction === "DIRECTION_DELIVER" ? { sender: own, receiver: theirs } : { sender: theirs, receiver: own };
  const accounts = delivery(terms.account || party, terms.counterparty_account || counterparty);
  return [
    { ...accounts, instrument: terms.instrument, amount: terms.quantity },
    { ...delivery(counterparty, party), instrument: terms.currency, amount: terms.cash_amount },
  ].filter((leg) => leg.instrument);
}

/** @param {{offer: Offer}} props */
export const OfferState = ({ offer }) => html`
  <${Status} status=${offer.state} />
  ${offer.failing && html`${" "}<${Badge} tone="bad">Failing<//>`}
`;

/** @param {Offer} offer */
export const obstaclesOf = (offer) => offer.waiting_for.map((it) => it.text).join(", and for ");

/**
 * @param {Api} api
 * @param {string} party
 * @param {string} reference
 * @param {AbortSignal} [signal]
 * @returns {Promise<Offer[]>} The one with that reference, if there is one.
 */
export async function withReference(api, party, reference, signal) {
  try {
    return [await api.call("offer", { party, reference }, signal)];
  } catch (problem) {
    if (/** @type {Problem} */ (problem).code === "UNKNOWN_OFFER") return [];
    throw problem;
  }
}

/**
 * A space at either end may be a slip, or a part of a reference that a program has given.
 *
 * @type {typeof withReference}
 */
export async function withTypedReference(api, party, typed, signal) {
  const readings = [...new Set([typed, typed.trim()])].filter((it) => it && !faultOfReference(it));
  return (await Promise.all(readings.map((it) => withReference(api, party, it, signal)))).flat();
}

/**
 * @param {Api} api
 * @param {object} request
 * @param {string} number
 * @param {AbortSignal} [signal]
 * @returns {Promise<Offer | undefined>}
 */
export async function findAlleged(api, request, number, signal) {
  const page = await api.call("offers", { ...request, state: "STATE_ALLEGED" }, signal);
  const found = page.offers.find((/** @type {Offer} */ it) => it.number === number);
  if (found || !page.next_page_token) return found;
  return findAlleged(api, { ...request, page_token: page.next_page_token }, number, signal);
}

/**
 * @param {Api} api
 * @param {string} party
 * @param {BusinessDay[]} calendar
 * @param {Search} search
 * @param {AbortSignal} signal
 * @returns {Promise<OfferPage>}
 */
async function find(api, party, calendar, { reference, counterparty, state, date, account, page_size, page_token }, signal) {
  if (reference) return { offers: await withTypedReference(api, party, reference, signal) };
  // It fails for an account that was never opened, which would otherwise look like one without offers.
  if (account) await api.call("accounts", { party, account: fullName(party, account) }, signal);
  const day = date ? (businessDay(calendar, date) ?? wholeDay(date)) : undefined;
  // A date has the night before its opening.
  const request = {
    party,
    counterparty: counterparty?.trim(),
    page_size,
    ...(state === "all" ? { include_finished: true } : state && { state }),
    due_from: day && (calendar[calendar.indexOf(day) - 1]?.closes_at ?? day.opens_at),
    due_before: day?.closes_at,
  };
  // A page can be empty without being the last.
  for (;;) {
    const page = await api.call("offers", { ...request, page_token }, signal);
    page_token = page.next_page_token;
    const offers = page.offers.filter((/** @type {Offer} */ it) => !account || (it.account || party) === fullName(party, account));
    if (offers.length || !page_token) return { ...page, offers };
  }
}

/**
 * Once anything has settled, this shows what has moved, and then what is left.
 *
 * @param {{offer: Offer}} props
 */
function Outcome({ offer }) {
  const { party, instrument, settled_quantity, settled_cash } = offer;
  if (settled_quantity === "0") return html`<${Movements} legs=${legsOf(offer)} party=${party} />`;
  const moved = legsOf({ ...offer, quantity: settled_quantity, cash_amount: settled_cash });
  const left = BigInt(offer.quantity) - BigInt(settled_quantity);
  const rest = `That has settled, and ${quantity(left, instrument)} ${instrument} have not.`;
  return html`
    <${Movements} legs=${moved} party=${party} />
    ${left > 0n && html`<span class="quiet">${rest}</span>`}
  `;
}

/** @param {{mayAct: boolean, offers: Offer[], calendar: BusinessDay[]}} props */
function Listing({ mayAct, offers, calendar }) {
  /** @param {Offer} offer */
  const waitingFor = (offer) => {
    if (mayAct && offer.state === "STATE_ALLEGED") {
      const address = link("offer", offer.counterparty, offer.number);
      return html`<a class="button" href=${address}>Review and match</a>`;
    }
    return offer.problem ? format.words(offer.problem.code) : obstaclesOf(offer) || "–";
  };
  /** @type {{title: string, kind?: string, cell: (offer: Offer) => unknown}[]} */
  const columns = [
    {
      title: "Reference",
      kind: "lead",
      cell: ({ reference, counterparty }) =>
        reference
          ? html`<a class="id" href=${link("offers", reference)}><bdi>${reference}</bdi></a>`
          : html`<span class="quiet">Alleged by ${counterparty}</span>`,
    },
    { title: "Your legs", cell: (it) => html`<${Outcome} offer=${it} />` },
    { title: "State", cell: (it) => html`<${OfferState} offer=${it} />` },
    { title: "Waiting for", cell: waitingFor },
    {
      title: "Due from",
      kind: "number",
      cell: ({ settle_from: at, settle_date }) =>
        at === "0" ? "At once" : settle_date || (dateAt(calendar, "opens_at", at) ?? format.time(at)),
    },
  ];
  const rowKey = (/** @type {Offer} */ it) => it.number;
  return html`<${Table} columns=${columns} rows=${offers} rowKey=${rowKey} />`;
}

/**
 * What the party itself has with one counterparty, for a user who is about to add to it.
 *
 * @param {{api: Api, party: string, counterparty: string, calendar: BusinessDay[]}} props
 */
export function OwnOffers({ api, party, counterparty, calendar }) {
  /** @param {AbortSignal} signal */
  const load = async (signal) => {
    const request = { party, counterparty, page_size: OWN_OFFERS_SHOWN };
    /** @type {OfferPage[]} */
    const pages = [
      await api.call("offers", request, signal),
      await api.call("offers", { ...request, include_finished: true }, signal),
    ];
    const own = pages.flatMap((it) => it.offers).filter((it) => it.reference);
    const offers = [...new Map(own.map((it) => [it.reference, it])).values()];
    return { offers, hasMore: pages.some((it) => it.next_page_token) };
  };
  /** @param {{offers: Offer[], hasMore: boolean}} found */
  const show = ({ offers, hasMore }) => html`
    ${offers.length > 0 && html`<${Listing} ...${{ mayAct: false, offers, calendar }} />`}
    ${(hasMore || !offers.length) && html`<footer class="quiet">${hasMore ? "Offers has the older ones." : "None."}</footer>`}
  `;
  return html`
    <${Card} title="Your open and recent offers with ${counterparty}">
      <${Loaded} result=${usePolled(load, [party, counterparty])} what="your offers">${show}<//>
    <//>
  `;
}

/** @param {PageProps & {limit: number}} props The overview's short list. */
export function AllegedOffers({ api, party, mayAct, history, limit }) {
  /** @param {AbortSignal} signal */
  const load = async (signal) => {
    const { offers } = await find(api, party, [], { state: "STATE_ALLEGED", page_size: limit }, signal);
    return { offers, calendar: offers.length ? (await api.call("calendar", {}, signal)).days : [] };
  };
  /** @param {{offers: Offer[], calendar: BusinessDay[]}} found */
  const show = (found) =>
    found.offers.length
      ? html`<${Listing} mayAct=${mayAct} ...${found} />`
      : html`<p class="none">No offer awaits ${party}.</p>`;
  return html`
    <${Card} title="Offers that await you" aside=${html`<a href=${link("offers")}>All offers</a>`}>
      <${Loaded} result=${useFollowed(load, [party], history)} what="offers">${show}<//>
    <//>
  `;
}

/** @param {{onSearch: (search: Search) => void}} props */
function SearchForm({ onSearch }) {
  /** @param {SubmitEvent & {target: HTMLFormElement}} event */
  const submit = (event) => {
    event.preventDefault();
    const form = new FormData(event.target);
    const names = ["reference", "counterparty", "state", "date", "account"];
    onSearch(Object.fromEntries(names.map((name) => [name, form.get(name)])));
  };
  return html`
    <form class="fields" role="search" onSubmit=${submit}>
      <label>Reference <${CheckedInput} name="reference" /></label>
      <label>Counterparty <${CheckedInput} name="counterparty" /></label>
      <label>Your account <${CheckedInput} name="account" /></label>
      <label>
        State
        <select name="state">
          <option value="">Open</option>
          <option value="all">Any</option>
          ${STATES.map((it) => html`<option value="STATE_${it}">${format.words(it)}</option>`)}
        </select>
      </label>
      <label>Settlement date <input type="date" name="date" min="2000-01-01" max="2999-12-31" /></label>
      <div class="actions"><button>Find</button></div>
    </form>
  `;
}

/** @param {PageProps} props */
export function Offers({ api, party, mayAct, history }) {
  const [search, setSearch] = useState({});
  const load = async (/** @type {AbortSignal} */ signal) => {
    const calendar = (await api.call("calendar", {}, signal)).days;
    return { ...(await find(api, party, calendar, search, signal)), calendar };
  };
  const result = useFollowed(load, [party, search], history);
  /** @param {string} [page_token] */
  const turnTo = (page_token) => () => setSearch({ ...search, page_token });
  /** @param {OfferPage & {calendar: BusinessDay[]}} page */
  const show = ({ offers, next_page_token, calendar }) => html`
    ${
      offers.length
        ? html`<${Listing} ...${{ mayAct, offers, calendar }} />`
        : html`
            <${Empty} title="No such offers">
              One appears here when ${party} makes it, or when a counterparty's awaits ${party}.
            <//>
          `
    }
    ${
      (search.page_token || next_page_token) &&
      html`
        <footer class="actions">
          <button disabled=${!search.page_token} onClick=${turnTo()}>First page</button>
          <button disabled=${!next_page_token} onClick=${turnTo(next_page_token)}>Next page</button>
        </footer>
      `
    }
  `;
  return html`
    <${Heading} title="Offers" note="Each side offers under its own reference. They match on terms.">
      ${mayAct && html`<a class="button primary" href=${link("offer")}>New offer</a>`}
    <//>
    <${Card} title="Search" aside="A reference overrides the rest">
      <${SearchForm} onSearch=${setSearch} />
    <//>
    <${Card} title="Newest first"><${Loaded} result=${result} what="offers">${show}<//><//>
  `;
}
