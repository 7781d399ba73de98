-- The feed adds these to the tables of `schema.sql`, also where an earlier release has made those.

CREATE TABLE offer_changes (
    party text NOT NULL,
    ledger_offset bigint NOT NULL,
    -- The order of the changes at one offset.
    number integer NOT NULL,
    offer_number bigint NOT NULL,
    -- An offer that another party has alleged has none.
    reference text,
    direction text NOT NULL,
    counterparty text NOT NULL,
    instrument text NOT NULL,
    quantity bigint NOT NULL,
    currency text,
    cash_amount bigint NOT NULL,
    settle_from bigint,
    settle_by bigint NOT NULL,
    hold boolean NOT NULL,
    priority text NOT NULL,
    cancel_requested boolean NOT NULL,
    state text NOT NULL,
    code text,
    waiting_for text[] NOT NULL,
    settled_quantity bigint NOT NULL,
    settled_cash bigint NOT NULL,
    -- The trades that have settled it are this party's, and have these ids.
    submitter text NOT NULL,
    trade_ids text[] NOT NULL,
    -- The full names of the accounts that hold the securities.
    account text,
    counterparty_account text,
    common_id text,
    trade_date date,
    PRIMARY KEY (party, ledger_offset, number)
);
CREATE INDEX ON offer_changes (party, reference, offer_number);
