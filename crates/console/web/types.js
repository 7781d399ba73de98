// The JSON API's messages, as far as the pages' JSDoc names them. No browser loads this file.

/**
 * @typedef {{call: (path: string, body?: object, signal?: AbortSignal) => Promise<any>}} Api
 * @typedef {{code: string, message: string, retryable?: boolean}} Problem
 * @typedef {{submitter: string, trade_id: string, status: string}} Reference
 * @typedef {{settle_by?: string, expires_at?: string}} Term
 */

/**
 * @typedef {object} Leg
 * @property {string} sender
 * @property {string} receiver
 * @property {string} instrument
 * @property {string} amount
 * @property {string} memo
 * @property {string} [kind]
 * @property {string} [lot]
 */

/**
 * @typedef {Term & {from: string, legs: Leg[], withdrawn: boolean, names_sides: boolean}} Allegement
 */

/**
 * @typedef {object} Instruction
 * @property {string} party
 * @property {string} coordinator
 * @property {string} trade_id
 * @property {string} state
 * @property {Leg[]} legs
 * @property {string[]} sides
 * @property {string} settle_by
 * @property {string} expires_at
 * @property {Allegement[]} allegements
 */

/**
 * @typedef {object} Draft A trade that the user has filled in, and has yet to send.
 * @property {string} id
 * @property {"instructions" | "mandates"} way
 * @property {string} coordinator
 * @property {Leg[]} legs
 * @property {string[]} sides
 * @property {boolean} namesSides
 * @property {string} secret
 * @property {number} seconds
 * @property {boolean} [isMatch] It answers what is on file under its id.
 * @property {Term} [term] What is on file gives this time.
 * @property {boolean} [isInstructed] The party's own legs are on file.
 * @property {boolean} [isCoordinated] The party's coordination is on file.
 * @property {boolean} [isClosed] What is on file no longer awaits the party.
 */

export {};
