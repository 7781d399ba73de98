-- Two feeds of an earlier release could both take a party on. Each wrote the gap, and added it to the balances.
WITH repeats AS (
    DELETE FROM gaps USING gaps AS first
    WHERE gaps.party = ANY($1) AND gaps.ctid > first.ctid
        AND (gaps.party, gaps.after_offset, gaps.ledger_offset) = (first.party, first.after_offset, first.ledger_offset)
    RETURNING gaps.party
)
UPDATE balances SET amount = moved.amount, amount_in_lots = moved.amount_in_lots
FROM (
    SELECT party, owner, instrument, sum(amount) AS amount, sum(amount_in_lots) AS amount_in_lots
    FROM movements WHERE party IN (SELECT party FROM repeats) GROUP BY party, owner, instrument
) AS moved
WHERE (balances.party, balances.owner, balances.instrument) = (moved.party, moved.owner, moved.instrument)
