// Values as people read them. An offset is a time in microseconds, which a Number holds exactly.
// An amount may not fit one, so it is never made into one.

export const amount = (digits) => BigInt(digits).toLocaleString("en-GB");

export const count = (number, noun) =>
  `${amount(number)} ${noun}${BigInt(number) === 1n ? "" : "s"}`;

/** Beyond the latest moment that a date can show, a deadline means for ever. */
export const isNever = (offset) => Number(offset) > 253_402_300_799e6;

const iso = (offset) => new Date(Number(offset) / 1000).toISOString();

/** In UTC, like every time in the console. The date is left out if it is today's. */
export function time(offset) {
  if (isNever(offset)) return "Never";
  const [date, clock] = iso(offset).slice(0, 19).split("T");
  return date === new Date().toISOString().slice(0, 10) ? clock : `${date} ${clock}`;
}

export const exactTime = (offset) => `${iso(offset).slice(0, 23).replace("T", " ")} UTC`;

export const millisecondsBetween = (from, to) => (Number(to) - Number(from)) / 1000;

export function duration(ms) {
  if (ms < 9.95) return `${Number(ms.toFixed(1))} ms`;
  if (ms < 999.5) return `${ms.toFixed(0)} ms`;
  if (ms < 120_000) return `${Number((ms / 1000).toFixed(1))} s`;
  if (ms < 7_200_000) return `${(ms / 60_000).toFixed(0)} min`;
  return `${(ms / 3_600_000).toFixed(0)} h`;
}

/** `NO_MANDATE` becomes "No mandate", and `KIND_CASH` "Cash". */
export function words(constant) {
  if (constant === "INSUFFICIENT_FUNDS") return "Insufficient funds, or a freeze";
  const text = constant.replace(/^(KIND|RIGHT|STATUS|STATE)_/, "").replaceAll("_", " ");
  return text[0].toUpperCase() + text.slice(1).toLowerCase();
}

export const hex = (base64) =>
  Array.from(atob(base64), (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0")).join("");

export const list = (names) => new Intl.ListFormat("en-GB").format(names);
