// The instruments that the console has met, and amounts with their decimals.
// A market may list millions, so each is looked up as an answer first names it.

import * as format from "./format.js";

/** @typedef {{name: string, kind: string, is_equity: boolean, issuer: string, decimals?: number, maturity?: {at: string}}} Listing */
/** @typedef {(path: string, body: object, signal?: AbortSignal) => Promise<any>} Call */

/** A larger directory does not fit a drop-down list, so its names are typed. */
export const FIRST_PAGE = { limit: 5000 };
const NAMES_PER_CALL = 10_000;
/** Governance can correct an instrument's decimals. */
const TRUSTED_MS = 60_000;

/** @type {Map<string, {listing: Listing, at: number}>} */
const known = new Map();

/** @param {Listing[]} listings */
const remember = (listings) =>
  listings.forEach((listing) => known.set(listing.name, { listing, at: Date.now() }));

/** @param {string} instrument */
export const listingOf = (instrument) => known.get(instrument)?.listing;

/**
 * @param {Call} call
 * @param {Iterable<string>} instruments
 * @param {boolean} catch_up Whether only the present will do.
 */
export async function lookUp(call, instruments, catch_up = false) {
  const isOld = (/** @type {string} */ it) => (known.get(it)?.at ?? 0) + TRUSTED_MS < Date.now();
  const due = [...instruments].filter((it) => catch_up || isOld(it));
  while (due.length) {
    const body = { instruments: due.splice(0, NAMES_PER_CALL), without_members: true, catch_up };
    remember((await call("registry", body)).instruments);
  }
}

/**
 * Returns an answer of the API once the instruments that it names are known. It never fails, since the
 * answer may be the outcome of a trade.
 *
 * @param {Call} call
 * @param {string} path
 * @param {any} answer
 */
export async function withListings(call, path, answer) {
  if (path === "registry") return (remember(answer.instruments), answer);
  const names = new Set();
  JSON.stringify(answer, (key, value) => {
    if (["instrument", "instruments", "currency"].includes(key))
      for (const name of [value].flat()) if (name && typeof name === "string") names.add(name);
    return value;
  });
  await lookUp(call, names).catch(() => {});
  return answer;
}

/**
 * @param {string | bigint} digits A count of the smallest unit.
 * @param {string} instrument
 * @returns {string} With the instrument's decimals, or marked as units if those are not known.
 */
export function quantity(digits, instrument) {
  const listing = listingOf(instrument);
  if (!listing) return format.count(digits, "unit");
  const places = listing.decimals ?? 0;
  const padded = String(digits).padStart(places + 1, "0");
  const whole = format.amount(padded.slice(0, padded.length - places));
  return places ? `${whole}.${padded.slice(-places)}` : whole;
}

/**
 * @param {string} digits
 * @param {string[]} instruments A mandate has one limit for all of these.
 */
export function quantityOfEach(digits, instruments) {
  const forms = new Set(instruments.map((it) => quantity(digits, it)));
  return forms.size === 1 ? [...forms][0] : format.count(digits, "unit");
}
