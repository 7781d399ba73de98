-- The feed adds these to the tables of `schema.sql`, also where an earlier release has made those.

-- What the party has set for its accounts, what issuers have set for its holdings, and what it has set as an issuer.
CREATE TABLE account_changes (
    party text NOT NULL,
    ledger_offset bigint NOT NULL,
    account text NOT NULL,
    -- Only an issuer's change has one.
    instrument text,
    state text NOT NULL,
    PRIMARY KEY (party, ledger_offset)
);
CREATE INDEX ON account_changes (party, account);
