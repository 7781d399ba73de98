-- The feed adds these to the tables of `schema.sql`, also where an earlier release has made those.

-- Each announcement and cancellation of any issuer's coupon, dividend or redemption.
CREATE TABLE event_changes (
    party text NOT NULL,
    ledger_offset bigint NOT NULL,
    issuer text NOT NULL,
    event_id text NOT NULL,
    state text NOT NULL,
    kind text NOT NULL,
    instrument text NOT NULL,
    currency text NOT NULL,
    rate_numerator bigint NOT NULL,
    rate_denominator bigint NOT NULL,
    record_at bigint NOT NULL,
    pay_from bigint NOT NULL,
    PRIMARY KEY (party, issuer, event_id, state)
);

CREATE OR REPLACE VIEW events AS
SELECT DISTINCT ON (party, issuer, event_id) * FROM event_changes
ORDER BY party, issuer, event_id, state = 'cancelled' DESC;
