-- The tables that `harbourline feed` keeps. docs/integrate/feed.md explains them.
-- Every row names the party whose feed wrote it, so that several feeds can share a database.
CREATE SCHEMA IF NOT EXISTS harbourline;
SET LOCAL search_path = harbourline;

CREATE TABLE version AS SELECT 1 AS version;

-- The other tables hold everything up to this offset, and nothing later.
CREATE TABLE progress (
    party text PRIMARY KEY,
    ledger_founded bigint NOT NULL,
    ledger_offset bigint NOT NULL
);

CREATE TABLE trades (
    party text NOT NULL,
    ledger_offset bigint NOT NULL,
    requested_at bigint NOT NULL,
    submitter text NOT NULL,
    trade_id text NOT NULL,
    status text NOT NULL,
    code text,
    PRIMARY KEY (party, ledger_offset, requested_at)
);
CREATE INDEX ON trades (trade_id);

CREATE TABLE legs (
    party text NOT NULL,
    ledger_offset bigint NOT NULL,
    requested_at bigint NOT NULL,
    number smallint NOT NULL,
    kind text NOT NULL,
    sender text NOT NULL,
    receiver text NOT NULL,
    instrument text NOT NULL,
    amount bigint NOT NULL,
    lot text,
    memo text NOT NULL,
    -- Only for a memo with a NUL, which `memo` shows as U+FFFD because text cannot hold it.
    exact_memo bytea,
    PRIMARY KEY (party, ledger_offset, requested_at, number)
);

-- The receipt is JSON, kept as text because jsonb cannot hold a NUL either.
CREATE TABLE receipts (
    party text NOT NULL,
    ledger_offset bigint NOT NULL,
    requested_at bigint NOT NULL,
    receipt text NOT NULL,
    PRIMARY KEY (party, ledger_offset, requested_at)
);

CREATE TABLE instruction_changes (
    party text NOT NULL,
    ledger_offset bigint NOT NULL,
    -- The order of the changes at one offset.
    number integer NOT NULL,
    coordinator text NOT NULL,
    trade_id text NOT NULL,
    state text NOT NULL,
    code text,
    waiting_for text[] NOT NULL,
    PRIMARY KEY (party, ledger_offset, number)
);
CREATE INDEX ON instruction_changes (party, coordinator, trade_id);

CREATE VIEW instructions AS
SELECT DISTINCT ON (party, coordinator, trade_id)
    party, coordinator, trade_id, state, code, waiting_for, ledger_offset
FROM instruction_changes
ORDER BY party, coordinator, trade_id, ledger_offset DESC, number DESC;

-- A balance as of any offset is the sum of its movements up to there.
CREATE TABLE movements (
    party text NOT NULL,
    ledger_offset bigint NOT NULL,
    owner text NOT NULL,
    instrument text NOT NULL,
    amount numeric NOT NULL,
    amount_in_lots numeric NOT NULL,
    PRIMARY KEY (party, ledger_offset, owner, instrument)
);

CREATE TABLE balances (
    party text NOT NULL,
    owner text NOT NULL,
    instrument text NOT NULL,
    amount numeric NOT NULL,
    amount_in_lots numeric NOT NULL,
    PRIMARY KEY (party, owner, instrument)
);

-- History that the node had pruned before the feed read it.
CREATE TABLE gaps (
    party text NOT NULL,
    after_offset bigint NOT NULL,
    ledger_offset bigint NOT NULL
);

-- Rows that were taken out of another table, because the ledger gave up their offsets.
CREATE TABLE abandoned (
    party text NOT NULL,
    from_table text NOT NULL,
    content jsonb NOT NULL
);

CREATE FUNCTION time_of(ledger_offset bigint) RETURNS timestamptz LANGUAGE sql IMMUTABLE
AS $$ SELECT to_timestamp(ledger_offset / 1e6) $$;
