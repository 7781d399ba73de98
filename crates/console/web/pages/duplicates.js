// The search for other entries of a deal, whether they were made as offers, instructions or trades.

import { partiesOf } from "../accounts.js";
import * as format from "../format.js";
import { legsOf } from "./instructions.js";
import { tradesById } from "./lookup.js";
import { legsOf as legsOfOffer, withReference } from "./offers.js";

/** @import { Api, Instruction, Leg, Offer, Reference } from "../types.js" */
/** @import { Report } from "./cautions.js" */
/**
 * @typedef {object} Deal
 * @property {string} id Its id or reference.
 * @property {Leg[]} legs
 * @property {string} [submitter] An offer has none.
 * @property {Announcement[]} [rivals] What `announce` has given for it.
 * @property {(offer: Offer) => boolean} [resembles] Finds further offers of the party.
 */

/** @typedef {{author: number, submitter: string, id: string, leg_hashes: number[]}} Announcement */

const THIS_TAB = crypto.getRandomValues(new Uint32Array(1))[0];
const PAGE_SIZE = 1000;
const MOST_PAGES = 5;
const HAS_SETTLED = /_(COMMITTED|SETTLED)$/;
const MAY_SETTLE = /_(COMMITTED|SETTLED|IN_FLIGHT|PENDING|ANNOUNCED|ALLEGED|UNMATCHED|MISMATCHED)$/;

/** @type {(leg: Leg) => string} */
export const movement = (leg) => JSON.stringify([leg.sender, leg.receiver, leg.instrument, leg.amount]);

/** @type {(leg: Leg) => string} Two people may enter one deal from different accounts. */
const gist = (leg) => JSON.stringify([...partiesOf(leg), leg.instrument, leg.amount]);

/**
 * Whether `whole` has every item of `part`, each as often.
 *
 * @param {unknown[]} whole
 * @param {unknown[]} part
 * @returns {boolean}
 */
export function contains(whole, part) {
  /** @type {(items: unknown[], item: unknown) => number} */
  const count = (items, item) => items.filter((it) => it === item).length;
  return part.every((item) => count(part, item) <= count(whole, item));
}

/**
 * Two people seldom write one memo, and a party may have been told of only some of its legs.
 *
 * @param {unknown[]} ours What stands for each leg's `gist`.
 * @param {unknown[]} theirs
 * @returns {boolean}
 */
function overlap(ours, theirs) {
  return ours.length > 0 && theirs.length > 0 && (contains(ours, theirs) || contains(theirs, ours));
}

/** @type {(legs: Leg[], others: Leg[]) => boolean} */
const mayBeOneDeal = (legs, others) => overlap(legs.map(gist), others.map(gist));

/**
 * FNV-1a, since a page that is not served over TLS has no `crypto.subtle`.
 *
 * @type {(leg: Leg) => number}
 */
const hashOf = (leg) =>
  [...gist(leg)].reduce((hash, it) => Math.imul(hash ^ it.charCodeAt(0), 0x01000193) >>> 0, 0x811c9dc5);

/**
 * Puts in the log that the deal is about to be sent. It gives the like entries that other tabs announced first,
 * which no search may show yet. Those that come later learn of this one.
 *
 * @param {Api} api
 * @param {string} party
 * @param {Deal} deal
 * @returns {Promise<Announcement[]>}
 */
export async function announce(api, party, { id, legs, submitter = "" }) {
  const own = { author: THIS_TAB, submitter, id, leg_hashes: legs.map(hashOf) };
  /** @type {{announcements: Announcement[]}} */
  const { announcements } = await api.call("announce-entry", { party, announcement: own });
  /** @type {(it: Announcement) => boolean} */
  const hasSameId = (it) => it.submitter === submitter && it.id === id;
  const place = announcements.findIndex(
    (it) => it.author === THIS_TAB && hasSameId(it) && it.leg_hashes.join() === own.leg_hashes.join(),
  );
  return announcements
    .slice(0, place)
    .filter((it) => it.author !== THIS_TAB && !hasSameId(it) && overlap(own.leg_hashes, it.leg_hashes));
}

/**
 * What the node has under an announced entry. If that is nothing, its send may be on its way, or may never come.
 *
 * @param {Api} api
 * @param {string} party
 * @param {Announcement} announcement
 * @param {AbortSignal} [signal]
 * @returns {Promise<Reference>}
 */
async function referenceTo(api, party, { submitter, id }, signal) {
  const announced = { submitter, trade_id: id, status: "STATUS_ANNOUNCED", isOffer: !submitter };
  if (submitter)
    return (await tradesById(api, party, id, signal)).trades.find((it) => it.submitter === submitter) ?? announced;
  const [offer] = await withReference(api, party, id, signal);
  return offer ? { ...announced, status: offer.state } : announced;
}

/**
 * Two sides often differ on the price, so an offer is compared by its securities alone.
 *
 * @param {Parameters<typeof legsOfOffer>[0]} offer
 * @returns {Leg[]}
 */
export const deliveryOf = (offer) => [{ ...legsOfOffer(offer)[0], memo: "" }];

/**
 * @param {Api} api
 * @param {"instructions" | "offers"} path
 * @param {string} party
 * @param {AbortSignal} [signal]
 * @returns {Promise<{rows: any[], gap?: string}>}
 */
async function allOpen(api, path, party, signal) {
  const rows = [];
  for (let pages = 0, page_token = ""; pages < MOST_PAGES; pages++) {
    const page = await api.call(path, { party, page_token, page_size: PAGE_SIZE }, signal);
    rows.push(...page[path]);
    page_token = page.next_page_token;
    if (!page_token) return { rows };
  }
  const compared = format.amount(rows.length);
  return { rows, gap: `Only the first ${compared} open ${path} were searched for the same amounts.` };
}

/**
 * What can still be done about these other entries.
 *
 * @param {Reference[]} trades
 * @param {string} instead What to do with one's own entry, if another has settled.
 * @returns {string}
 */
export function remedy(trades, instead) {
  if (trades.some((it) => HAS_SETTLED.test(it.status)))
    return `What has settled is final. If it is this deal, ${instead}.`;
  if (trades.every((it) => it.status === "STATUS_ANNOUNCED"))
    return "Somebody was about to send it, but the node has not received it, and may never.";
  return "To settle it once, keep one entry and have any other cancelled.";
}

/**
 * @param {Api} api
 * @param {string} party
 * @param {Deal} deal
 * @param {boolean} isRepeat
 * @param {AbortSignal} [signal]
 * @returns {Promise<Report>}
 */
export async function duplicates(api, party, deal, isRepeat, signal) {
  // These are read in the order of a trade's life, so that one which moves on meanwhile is still met.
  const latest = { party, page_size: PAGE_SIZE };
  const offered = await allOpen(api, "offers", party, signal);
  const { offers } = await api.call("offers", { ...latest, include_finished: true }, signal);
  const instructed = await allOpen(api, "instructions", party, signal);
  const inFlight = await api.call("trades-in-flight", { party }, signal);
  const { updates } = await api.call("updates", latest, signal);
  const namesakes = deal.submitter ? (await tradesById(api, party, deal.id, signal)).trades : [];

  // A node takes the same terms under a used id for a retry, and answers with the earlier outcome.
  const earlier = namesakes.find((it) => it.submitter === deal.submitter);
  if (earlier && HAS_SETTLED.test(earlier.status) && !isRepeat) {
    const text = "This id has settled already, so nothing more would move. A new deal needs a new id.";
    return { cautions: [{ text, trades: [earlier] }] };
  }

  /** @param {Offer} it */
  const isAlike = (it) =>
    it.reference.trim() === deal.id || mayBeOneDeal(deal.legs, deliveryOf(it)) || deal.resembles?.(it);
  const ownOffers = [...offered.rows, ...offers].filter((it) => it.reference && isAlike(it));
  /** @type {(Reference & {legs: Leg[]})[]} */
  const recent = [
    ...instructed.rows.map((/** @type {Instruction} */ it) => ({
      submitter: it.coordinator,
      trade_id: it.trade_id,
      status: it.state,
      legs: legsOf(it),
    })),
    ...inFlight.trades.map((/** @type {object} */ it) => ({ ...it, status: "STATUS_PENDING" })),
    ...updates,
  ];
  /** @type {Reference[]} */
  const alike = [
    ...(await Promise.all((deal.rivals ?? []).map((it) => referenceTo(api, party, it, signal)))),
    ...ownOffers.map((it) => ({ submitter: "", trade_id: it.reference, status: it.state, isOffer: true })),
    ...recent.filter((it) => mayBeOneDeal(deal.legs, it.legs)),
    ...namesakes,
  ];
  const byKey = new Map(alike.map((it) => [`${it.submitter} ${it.trade_id}`, it]));
  if (deal.submitter || isRepeat) byKey.delete(`${deal.submitter ?? ""} ${deal.id}`);
  // An offer stands for its own instructions and trades.
  const references = new Set(ownOffers.map((it) => it.reference));
  for (const it of instructed.rows) if (references.has(it.offer_reference)) byKey.delete(`${it.coordinator} ${it.trade_id}`);
  for (const it of ownOffers.flatMap((offer) => offer.settlements)) byKey.delete(`${it.submitter} ${it.trade_id}`);
  const inPart = new Set(ownOffers.filter((it) => it.settled_quantity !== "0").map((it) => it.reference));
  const trades = [...byKey.values()].filter(
    (it) => MAY_SETTLE.test(it.status) || (it.isOffer && inPart.has(it.trade_id)),
  );

  const text =
    `This deal may have been entered already, and would then settle twice. ${remedy(trades, "do not send it again")} ` +
    "These have the same id, or much the same terms:";
  return {
    cautions: trades.length ? [{ text, trades, waiver: "It will not settle twice" }] : [],
    gap: [instructed.gap, offered.gap].filter(Boolean).join(" "),
  };
}
