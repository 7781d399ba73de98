// Between the dates that people use and the ledger's offsets, by its calendar of business days.

import { isNever } from "./format.js";

/** @import { BusinessDay } from "./types.js" */

const DAY_MS = 86_400_000;

/**
 * The whole of a day in UTC.
 *
 * @param {string} date Such as 2027-03-01.
 * @returns {BusinessDay}
 */
export function wholeDay(date) {
  const startMs = Date.parse(`${date}T00:00:00Z`);
  const [opens_at, closes_at] = [startMs, startMs + DAY_MS].map((ms) => `${ms}000`);
  return { date, opens_at, closes_at };
}

/**
 * A ledger without a calendar is always open.
 *
 * @param {BusinessDay[]} calendar
 * @param {string} date
 * @returns {BusinessDay | undefined}
 */
export const businessDay = (calendar, date) =>
  calendar.length ? calendar.find((it) => it.date === date) : wholeDay(date);

/**
 * @param {BusinessDay[]} calendar
 * @param {string} lastDay
 * @param {string} from The offset from which the offer is due.
 * @param {string} now
 * @returns {string | false} Why a node would refuse it as an offer's last day.
 */
export function faultOfLastDay(calendar, lastDay, from, now) {
  const close = businessDay(calendar, lastDay)?.closes_at;
  if (!close) return "That is not a business day.";
  if (BigInt(close) <= BigInt(now)) return "That day has closed.";
  return BigInt(close) <= BigInt(from) && "That is before the settlement date.";
}

/**
 * The date that opens or closes at an offset, if any. The offset's own date in UTC may be another.
 *
 * @param {BusinessDay[]} calendar
 * @param {"opens_at" | "closes_at"} edge
 * @param {string} offset
 * @returns {string | undefined}
 */
export function dateAt(calendar, edge, offset) {
  if (isNever(offset)) return undefined;
  const within = new Date(Number(offset) / 1000 - (edge === "closes_at" ? 1 : 0));
  const days = calendar.length ? calendar : [wholeDay(within.toISOString().slice(0, 10))];
  return days.find((it) => it[edge] === offset)?.date;
}
