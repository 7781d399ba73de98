// From the dates that people type to the ledger's offsets, by its calendar of business days.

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
