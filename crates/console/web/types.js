// The JSON API's messages, as far as the pages' JSDoc names them. No browser loads this file.

/**
 * @typedef {{call: (path: string, body?: object, signal?: AbortSignal) => Promise<any>}} Api
 * @typedef {{code: string, message: string, retryable?: boolean}} Problem
 * @typedef {{submitter: string, trade_id: string, status: string, isOffer?: boolean}} Reference
 * @typedef {{text: string, instrument: string, digits: string}} TypedAmount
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
 * @typedef {Term & {from: string, legs: Leg[], omits_legs: boolean, withdrawn: boolean, names_sides: boolean}} Allegement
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
 * @property {string} [offer_reference]
 */

/**
 * @typedef {object} Draft A trade that the user has filled in, and has yet to send.
 * @property {string} id
 * @property {"instructions" | "mandates"} way
 * @property {string} coordinator
 * @property {Leg[]} legs
 * @property {string[]} sides
 * @property {TypedAmount[]} typed
 * @property {boolean} namesSides
 * @property {string} secret
 * @property {number} seconds
 * @property {boolean} [isMatch] It answers what is on file under its id.
 * @property {Term} [term] What is on file gives this time.
 * @property {boolean} [isInstructed] The party's own legs are on file.
 * @property {boolean} [isCoordinated] The party's coordination is on file.
 * @property {boolean} [isClosed] What is on file no longer awaits the party.
 */

/**
 * @typedef {{date: string, opens_at: string, closes_at: string}} BusinessDay
 * @typedef {{api: Api, party: string, mayAct: boolean, history: object, route: string[]}} PageProps
 */

/**
 * @typedef {object} OfferRequest
 * @property {string} party
 * @property {string} reference
 * @property {string} direction
 * @property {string} counterparty
 * @property {string} account
 * @property {string} counterparty_account
 * @property {string} common_id
 * @property {string} trade_date
 * @property {string} instrument
 * @property {string} quantity
 * @property {string} currency
 * @property {string} cash_amount
 * @property {string} tolerance
 * @property {string} min_partial
 * @property {string} settle_from
 * @property {string} settle_date
 * @property {string} settle_by
 * @property {string} settle_by_date
 * @property {string} priority
 * @property {boolean} hold
 * @property {boolean} netting
 */

/**
 * @typedef {object} OfferProgress
 * @property {string} offset
 * @property {string} number
 * @property {string} state
 * @property {string} settled_quantity
 * @property {string} settled_cash
 * @property {number} revision
 * @property {boolean} failing
 * @property {boolean} cancel_requested
 * @property {Problem} [problem]
 * @property {{text: string}[]} waiting_for
 * @property {{submitter: string, trade_id: string}[]} settlements
 * @property {{field: string, theirs: string}[]} near_misses
 * @property {string} counterparty_settle_by
 */

/** @typedef {OfferRequest & OfferProgress} Offer */

export {};
